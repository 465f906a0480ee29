package io.weft.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The release that brought a record, an enum's constant or an {@link Added} component, where that can stand inside an older command of
 * the root. A leader proposes no command that uses it until the cluster has that release's format.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface Since {
    int value();
}
