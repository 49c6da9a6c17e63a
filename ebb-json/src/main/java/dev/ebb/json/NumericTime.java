package dev.ebb.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.temporal.ChronoUnit;

/**
 * Declares the unit of a number that a JSON message has in place of a time, or of each time in a
 * container. The number counts from 1970 in UTC, from midnight for a {@code LocalTime}, and from
 * zero for a {@code Duration}. Texts are still read, and the format still writes texts.
 */
@JacksonAnnotation
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.FIELD, ElementType.METHOD, ElementType.PARAMETER})
public @interface NumericTime {
  /** A unit of up to {@link ChronoUnit#DAYS}. */
  ChronoUnit value();
}
