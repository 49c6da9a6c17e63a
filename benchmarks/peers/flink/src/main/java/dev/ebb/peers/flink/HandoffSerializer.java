package dev.ebb.peers.flink;

import dev.ebb.api.codec.Bytes;
import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.peers.common.ChainPlan;
import dev.ebb.peers.common.Handoff;
import dev.ebb.peers.common.Settings;
import java.io.IOException;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.api.common.typeutils.base.TypeSerializerSingleton;
import org.apache.flink.api.java.typeutils.GenericTypeInfo;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.jspecify.annotations.Nullable;

/** Serializes a shuffled record with the pipeline's own codec. */
final class HandoffSerializer extends TypeSerializerSingleton<Handoff> {
  /** Makes Flink use this serializer. */
  static final class Type extends GenericTypeInfo<Handoff> {
    private final Settings settings;

    Type(Settings settings) {
      super(Handoff.class);
      this.settings = settings;
    }

    @Override
    public TypeSerializer<Handoff> createSerializer(SerializerConfig config) {
      return new HandoffSerializer(settings);
    }
  }

  private final Settings settings;
  private transient @Nullable Codec<Handoff> codec;
  private transient @Nullable Encoder encoder;

  private HandoffSerializer(Settings settings) {
    this.settings = settings;
  }

  @Override
  public void serialize(Handoff handoff, DataOutputView target) throws IOException {
    if (encoder == null) {
      encoder = new Encoder();
    }
    encoder.clear();
    getCodec().encode(handoff, encoder);
    target.writeInt(encoder.getSize());
    target.write(encoder.getArray(), 0, encoder.getSize());
  }

  @Override
  public Handoff deserialize(DataInputView source) throws IOException {
    // A decoded record may refer to the array, so it is not reused.
    var bytes = new byte[source.readInt()];
    source.readFully(bytes);
    return getCodec().decode(new Decoder(Bytes.wrap(bytes)));
  }

  @Override
  public Handoff deserialize(Handoff reuse, DataInputView source) throws IOException {
    return deserialize(source);
  }

  @Override
  public HandoffSerializer duplicate() {
    return new HandoffSerializer(settings);
  }

  @Override
  public boolean isImmutableType() {
    return true;
  }

  @Override
  public Handoff createInstance() {
    return new Handoff(0, 0, Bytes.EMPTY);
  }

  @Override
  public Handoff copy(Handoff from) {
    return from;
  }

  @Override
  public Handoff copy(Handoff from, Handoff reuse) {
    return from;
  }

  @Override
  public void copy(DataInputView source, DataOutputView target) throws IOException {
    serialize(deserialize(source), target);
  }

  @Override
  public int getLength() {
    return -1;
  }

  @Override
  public TypeSerializerSnapshot<Handoff> snapshotConfiguration() {
    throw new UnsupportedOperationException("handoffs are never kept in state");
  }

  private Codec<Handoff> getCodec() {
    if (codec == null) {
      codec = ChainPlan.getPlan(settings, 0).createHandoffCodec();
    }
    return codec;
  }
}
