package dev.ebb.worker.format;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.DecodingException;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RevisionCodec;
import dev.ebb.api.compat.Revision;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The form of a block in the log: its slices, its producer batches, and the order of all inputs.
 */
public final class BlockCodec implements Codec<Block> {
  private static final int NEXT_SLICE = 0;
  private static final int NEXT_BATCH = 1;
  private static final int DERIVED = 2;

  private final Codec<Input.Derived> derivedCodec;

  public BlockCodec(Revision revision) {
    derivedCodec = new RevisionCodec<>(Input.Derived.class, revision);
  }

  @Override
  public void encode(Block block, Encoder encoder) {
    encoder.writeVarLong(block.number());
    encoder.writeVarLong(block.timeMs());
    SliceCodec.encodeSlices(selectInputs(block, Input.Slice.class), block.timeMs(), encoder);
    ProducedCodec.encodeBatches(selectInputs(block, Input.Produced.class), block.timeMs(), encoder);
    encoder.writeVarLong(block.inputs().size());
    for (Input input : block.inputs()) {
      switch (input) {
        case Input.Slice _ -> encoder.writeByte(NEXT_SLICE);
        case Input.Produced _ -> encoder.writeByte(NEXT_BATCH);
        case Input.Derived derived -> {
          encoder.writeByte(DERIVED);
          derivedCodec.encode(derived, encoder);
        }
      }
    }
  }

  @Override
  public Block decode(Decoder decoder) {
    long number = decoder.readVarLong();
    long timeMs = decoder.readVarLong();
    Iterator<Input.Slice> slices = SliceCodec.decodeSlices(decoder, timeMs).iterator();
    Iterator<Input.Produced> batches = ProducedCodec.decodeBatches(decoder, timeMs).iterator();
    var inputs = new ArrayList<Input>();
    for (int count = decoder.readLength(); count > 0; count--) {
      int kind = decoder.readByte();
      inputs.add(
          switch (kind) {
            case NEXT_SLICE -> slices.next();
            case NEXT_BATCH -> batches.next();
            case DERIVED -> derivedCodec.decode(decoder);
            default -> throw new DecodingException("a block has an input of unknown kind " + kind);
          });
    }
    return new Block(number, timeMs, inputs);
  }

  private static <T extends Input> List<T> selectInputs(Block block, Class<T> type) {
    var selected = new ArrayList<T>();
    for (Input input : block.inputs()) {
      if (type.isInstance(input)) {
        selected.add(type.cast(input));
      }
    }
    return selected;
  }
}
