package dev.ebb.sql.plan;

/** A column of an ORDER BY. */
public record SortKey(int index, boolean isDescending, boolean hasNullsFirst) {}
