package io.weft.cli.pipe;

import io.weft.cli.common.UsageException;
import io.weft.client.Groups;
import io.weft.client.Log;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A place in the log, as an option names it. */
public final class LogPlace {
    public static final String LABEL = "start|end|POSITION|TIME";

    private static final long PAUSE_MS = 50;

    private final UnaryOperator<ReaderBuilder> start;
    private final ToLongFunction<Log> position;
    private final Instant time;

    /** Null if it asks for every message from there, and not for whatever is kept. */
    private final @Nullable ToLongBiFunction<Groups, String> resetToKept;

    private LogPlace(UnaryOperator<ReaderBuilder> start, ToLongFunction<Log> position) {
        this(start, position, Instant.MIN, null);
    }

    private LogPlace(
            UnaryOperator<ReaderBuilder> start,
            ToLongFunction<Log> position,
            Instant time,
            @Nullable ToLongBiFunction<Groups, String> resetToKept) {
        this.time = time;
        this.resetToKept = resetToKept;
        this.start = start;
        this.position = position;
    }

    public static LogPlace parse(String option, String text) {
        if (text.equals("start")) {
            return new LogPlace(
                    ReaderBuilder::fromStart,
                    log -> log.bounds().start(),
                    Instant.MIN,
                    (groups, group) -> groups.resetToStart(group));
        }
        if (text.equals("end")) {
            return new LogPlace(ReaderBuilder::fromEnd, log -> log.bounds().end());
        }
        if (text.matches("\\d{1,18}")) {
            long number = Long.parseLong(text);
            return new LogPlace(builder -> builder.from(number), log -> number);
        }
        if (text.matches("kept:\\d{1,18}")) {
            long number = Long.parseLong(text.substring("kept:".length()));
            return new LogPlace(
                    builder -> builder.fromKept(number),
                    log -> number,
                    Instant.MIN,
                    (groups, group) -> groups.resetToKept(group, number));
        }
        try {
            Instant time = Instant.parse(text);
            return new LogPlace(
                    builder -> builder.from(time),
                    log -> log.positionAt(time),
                    time,
                    (groups, group) -> groups.resetToKept(group, time));
        } catch (DateTimeParseException e) {
            throw new UsageException(
                    option + " takes start, end, a position, kept:POSITION or a time such as 2027-01-05T12:00:00Z");
        }
    }

    public long find(Log log) {
        return position.applyAsLong(log);
    }

    /** Makes a group resume here, and returns the position. */
    public long reset(Weft weft, String group) {
        if (resetToKept != null) {
            return resetToKept.applyAsLong(weft.groups(), group);
        }
        long found = find(weft.log());
        weft.groups().reset(group, found);
        return found;
    }

    /** A time that is still to come has no position yet. */
    void awaitTime() throws InterruptedException {
        if (time.isAfter(Instant.now())) {
            System.err.println("weft: waiting until " + time);
        }
        while (time.isAfter(Instant.now())) {
            Thread.sleep(PAUSE_MS);
        }
    }

    ReaderBuilder startHere(ReaderBuilder builder) {
        return start.apply(builder);
    }
}
