package io.weft.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * A component that a record gained after a release. Such components come last. An older reader passes over them, and bytes
 * from an older writer give their zero: false, 0, an empty string, list or array, an enum's first constant, or null. An added
 * record must be {@code @Nullable}.
 *
 * <p>The reader must know where the record ends. So the record is either {@link Sized}, or all that is left of its buffer, as a
 * request, a reply, a notice and a fact are. In a command of the root, an added component must stay zero until the cluster has
 * the format that brought it, or voters would apply the command differently.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Added {}
