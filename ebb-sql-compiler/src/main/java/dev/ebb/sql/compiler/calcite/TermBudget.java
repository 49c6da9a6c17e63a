package dev.ebb.sql.compiler.calcite;

import dev.ebb.sql.compiler.script.ScriptException;
import dev.ebb.sql.compiler.script.ScriptLimits;

/** Counts a script's terms as they will be after expansion, which can take exponential time. */
final class TermBudget {
  private long termCount;

  long getTermCount() {
    return termCount;
  }

  void addTerms(long count, int offset) {
    termCount += count;
    if (termCount > ScriptLimits.MAX_EXPANDED_TERMS) {
      throw new ScriptException(
          offset,
          "the script has more terms than the limit of %d, counting each use of a view or a WITH query"
              .formatted(ScriptLimits.MAX_EXPANDED_TERMS));
    }
  }
}
