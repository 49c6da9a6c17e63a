package dev.ebb.coordinator.consensus;

import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.Daemon;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The threads of one Ratis server. They throw if they use a log that a failed write has closed. The
 * restart of Raft replaces them, so such an exception must not halt the process as all others do.
 */
final class RatisThreadGroup extends ThreadGroup {
  private static final Logger LOG = LoggerFactory.getLogger(RatisThreadGroup.class);

  private final RatisStateMachine stateMachine;
  private volatile @Nullable RaftLogBase raftLog;

  RatisThreadGroup(RatisStateMachine stateMachine) {
    super("ratis");
    this.stateMachine = stateMachine;
  }

  void setLog(RaftLogBase openedLog) {
    raftLog = openedLog;
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    // A thread that is no Daemon has only inherited the group, and may outlive the server.
    if (thread instanceof Daemon && failure instanceof Exception && hasLogFailed()) {
      LOG.warn("Thread {} ended with the Raft log: {}", thread.getName(), failure.toString());
      stateMachine.notifyLogFailed(failure, null);
    } else {
      super.uncaughtException(thread, failure);
    }
  }

  private boolean hasLogFailed() {
    RaftLogBase log = raftLog;
    return stateMachine.getLogFailure() != null || (log != null && !log.isOpened());
  }
}
