package dev.ebb.sql.plan;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Base64;

/**
 * A time zone with the rules that it had at compile time. Those of a later JDK could make a
 * retraction differ from its insertion.
 *
 * @param serializedRules the JDK's serialized form of {@link ZoneRules}, in Base64
 */
public record StoredZone(String id, String serializedRules) {
  public static StoredZone of(ZoneId zone) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new ObjectOutputStream(bytes)) {
      output.writeObject(zone.getRules());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new StoredZone(zone.getId(), Base64.getEncoder().encodeToString(bytes.toByteArray()));
  }

  public ZoneRules decodeRules() {
    byte[] bytes = Base64.getDecoder().decode(serializedRules);
    try (var input = new ObjectInputStream(new ByteArrayInputStream(bytes))) {
      input.setObjectInputFilter(ObjectInputFilter.Config.createFilter("java.time.zone.*;!*"));
      return (ZoneRules) input.readObject();
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalArgumentException("the plan has invalid rules for time zone " + id, e);
    }
  }
}
