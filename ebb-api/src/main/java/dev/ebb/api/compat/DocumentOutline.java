package dev.ebb.api.compat;

import java.util.AbstractMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@link Schema.Document#fieldTypes} of a format that knows its values at any depth. Only the
 * map is stored and compared for equality, so a deploy defines both versions to get their outlines.
 * Pipelines have no use for this class.
 */
public final class DocumentOutline extends AbstractMap<String, String> {
  /** The type of a subtype or an enum constant. */
  public static final String VARIANT = "variant";

  /** The type of a value whose form is not known. */
  public static final String ANY = "any";

  /**
   * The value itself, a field, a subtype or an enum constant.
   *
   * @param path the serialized names from the root to this part
   * @param type names the serialized form, and so no class of the pipeline
   * @param aliases the further names that it is read from
   */
  public record Part(List<String> path, String type, List<String> aliases) {}

  private final String className;
  private final Map<String, String> fieldTypes;
  private final List<Part> parts;

  /** Takes {@code parts} in the order in which they are written, each before those within it. */
  public DocumentOutline(Class<?> type, Map<String, String> fieldTypes, List<Part> parts) {
    this(type.getName(), fieldTypes, parts);
  }

  /** Creates the outline of a class that need not be loaded. */
  public DocumentOutline(String className, Map<String, String> fieldTypes, List<Part> parts) {
    this.className = className;
    this.fieldTypes = Map.copyOf(fieldTypes);
    this.parts = List.copyOf(parts);
  }

  public String getClassName() {
    return className;
  }

  public List<Part> getParts() {
    return parts;
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    return fieldTypes.entrySet();
  }
}
