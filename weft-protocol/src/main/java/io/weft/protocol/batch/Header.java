package io.weft.protocol.batch;

import io.weft.protocol.wire.Names;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One header of a message. Names may repeat, and their order is kept. The value is not copied. */
public record Header(String name, byte @Nullable [] value) {
    // A compact constructor would lose the annotation on JDK 17.
    public Header(String name, byte @Nullable [] value) {
        Objects.requireNonNull(name, "a header needs a name");
        Names.requireWhole("a header's name", name);
        this.name = name;
        this.value = value;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Header header && name.equals(header.name) && Arrays.equals(value, header.value);
    }

    @Override
    public int hashCode() {
        return name.hashCode() * 31 + Arrays.hashCode(value);
    }

    @Override
    public String toString() {
        return name + "=" + Arrays.toString(value);
    }
}
