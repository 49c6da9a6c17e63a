package dev.ebb.log.recovery;

import dev.ebb.cluster.Incarnation;
import dev.ebb.cluster.NodeId;
import dev.ebb.cluster.control.MetadataClient;
import dev.ebb.cluster.io.EventLoop;
import dev.ebb.cluster.io.Network;
import dev.ebb.cluster.metadata.LogMetadata;
import dev.ebb.cluster.metadata.Member;
import dev.ebb.cluster.metadata.Segment;
import dev.ebb.log.Members;
import dev.ebb.log.RecoveryMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Asks every live node which segments it has, for metadata that is out of date. */
public final class LogInventory implements AutoCloseable {
  private final MetadataClient metadata;
  private final RecoveryClient client;
  private final Set<NodeId> pendingNodes = new HashSet<>();
  private final Map<NodeId, RecoveryMessage.SegmentList> responses = new TreeMap<>();
  private final Map<Incarnation, List<Holder>> holdersByWriter = new LinkedHashMap<>();

  /** One replica's file of the segment {@code number}. */
  record Holder(Incarnation replica, long number, Segment.Extent extent, boolean isCopy) {}

  public LogInventory(EventLoop loop, Network network, MetadataClient metadata) {
    this.metadata = metadata;
    client = new RecoveryClient(loop, network);
  }

  /** Drops the responses of fenced nodes, asks those without one, and updates all results. */
  public void refresh() {
    responses.values().removeIf(response -> Members.isFenced(metadata, response.replica()));
    holdersByWriter.clear();
    for (RecoveryMessage.SegmentList response : responses.values()) {
      for (RecoveryMessage.SegmentList.File file : response.files()) {
        holdersByWriter
            .computeIfAbsent(file.segment().writer(), _ -> new ArrayList<>())
            .add(
                new Holder(
                    response.replica(), file.segment().number(), file.extent(), file.isCopy()));
      }
    }
    for (Member member : metadata.getMembers()) {
      NodeId node = member.getNodeId();
      if (member.status() != Member.Status.FENCED && !hasResponse(node) && pendingNodes.add(node)) {
        client.call(
            member.descriptor().address(),
            new RecoveryMessage.ListSegments(),
            RecoveryMessage.SegmentList.class,
            response -> {
              pendingNodes.remove(node);
              responses.put(response.replica().node(), response);
            },
            _ -> pendingNodes.remove(node));
      }
    }
  }

  public boolean hasResponse(NodeId node) {
    return responses.containsKey(node);
  }

  public List<Incarnation> listWriters() {
    return List.copyOf(holdersByWriter.keySet());
  }

  /** Returns the incarnations that have used the disk of {@code node}, as far as it has said. */
  public List<Incarnation> listDiskUsers(NodeId node) {
    RecoveryMessage.SegmentList response = responses.get(node);
    return response == null
        ? List.of()
        : response.incarnationTokens().stream().map(token -> new Incarnation(node, token)).toList();
  }

  /** Returns the nodes that have shown the original file of a segment which {@code log} names. */
  public List<NodeId> listOriginalHolders(LogMetadata log) {
    return getHolders(log).stream()
        .filter(holder -> !holder.isCopy() && holder.number() < log.nextSegmentNumber())
        .map(holder -> holder.replica().node())
        .toList();
  }

  /** Returns the nodes that have not shown an open segment which {@code log} has on them. */
  public List<NodeId> listLostReplicas(LogMetadata log) {
    var lost = new ArrayList<NodeId>();
    for (Segment segment : log.segments()) {
      if (segment.isOpen()) {
        List<NodeId> present =
            getHolders(log).stream()
                .filter(holder -> holder.number() == segment.number() && !holder.isCopy())
                .map(holder -> holder.replica().node())
                .toList();
        segment.replicas().stream()
            .map(Incarnation::node)
            .filter(node -> !present.contains(node))
            .forEach(lost::add);
      }
    }
    return lost;
  }

  /** Updates {@code outdated}, whose entries below {@code acknowledgedEndIndex} must exist. */
  public RebuiltLog rebuildLog(LogMetadata outdated, long acknowledgedEndIndex) {
    return RebuiltLog.fromHolders(outdated, getHolders(outdated), acknowledgedEndIndex);
  }

  @Override
  public void close() {
    client.close();
  }

  private List<Holder> getHolders(LogMetadata log) {
    return holdersByWriter.getOrDefault(log.writer(), List.of());
  }
}
