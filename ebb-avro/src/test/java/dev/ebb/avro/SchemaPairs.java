package dev.ebb.avro;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.Schema.Field;
import org.apache.avro.generic.GenericData;
import org.apache.avro.util.Utf8;

/** Generates two versions of a schema, a value of the first, and its meaning in the second. */
final class SchemaPairs {
  /** The second version has no value with the written one's meaning. */
  static final Object REFUSED = "refused";

  /** How a deploy treats a change. A record has the last of those of its parts. */
  enum Deploy {
    /** It converts or refuses the value as a topic's reader does. */
    SAME,

    /** It may refuse the schemas, or a value that a topic's reader accepts. */
    STRICTER,

    /** It takes another name for a renamed class, and another size for a replaced field. */
    RENAMES
  }

  record Pair(Schema writer, Schema reader, Object written, Object expected, Deploy deploy) {}

  private static final String DECIMAL =
      "{'type':'bytes','logicalType':'decimal','precision':%d,'scale':%d}";
  private static final String TIME = "{'type':'long','logicalType':'%s'}";
  private static final String DATE = "{'type':'int','logicalType':'date'}";
  private static final Schema NULL = Schema.create(Schema.Type.NULL);
  private static final Schema BOOLEAN = Schema.create(Schema.Type.BOOLEAN);

  private final Random random;
  private int nameCount;

  SchemaPairs(long seed) {
    random = new Random(seed);
  }

  Pair createRecord(int depth) {
    var writerFields = new ArrayList<Field>();
    var readerFields = new ArrayList<Field>();
    var parts = new ArrayList<Pair>();
    for (int index = 0, count = 1 + random.nextInt(2); index < count; index++) {
      Pair part = createField(depth);
      boolean isRenamed = random.nextInt(4) == 0;
      var field = new Field((isRenamed ? "renamed" : "field") + index, part.reader);
      if (isRenamed) {
        field.addAlias("field" + index);
      }
      writerFields.add(new Field("field" + index, part.writer));
      readerFields.add(field);
      parts.add(part);
    }
    Pair removed = createField(depth);
    writerFields.add(new Field("removed", removed.writer));
    readerFields.add(new Field("added", parseSchema("['string','null']"), null, "default"));
    List<Field> partFields = List.copyOf(readerFields);
    Collections.shuffle(readerFields, random);

    String name = "Type" + nameCount++;
    int naming = random.nextInt(12);
    String writerName = naming == 0 || naming == 1 ? "Other" + name : name;
    Schema writer = Schema.createRecord(writerName, null, naming < 6 ? "v1" : "v2", false);
    Schema reader = Schema.createRecord(name, null, "v2", false, readerFields);
    writer.setFields(writerFields);
    if (naming == 1) {
      reader.addAlias(writerName, "v1");
    }

    var written = new GenericData.Record(writer);
    var expected = new GenericData.Record(reader);
    written.put("removed", removed.written);
    expected.put("added", new Utf8("default"));
    Deploy deploy = naming == 0 ? Deploy.RENAMES : naming == 1 ? Deploy.STRICTER : Deploy.SAME;
    boolean isRefused = naming == 0;
    for (int index = 0; index < parts.size(); index++) {
      Pair part = parts.get(index);
      written.put(index, part.written);
      expected.put(partFields.get(index).name(), part.expected);
      isRefused |= part.expected == REFUSED;
      deploy = Collections.max(List.of(deploy, part.deploy));
    }
    return new Pair(writer, reader, written, isRefused ? REFUSED : expected, deploy);
  }

  /** Either version may be plain, or a union in any order. */
  private Pair createField(int depth) {
    Pair value = createValue(depth);
    Schema writer = createUnion(value.writer);
    Schema reader = createUnion(value.reader);
    int selection = random.nextInt(4);
    if (selection == 0 && writer.isNullable()) {
      return new Pair(writer, reader, null, reader.isNullable() ? null : REFUSED, value.deploy);
    }
    if (selection == 1 && hasBoolean(writer)) {
      return new Pair(writer, reader, true, hasBoolean(reader) ? true : REFUSED, value.deploy);
    }
    boolean losesVariant = value.deploy == Deploy.SAME && isNarrowed(value);
    return new Pair(
        writer,
        reader,
        value.written,
        value.expected,
        losesVariant ? Deploy.STRICTER : value.deploy);
  }

  private Schema createUnion(Schema type) {
    var types = new ArrayList<>(List.of(type, NULL, BOOLEAN).subList(0, 1 + random.nextInt(3)));
    Collections.shuffle(types, random);
    return types.size() == 1 ? type : Schema.createUnion(types);
  }

  private Pair createValue(int depth) {
    int selection = depth == 0 ? -1 : random.nextInt(6);
    if (selection == 0) {
      return createRecord(depth - 1);
    }
    if (selection != 1 && selection != 2) {
      List<Pair> leaves = listLeaves("Type" + nameCount++);
      return leaves.get(random.nextInt(leaves.size()));
    }
    Pair part = createField(depth - 1);
    boolean isArray = selection == 1;
    int size = random.nextInt(3);
    return new Pair(
        isArray ? Schema.createArray(part.writer) : Schema.createMap(part.writer),
        isArray ? Schema.createArray(part.reader) : Schema.createMap(part.reader),
        createContainer(isArray, size, part.written),
        part.expected == REFUSED && size > 0
            ? REFUSED
            : createContainer(isArray, size, part.expected),
        part.deploy);
  }

