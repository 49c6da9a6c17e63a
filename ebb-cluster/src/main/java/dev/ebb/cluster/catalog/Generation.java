package dev.ebb.cluster.catalog;

import dev.ebb.api.codec.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a group's rebalance. Storing it lets another worker take over the group without
 * one.
 *
 * @param members the first is the leader, which computed the assignments
 * @param isIncremental whether the members use the protocol of KIP-848, which has no leader
 */
public record Generation(
    int number,
    String protocolType,
    String protocolName,
    List<Member> members,
    boolean isIncremental) {
  public static final Generation NONE = new Generation(0, "", "", List.of());

  /** Describes a generation of the classic protocol. */
  public Generation(int number, String protocolType, String protocolName, List<Member> members) {
    this(number, protocolType, protocolName, members, false);
  }

  /** A consumer, and the partitions that it was given. */
  public record Member(String id, Subscription subscription, Bytes assignment) {}

  /**
   * What a consumer says about itself when it joins.
   *
   * @param instanceId its {@code group.instance.id}
   * @param protocols in its order of preference
   */
  public record Subscription(
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      int sessionTimeoutMs,
      int rebalanceTimeoutMs,
      List<Assignor> protocols) {
    /** Returns an upper bound on the encoded size. */
    public int estimateBytes() {
      int textLength = clientId.length() + (instanceId == null ? 0 : instanceId.length());
      return 128
          + 3 * textLength
          + protocols.stream()
              .mapToInt(each -> 8 + 3 * each.name().length() + each.metadata().length())
              .sum();
    }

    /** Returns the metadata for the assignor {@code name}, or null if the consumer lacks it. */
    public @Nullable Bytes findMetadata(String name) {
      return protocols.stream()
          .filter(protocol -> protocol.name().equals(name))
          .map(Assignor::metadata)
          .findFirst()
          .orElse(null);
    }
  }

  /** An assignment strategy, and the consumer's input to it. */
  public record Assignor(String name, Bytes metadata) {}

  /** Returns an upper bound on the encoded size. */
  public int estimateBytes() {
    return 3 * (protocolType.length() + protocolName.length())
        + members.stream()
            .mapToInt(
                member -> member.subscription().estimateBytes() + member.assignment().length())
            .sum();
  }
}
