package dev.ebb.sql.plan;

import java.util.List;

/**
 * The columns that an operator stores of one input, and those that the query could have selected
 * instead. Only the comparison with an edited statement reads this.
 *
 * @param stored one definition for each stored column
 * @param available the columns of the input, including unused ones
 * @param upstreamHashes the hashes of all columns of the input and its subqueries, in sorted order
 */
public record StoredColumns(
    List<Definition> stored, List<Definition> available, List<String> upstreamHashes) {
  /**
   * How a column is computed, independent of aliases and indexes.
   *
   * @param hash covers the expression, with the columns that it reads inlined
   * @param originHash covers only the type, and the columns of tables that the expression reads
   */
  public record Definition(String hash, String originHash) {}
}
