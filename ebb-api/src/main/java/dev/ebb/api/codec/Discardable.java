package dev.ebb.api.codec;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Confirms that a {@code transient} field may lose its value between any two calls, as a cache or a
 * buffer may. It then has the value that the constructor without parameters gives it, or else 0 or
 * null. A derived codec refuses a transient field without this annotation.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Discardable {}
