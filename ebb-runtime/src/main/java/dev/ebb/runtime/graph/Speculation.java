package dev.ebb.runtime.graph;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.MutableCallSite;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A period in which threads run user code without effect, on state that no real execution may have.
 * Correct code can then loop for ever, so another thread can abandon the calls: each loop of a
 * pipeline's jar calls {@link #checkLoop}. See journal/decisions/abandoning-speculative-calls.md.
 */
public final class Speculation implements AutoCloseable {
  /** An abandonment discards compiled code, so a stall of the machine should not cause one. */
  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Set<Speculation> RUNNING = ConcurrentHashMap.newKeySet();
  private static final MethodHandle NO_CHECK =
      MethodHandles.empty(MethodType.methodType(void.class));

  /** Compiled code treats the target as a constant, so a loop pays nothing while it is empty. */
  private static final MutableCallSite CHECK_SITE = new MutableCallSite(NO_CHECK);

  private static final MethodHandle CHECK = CHECK_SITE.dynamicInvoker();

  private static volatile @Nullable Thread observer;

  /** Ends an abandoned call. */
  public static final class AbandonedError extends Error {
    public AbandonedError() {
      super("the speculative call did not return in time, or filled the heap");
    }
  }

  private final List<StageGraph> graphs;
  private final Predicate<Thread> isParticipant;
  private final Duration timeout;
  private volatile boolean isAbandoned;

  private Speculation(List<StageGraph> graphs, Predicate<Thread> isParticipant, Duration timeout) {
    this.timeout = timeout;
    this.graphs = graphs;
    this.isParticipant = isParticipant;
  }

  /** Begins a speculation of the calling thread. */
  public static Speculation begin(StageGraph graph) {
    return begin(graph, TIMEOUT);
  }

  public static Speculation begin(StageGraph graph, Duration timeout) {
    return register(new Speculation(List.of(graph), Thread.currentThread()::equals, timeout));
  }

  public static Speculation begin(List<StageGraph> graphs, Predicate<Thread> isParticipant) {
    return register(new Speculation(graphs, isParticipant, TIMEOUT));
  }

  private static Speculation register(Speculation speculation) {
    RUNNING.add(speculation);
    LockSupport.unpark(observer);
    return speculation;
  }

  /** Unparks {@code thread} at the beginning of each further speculation. */
  static void setObserver(Thread thread) {
    observer = thread;
  }

  static Set<Speculation> listUnabandoned() {
    return RUNNING.stream().filter(each -> !each.isAbandoned).collect(Collectors.toSet());
  }

  public static boolean isAnyRunning() {
    return !RUNNING.isEmpty();
  }

  public static void abandonAll() {
    RUNNING.forEach(Speculation::abandon);
  }

  /**
   * Abandons the real calls below a method of {@code caller}, until the result is closed. Their
   * worker must have been fenced.
   */
  public static Speculation abandonRealCalls(List<StageGraph> graphs, Class<?> caller) {
    Speculation calls =
        begin(
            graphs,
            _ ->
                StackWalker.getInstance()
                    .walk(
                        frames ->
                            frames.anyMatch(each -> each.getClassName().equals(caller.getName()))));
    calls.abandon();
    return calls;
  }

  /** Abandons the speculations whose timeout is no longer than {@code blockedTime}. */
  public static void abandonOverdue(Duration blockedTime) {
    RUNNING.stream()
        .filter(each -> each.timeout.compareTo(blockedTime) <= 0)
        .forEach(Speculation::abandon);
  }

  /** Only the code that the pipeline's class loader has rewritten calls this. */
  public static void checkLoop() throws Throwable {
    CHECK.invokeExact();
  }

  /** Makes each further loop iteration throw. The JVM compiles all user loops again after that. */
  public void abandon() {
    synchronized (CHECK_SITE) {
      isAbandoned = true;
      try {
        setCheck(
            MethodHandles.lookup()
                .findStatic(Speculation.class, "throwIfAbandoned", NO_CHECK.type()));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }

  @Override
  public void close() {
    RUNNING.remove(this);
  }

  @SuppressWarnings("UnusedMethod") // It is the target of CHECK_SITE.
  private static void throwIfAbandoned() {
    synchronized (CHECK_SITE) {
      if (RUNNING.stream().noneMatch(each -> each.isAbandoned)) {
        setCheck(NO_CHECK);
      }
    }
    for (Speculation each : RUNNING) {
      if (each.isAbandoned && each.isParticipant.test(Thread.currentThread())) {
        each.graphs.forEach(StageGraph::recordAbandonedCall);
        throw new AbandonedError();
      }
    }
  }

  private static void setCheck(MethodHandle check) {
    CHECK_SITE.setTarget(check);
    MutableCallSite.syncAll(new MutableCallSite[] {CHECK_SITE});
  }
}
