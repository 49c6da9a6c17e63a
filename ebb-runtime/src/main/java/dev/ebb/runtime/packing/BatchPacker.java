package dev.ebb.runtime.packing;

import dev.ebb.api.codec.Codec;
import dev.ebb.api.codec.Decoder;
import dev.ebb.api.codec.Encoder;
import dev.ebb.api.codec.RowLayout;
import dev.ebb.api.codec.RowVariant;
import dev.ebb.api.codec.Schema;
import dev.ebb.api.codec.Schema.Scalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Packs a batch of objects for a reader with the same codec. Each {@link RowVariant} has columns of
 * its own, which come from the fixed offsets of its {@link RowLayout} without a varint in between.
 * The records of a rare variant, or of one without rows, form group 0 in their usual encoding.
 *
 * <pre>
 * batch: record count, each record's group, the packed records of each group that has any
 * </pre>
 */
public final class BatchPacker {
  /** A row is up to this many times as large as a record with varints. */
  private static final int ROW_EXPANSION_FACTOR = Long.BYTES;

  /** Bounds what a corrupt count allocates. A batch has far fewer records. */
  private static final int MAX_RECORD_COUNT = 1 << 26;

  private record Group(Codec<Object> codec, List<ColumnKind> leadingKinds, int expansionFactor) {}

  private final List<Group> groups = new ArrayList<>();

  /** The type of each group after the first. */
  private final Class<?>[] types;

  /** Creates it for the form in which {@code codec} is called now. */
  public BatchPacker(Codec<Object> codec) {
    List<RowVariant> variants = RowVariant.listVariants(codec);
    types = variants.stream().map(RowVariant::type).toArray(Class<?>[]::new);
    groups.add(new Group(codec, List.of(), 1));
    for (RowVariant variant : variants) {
      var kinds = new ArrayList<ColumnKind>();
      addLeadingKinds(variant.schema(), kinds);
      groups.add(new Group(variant.rowCodec(), kinds, ROW_EXPANSION_FACTOR));
    }
  }

  /** Appends the first {@code count} of {@code records}, none of which is null. */
  public void writeBatch(Object[] records, int count, Encoder output) {
    long[] groupIndexes = new long[count];
    int[] groupSizes = assignGroups(records, groupIndexes);
    output.writeVarLong(count);
    NumberColumn.writeColumn(groupIndexes.clone(), count, output);
    for (int groupIndex = 0; groupIndex < groupSizes.length; groupIndex++) {
      if (groupSizes[groupIndex] > 0) {
        Group group = groups.get(groupIndex);
        RecordPacker packer = RecordPacker.getEmptyPacker();
        for (int index = 0; index < count; index++) {
          if (groupIndexes[index] == groupIndex) {
            packer.addRecord(group.codec, records[index]);
          }
        }
        packer.writeRecords(group.leadingKinds, group.expansionFactor, output);
      }
    }
  }

  /** Passes the records of what {@link #writeBatch} wrote to {@code consumer}, in their order. */
  public void readBatch(Decoder input, Consumer<Object> consumer) {
    long[] groupIndexes = new long[NumberColumn.checkRange(input.readVarLong(), MAX_RECORD_COUNT)];
    NumberColumn.readColumn(input, groupIndexes, groupIndexes.length);
    boolean[] hasRecords = new boolean[groups.size()];
    for (long groupIndex : groupIndexes) {
      hasRecords[NumberColumn.checkRange(groupIndex, groups.size() - 1)] = true;
    }
    var decoders = new Decoder[groups.size()];
    for (int groupIndex = 0; groupIndex < decoders.length; groupIndex++) {
      if (hasRecords[groupIndex]) {
        var unpacked = UnpackedRecords.readRecords(input, groups.get(groupIndex).expansionFactor);
        decoders[groupIndex] = new Decoder(unpacked.getRecords(0, unpacked.getRecordCount()));
      }
    }
    for (long groupIndex : groupIndexes) {
      Decoder decoder = decoders[(int) groupIndex];
      decoder.readLength();
      consumer.accept(groups.get((int) groupIndex).codec.decode(decoder));
    }
  }

  /** Fills {@code groupIndexes}, and returns the size of each group. */
  private int[] assignGroups(Object[] records, long[] groupIndexes) {
    int[] sizes = new int[groups.size()];
    for (int index = 0; index < groupIndexes.length; index++) {
      int groupIndex = findGroupIndex(records[index].getClass());
      groupIndexes[index] = groupIndex;
      sizes[groupIndex]++;
    }
    for (int groupIndex = 1; groupIndex < sizes.length; groupIndex++) {
      // So few rows would not be packed, and are larger than the usual encoding.
      if (sizes[groupIndex] > 0 && sizes[groupIndex] < NumberColumn.MIN_PACKED_COUNT) {
        for (int index = 0; index < groupIndexes.length; index++) {
          groupIndexes[index] = groupIndexes[index] == groupIndex ? 0 : groupIndexes[index];
        }
        sizes[0] += sizes[groupIndex];
        sizes[groupIndex] = 0;
      }
    }
    return sizes;
  }

  private int findGroupIndex(Class<?> recordClass) {
    for (int index = 0; index < types.length; index++) {
      if (types[index] == recordClass || types[index] == Object.class) {
        return index + 1;
      }
    }
    return 0;
  }

  /** Adds the kinds of the cells that a row of {@code schema} has at fixed offsets. */
  private static void addLeadingKinds(Schema schema, List<ColumnKind> kinds) {
    if (RowLayout.computePrefixWidth(schema) == 0) {
      return;
    }
    switch (schema) {
      case Scalar.CHAR, Scalar.SHORT -> kinds.add(ColumnKind.INT16);
      case Scalar.INT, Scalar.FLOAT -> kinds.add(ColumnKind.INT32);
      case Scalar.LONG -> kinds.add(ColumnKind.INT64);
      case Scalar.FIXED_LONG -> kinds.add(ColumnKind.WORD);
      case Scalar.DOUBLE -> kinds.add(ColumnKind.DECIMAL);
      case Schema.RecordOf _, Schema.Annotated _ ->
          schema.listChildren().stream()
              .filter(field -> RowLayout.computeWidth(field) != RowLayout.VARIABLE_WIDTH)
              .forEach(field -> addLeadingKinds(field, kinds));
      case Schema.NullableOf _, Schema.ObjectOf _ -> {
        kinds.add(ColumnKind.INT8);
        addLeadingKinds(schema.listChildren().getFirst(), kinds);
      }
      default -> kinds.add(ColumnKind.INT8); // A boolean, a byte or an enum.
    }
  }
}
