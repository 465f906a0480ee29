package io.weft.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A record that is written after its length (4 bytes), so that it can gain {@link Added} components wherever it is nested.
 * The length is part of the format: a released record can neither gain nor lose this mark.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Sized {}
