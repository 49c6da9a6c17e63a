package dev.ebb.runtime.operator;

import dev.ebb.api.Message;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.cluster.metadata.Layout;
import dev.ebb.runtime.redrive.FailedTimer;
import dev.ebb.runtime.redrive.RedriveHeader;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the current version can take dead letters. A client needs no pipeline to apply it.
 *
 * @param inputs the {@link RedriveHeader#input} of each handoff and input topic
 */
public record ReplayTargets(
    Set<String> stages,
    Set<String> inputs,
    Set<String> stringKeyedStages,
    Set<String> integerKeyedStages) {
  public static ReplayTargets of(Layout layout) {
    var inputs = new HashSet<String>();
    for (int index = 0; index < layout.links().size(); index++) {
      if (!layout.links().get(index).isRemoved()) {
        inputs.add(OrphanedRecords.formatHandoffInput(index));
      }
    }
    streamStages(layout)
        .filter(stage -> stage.kind() == Layout.Kind.INPUT_TOPIC)
        .forEach(topic -> inputs.add(OrphanedRecords.formatSourceInput(topic.chain())));
    return new ReplayTargets(
        streamStages(layout).map(Layout.StageDescriptor::name).collect(Collectors.toSet()),
        inputs,
        listKeyedStages(layout, Codecs.STRING),
        listKeyedStages(layout, Codecs.INT, Codecs.LONG));
  }

  /** Returns false if a replay of {@code deadLetter} could only create another. */
  public boolean canReplay(Message deadLetter) {
    RedriveHeader header = RedriveHeader.find(deadLetter).orElse(null);
    if (header == null) {
      return false;
    }
    if (FailedTimer.isTimer(header) && header.key() == null) {
      // An earlier release stored only the key's text.
      return stringKeyedStages.contains(header.stage())
          || (integerKeyedStages.contains(header.stage())
              && new FailedTimer(deadLetter).getKeyText().matches("-?\\d+"));
    }
    return stages.contains(header.stage()) || inputs.contains(header.input());
  }

  private static Set<String> listKeyedStages(Layout layout, Codec<?>... keyCodecs) {
    return streamStages(layout)
        .filter(stage -> stage.kind() == Layout.Kind.KEYED)
        .filter(
            stage -> Stream.of(keyCodecs).anyMatch(codec -> codec.getSchema().equals(stage.key())))
        .map(Layout.StageDescriptor::name)
        .collect(Collectors.toSet());
  }

  private static Stream<Layout.StageDescriptor> streamStages(Layout layout) {
    return layout.stages().stream().filter(stage -> !stage.isRemoved());
  }
}
