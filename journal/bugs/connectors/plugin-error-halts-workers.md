# A plugin's missing class halted every worker

**Found by** an independent test of the connectors. Four nodes halted up to 61 times in a minute, and the connector stayed `starting`.

**Cause.** An `Error` from offloaded work is fatal, and so is any thread's uncaught failure.

**Fix.** `LoadedSettings.callWithPlugins` turns each `Throwable` into a plain exception, so not even its `getMessage` runs on the loop. A plugin's threads inherit its class loader, which now receives their failures. An `OutOfMemoryError` still ends the worker.

**Test.** `LoadedSettingsTest`, `FailuresTest`.
