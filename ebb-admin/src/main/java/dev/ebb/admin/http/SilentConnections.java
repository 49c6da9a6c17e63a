package dev.ebb.admin.http;

import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.LinkedHashSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections that have sent nothing, of which the oldest closes at the limit. The JDK's server
 * would refuse the newest instead, and has no API to change that, so this replaces its private set.
 */
final class SilentConnections extends LinkedHashSet<Object> {
  private static final Logger LOG = LoggerFactory.getLogger(SilentConnections.class);

  private final Object server;
  private final Method closeConnection;
  private final int maxCount;

  private SilentConnections(Object server, int maxCount) throws ReflectiveOperationException {
    this.server = server;
    this.maxCount = maxCount;
    Class<?> connectionClass = Class.forName("sun.net.httpserver.HttpConnection");
    closeConnection = server.getClass().getDeclaredMethod("closeConnection", connectionClass);
    closeConnection.setAccessible(true);
  }

  /** Call it before {@code wrapper} starts. It needs the --add-opens of bin/jvm.options. */
  static void installLimit(HttpServer wrapper, int maxCount) {
    try {
      Object server = openField(wrapper, "server").get(wrapper);
      openField(server, "newlyAcceptedConnections")
          .set(server, Collections.synchronizedSet(new SilentConnections(server, maxCount)));
    } catch (ReflectiveOperationException | InaccessibleObjectException failure) {
      LOG.warn("Silent HTTP connections close only at their timeout: {}", failure.toString());
    }
  }

  @Override
  public boolean add(Object connection) {
    if (size() >= maxCount) {
      try {
        closeConnection.invoke(server, removeFirst());
      } catch (ReflectiveOperationException failure) {
        LOG.warn("Cannot close the oldest silent HTTP connection", failure);
      }
    }
    return super.add(connection);
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
