package dev.ebb.runtime.keyed.compat;

import dev.ebb.api.KeyType;
import dev.ebb.api.Stage;
import dev.ebb.api.compat.LegacyForm;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.keyed.KeyCodecs;
import java.util.List;

/** What a task does about the state of versions that have the {@link LegacyForm}. */
public final class StateUpgrade {
  private StateUpgrade() {}

  /**
   * Returns {@code stages} with keys that stay in the shards that they have had since the first
   * version of {@code layout}. A key's text form may be derived from its codec's bytes.
   */
  public static List<Stage> retainShards(List<Stage> stages, Layout layout) {
    return layout.hasLegacyHistory()
        ? stages.stream().map(StateUpgrade::bindKeyText).toList()
        : stages;
  }

  private static Stage bindKeyText(Stage stage) {
    KeyType<Object> keyType = stage.keyType();
    if (keyType == null || !LegacyForm.call(() -> KeyCodecs.mayUseFormat(keyType.codec()))) {
      return stage;
    }
    var bound =
        new KeyType<>(
            keyType.codec(),
            (key, text) -> LegacyForm.run(() -> keyType.textWriter().accept(key, text)));
    return new Stage(stage.index(), stage.name(), stage.operation(), stage.inputs(), bound);
  }
}