  private static Object createContainer(boolean isArray, int size, Object value) {
    return isArray
        ? Collections.nCopies(size, value)
        : size == 0 ? Map.of() : Collections.singletonMap(new Utf8("key"), value);
  }

  private static List<Pair> listLeaves(String name) {
    var text = new Utf8("é");
    ByteBuffer digits = ByteBuffer.wrap(new byte[] {4, -30}); // 1250
    String cents = DECIMAL.formatted(12, 2);
    String millis = TIME.formatted("timestamp-millis");
    Schema letters = Schema.createEnum(name, null, "v1", List.of("A", "B"));
    Schema reordered = Schema.createEnum(name, null, "v2", List.of("C", "B", "A"));
    Schema reduced = Schema.createEnum(name, null, "v2", List.of("A"));
    Schema defaulted = Schema.createEnum(name, null, "v2", List.of("A"), "A");
    Schema other = Schema.createEnum("Other" + name, null, "v2", List.of("A", "B"));
    var symbol = new GenericData.EnumSymbol(letters, "B");
    Schema pair = Schema.createFixed(name, null, "v1", 2);
    var fixed = new GenericData.Fixed(pair, new byte[] {1, 2});
    return List.of(
        createLeaf("'int'", "'long'", -7, -7L, Deploy.SAME),
        createLeaf("'int'", "'double'", 7, 7d, Deploy.SAME),
        createLeaf("'int'", "'float'", 7, 7f, Deploy.SAME),
        createLeaf("'int'", "'float'", (1 << 24) + 1, REFUSED, Deploy.SAME),
        createLeaf("'long'", "'double'", (1L << 53) + 1, REFUSED, Deploy.SAME),
        createLeaf("'long'", "'double'", Long.MAX_VALUE, REFUSED, Deploy.SAME),
        createLeaf("'float'", "'double'", 1.5f, 1.5, Deploy.SAME),
        createLeaf("'string'", "'string'", text, text, Deploy.SAME),
        createLeaf("'string'", "'long'", text, REFUSED, Deploy.STRICTER),
        createLeaf("'bytes'", "'string'", ByteBuffer.wrap(text.getBytes()), text, Deploy.STRICTER),
        createLeaf("'bytes'", "'string'", digits, REFUSED, Deploy.STRICTER),
        createLeaf(cents, cents, digits, digits, Deploy.SAME),
        createLeaf(DECIMAL.formatted(20, 2), cents, digits, digits, Deploy.SAME),
        createLeaf(DECIMAL.formatted(12, 4), cents, digits, REFUSED, Deploy.STRICTER),
        createLeaf("'bytes'", cents, digits, REFUSED, Deploy.STRICTER),
        createLeaf(cents, "'string'", ByteBuffer.wrap(new byte[] {65}), REFUSED, Deploy.STRICTER),
        createLeaf(millis, millis, 5L, 5L, Deploy.SAME),
        createLeaf("'long'", millis, 5L, 5L, Deploy.STRICTER),
        createLeaf(millis, "'long'", 5L, 5L, Deploy.STRICTER),
        createLeaf(TIME.formatted("timestamp-micros"), millis, 5L, REFUSED, Deploy.STRICTER),
        createLeaf(TIME.formatted("timestamp-seconds"), millis, 5L, REFUSED, Deploy.STRICTER),
        createLeaf(TIME.formatted("local-timestamp-millis"), millis, 5L, REFUSED, Deploy.STRICTER),
        createLeaf(DATE, millis, 5, REFUSED, Deploy.STRICTER),
        new Pair(
            letters, reordered, symbol, new GenericData.EnumSymbol(reordered, "B"), Deploy.SAME),
        new Pair(letters, reduced, symbol, REFUSED, Deploy.SAME),
        new Pair(
            letters,
            defaulted,
            symbol,
            new GenericData.EnumSymbol(defaulted, "A"),
            Deploy.STRICTER),
        new Pair(letters, other, symbol, REFUSED, Deploy.RENAMES),
        new Pair(pair, pair, fixed, fixed, Deploy.SAME),
        new Pair(pair, Schema.createFixed(name, null, "v1", 3), fixed, REFUSED, Deploy.RENAMES));
  }

  private static Pair createLeaf(
      String writer, String reader, Object written, Object expected, Deploy deploy) {
    return new Pair(parseSchema(writer), parseSchema(reader), written, expected, deploy);
  }

  /** Within a union of several types, a deploy matches only a number that is widened. */
  private static boolean isNarrowed(Pair value) {
    return value.reader.getType() == Schema.Type.FLOAT
        || (value.writer.getType() == Schema.Type.LONG
            && value.reader.getType() == Schema.Type.DOUBLE);
  }

  private static boolean hasBoolean(Schema schema) {
    return schema.isUnion() && schema.getTypes().contains(BOOLEAN);
  }

  static Schema parseSchema(String text) {
    return new Schema.Parser().parse(text.replace('\'', '"'));
  }
}
