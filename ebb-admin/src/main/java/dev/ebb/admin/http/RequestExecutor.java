package dev.ebb.admin.http;

import com.sun.net.httpserver.HttpExchange;
import java.net.HttpURLConnection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/**
 * Runs each request on its own thread, which an incomplete request blocks until its timeout.
 * Requests are limited separately before and after their authorization, so that strangers cannot
 * keep users out.
 */
final class RequestExecutor implements Executor {
  private final ThreadFactory threads = Thread.ofPlatform().name("http-", 1).daemon().factory();
  private final SequencedSet<Thread> unauthorizedThreads = new LinkedHashSet<>();
  private final Set<Thread> authorizedThreads = new HashSet<>();

  /** Counts the current thread's request as authorized, or refuses it if there are too many. */
  static void admitRequest(HttpExchange exchange) {
    ((RequestExecutor) exchange.getHttpContext().getServer().getExecutor()).admitThread();
  }

  @Override
  public synchronized void execute(Runnable request) {
    if (unauthorizedThreads.size() >= HttpServers.MAX_REQUESTS) {
      unauthorizedThreads.removeFirst().interrupt(); // This closes its connection.
    }
    Thread thread =
        threads.newThread(
            () -> {
              try {
                request.run();
              } finally {
                removeThread();
              }
            });
    unauthorizedThreads.add(thread);
    thread.start();
  }

  private synchronized void admitThread() {
    if (authorizedThreads.size() >= HttpServers.MAX_REQUESTS
        || !unauthorizedThreads.remove(Thread.currentThread())) {
      throw new HttpException(
          HttpURLConnection.HTTP_UNAVAILABLE,
          "the node is serving " + HttpServers.MAX_REQUESTS + " other requests");
    }
    authorizedThreads.add(Thread.currentThread());
  }

  private synchronized void removeThread() {
    unauthorizedThreads.remove(Thread.currentThread());
    authorizedThreads.remove(Thread.currentThread());
  }
}
