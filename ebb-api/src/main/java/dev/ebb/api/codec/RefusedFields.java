package dev.ebb.api.codec;

import java.util.AbstractList;
import java.util.List;

/**
 * The fields in the schema of a class that no new version of a pipeline may store. Its codec still
 * works for the versions that an earlier release has deployed. Pipelines have no use for this
 * class.
 */
public final class RefusedFields extends AbstractList<Schema.Member> {
  private final List<Schema.Member> fields;
  private final FieldFlowCheck.Refusal refusal;

  RefusedFields(List<Schema.Member> fields, FieldFlowCheck.Refusal refusal) {
    this.fields = fields;
    this.refusal = refusal;
  }

  /** Throws {@link UnsupportedTypeException} if the schema of {@code codec} has such a class. */
  public static void checkCodec(Codec<?> codec) {
    for (Schema part : codec.getSchema().streamParts().toList()) {
      if (part instanceof Schema.RecordOf(_, RefusedFields refused)) {
        throw refused.refusal.createException();
      }
    }
  }

  @Override
  public Schema.Member get(int index) {
    return fields.get(index);
  }

  @Override
  public int size() {
    return fields.size();
  }
}
