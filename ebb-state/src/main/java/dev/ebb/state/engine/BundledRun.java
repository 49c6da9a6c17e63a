package dev.ebb.state.engine;

import dev.ebb.cluster.io.ObjectRange;
import dev.ebb.cluster.io.ObjectStore;
import dev.ebb.state.storage.Bundle;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A local run as a section of a bundle. It retains the file until the upload has ended. */
final class BundledRun implements Bundle.Section {
  private final Run run;
  private final ObjectStore objectStore;
  private final boolean isRelocation;

  BundledRun(Run run, ObjectStore objectStore) {
    this.run = run;
    this.objectStore = objectStore;
    isRelocation = run.isUploaded;
    run.localFile.retain();
    run.isBeingBundled = true;
  }

  @Override
  public void read(ByteBuffer target, long position) throws IOException {
    run.localFile.open().read(target, position);
  }

  @Override
  public void verifyContent() throws IOException {
    try {
      RunScanner.verifyFile(run);
    } catch (Run.DamagedRunException damage) {
      if (!isRelocation) {
        throw damage;
      }
      new StoredRun(objectStore, run.file).copyTo(run.localFile.open());
    }
  }

  @Override
  public void onUploaded(ObjectRange location) {
    run.file = run.file.withLocation(location.name(), location.position());
    run.isUploaded = true;
    run.isBeingBundled = false;
    run.needsRelocation = false;
  }

  @Override
  public void release() {
    run.localFile.release();
  }
}
