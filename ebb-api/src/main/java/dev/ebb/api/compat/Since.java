package dev.ebb.api.compat;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a component of a stored record or a message that earlier revisions did not write. A {@link
 * dev.ebb.api.codec.RevisionCodec} reads and writes their form.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Since {
  /** The first revision that stores the component. */
  Revision value();
}
