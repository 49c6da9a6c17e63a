package dev.ebb.api.codec;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The template that {@link CodecHandles#compile} defines as a hidden class, once per codec. The JIT
 * compiler inlines a method handle only if it is a constant, hence the static fields.
 */
final class CompiledCodec extends VirtualCodec implements CodecHandles.Compiled {
  private static final String TYPE_NAME = getClassData(String.class, 0);
  private static final MethodHandle WRITER = getClassData(MethodHandle.class, 1);
  private static final MethodHandle READER = getClassData(MethodHandle.class, 2);
  private static final Supplier<?> SCHEMA = getClassData(Supplier.class, 3);
  private static final CodecHandles.Compiled VARIANTS =
      getClassData(CodecHandles.Compiled.class, 4);

  @Override
  public CodecShape getShape() {
    return VARIANTS.getShape();
  }

  @Override
  public @Nullable Codec<?> deriveRowCodec(Schema schema) {
    return VARIANTS.deriveRowCodec(schema);
  }

  @Override
  public Codec<?> getDryCodec() {
    return VARIANTS.getDryCodec();
  }

  @Override
  public CellCodec getCellCodec() {
    return VARIANTS.getCellCodec();
  }

  @Override
  public Schema getSchema() {
    return (Schema) SCHEMA.get();
  }

  @Override
  public void encode(Object value, Encoder encoder) {
    try {
      WRITER.invokeExact(value, encoder);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot encode " + TYPE_NAME, e);
    }
  }

  @Override
  public Object decode(Decoder decoder) {
    try {
      return (Object) READER.invokeExact(decoder);
    } catch (DecodingException | Error e) {
      throw e;
    } catch (Throwable e) {
      // The constructor of the record rejected the decoded components.
      throw new DecodingException("cannot decode " + TYPE_NAME, e);
    }
  }

  private static <T> T getClassData(Class<T> type, int index) {
    try {
      return MethodHandles.classDataAt(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, type, index);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read class data at index " + index, e);
    }
  }
}
