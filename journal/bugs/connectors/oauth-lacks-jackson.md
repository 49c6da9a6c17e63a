# Kafka's OAUTHBEARER login could not work

**Found by** an independent test of the connectors, as a `NoClassDefFoundError`.

**Cause.** Kafka's OAuth classes need Jackson 2, and `ebb.jar` had only Jackson 3. A plugin cannot supply it, since those classes belong to the parent loader.

**Fix.** `ebb.jar` has a relocated Jackson 2, so a pipeline's jar still gets its own.

**Test.** `OAuthClassesIT`.
