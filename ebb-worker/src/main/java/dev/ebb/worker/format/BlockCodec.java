package dev.ebb.worker.format;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Codecs;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The form of a block in the log: its slices together, and then the order of all its inputs. */
final class BlockCodec implements Codec<Block> {
  /** Null stands for the next slice. */
  private static final Codec<@Nullable Input> INPUT_CODEC =
      Codecs.ofNullable(Codecs.ofSealed(Input.class));

  @Override
  public void encode(Block block, Encoder encoder) {
    var slices = new ArrayList<Input.Slice>();
    for (Input input : block.inputs()) {
      if (input instanceof Input.Slice slice) {
        slices.add(slice);
      }
    }
    encoder.writeVarLong(block.number());
    encoder.writeVarLong(block.timeMs());
    SliceCodec.encodeSlices(slices, block.timeMs(), encoder);
    encoder.writeVarLong(block.inputs().size());
    for (Input input : block.inputs()) {
      INPUT_CODEC.encode(input instanceof Input.Slice ? null : input, encoder);
    }
  }

  @Override
  public Block decode(Decoder decoder) {
    long number = decoder.readVarLong();
    long timeMs = decoder.readVarLong();
    var slices = new ArrayDeque<>(SliceCodec.decodeSlices(decoder, timeMs));
    var inputs = new ArrayList<Input>();
    for (int count = decoder.readLength(); count > 0; count--) {
      inputs.add(Objects.requireNonNullElseGet(INPUT_CODEC.decode(decoder), slices::removeFirst));
    }
    return new Block(number, timeMs, inputs);
  }
}
