package io.weft.cli.common;

import java.util.function.Supplier;

/** Wrong usage that a command finds after its options were parsed. The exit status is 2. */
public final class UsageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }

    public static void require(boolean condition, String message) {
        if (!condition) {
            throw new UsageException(message);
        }
    }

    /** Runs a step whose {@link IllegalArgumentException} means that an option has a wrong value. */
    public static <T> T checked(Supplier<T> step) {
        try {
            return step.get();
        } catch (IllegalArgumentException e) {
            throw new UsageException(Output.describe(e));
        }
    }

    public static void check(Runnable step) {
        checked(() -> {
            step.run();
            return true;
        });
    }
}
