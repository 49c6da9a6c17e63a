package dev.ebb.api.codec;

import dev.ebb.api.codec.Schema.ObjectOf;

/**
 * Writes a {@link Schema.ObjectOf}. An object that a value reaches twice is decoded as one object,
 * so that a change through one path still shows through the other.
 *
 * @param path names this use of the type in error messages
 * @param content the same instance for all uses of the type
 * @param subclassCodec for the values that {@code content} does not accept
 */
record ObjectCodec(String path, Content content, Codec<Object> subclassCodec)
    implements Codec<Object> {
  /** Writes and reads what follows the header. */
  interface Content {
    /** Returns {@link ObjectOf#DECLARED_KIND}, {@link ObjectOf#SUBCLASS_KIND} or a greater kind. */
    int selectKind(Object value, boolean isKey, String path);

    void writeContent(Object value, int kind, Encoder encoder, String path);

    /** May register the object under {@code index} before its parts, which can then refer to it. */
    Object readContent(int kind, int index, Decoder decoder);

    /** Returns whether a copy of {@code value} behaves differently from a reference to it. */
    default boolean hasIdentity(Object value) {
      return true;
    }

    default boolean allowsCycles() {
      return false;
    }
  }

  /** The content of an array or a mutable built-in type, whose subclasses have other codecs. */
  record ExactContent(Class<?> type, Codec<Object> codec) implements Content {
    @Override
    public int selectKind(Object value, boolean isKey, String path) {
      return value.getClass() == type ? ObjectOf.DECLARED_KIND : ObjectOf.SUBCLASS_KIND;
    }

    @Override
    public void writeContent(Object value, int kind, Encoder encoder, String path) {
      codec.encode(value, encoder);
    }

    @Override
    public Object readContent(int kind, int index, Decoder decoder) {
      return codec.decode(decoder);
    }
  }

  @Override
  public void encode(Object value, Encoder encoder) {
    ObjectTable objects = ObjectTable.of(encoder);
    ObjectTable.Entry earlier = objects.findEntry(value, content);
    if (earlier != null) {
      if (!earlier.isComplete && !content.allowsCycles()) {
        throw new UnsupportedTypeException(path, "the collection or array contains itself");
      }
      objects.countReference(earlier);
      Primitives.writeInt(-objects.getDistance(earlier), encoder);
      return;
    }
    int kind = content.selectKind(value, objects.isKey, path);
    Primitives.writeInt(kind, encoder);
    if (kind == ObjectOf.SUBCLASS_KIND) {
      objects.addEntry(null, content);
      subclassCodec.encode(value, encoder);
    } else {
      ObjectTable.Entry entry =
          objects.addEntry(content.hasIdentity(value) ? value : null, content);
      int previousCycleCount = objects.reachedCycleCount;
      content.writeContent(value, kind, encoder, path);
      objects.completeEntry(entry, previousCycleCount);
    }
  }

  @Override
  public Object decode(Decoder decoder) {
    ObjectTable objects = ObjectTable.of(decoder);
    int header = Primitives.readInt(decoder);
    if (header < 0) {
      return objects.getObject(-header);
    }
    int index = objects.reserveIndex();
    Object value =
        header == ObjectOf.SUBCLASS_KIND
            ? subclassCodec.decode(decoder)
            : content.readContent(header, index, decoder);
    objects.setObject(index, value);
    return value;
  }
}
