package io.weft.cli.pipe;

import io.weft.cli.common.UsageException;
import io.weft.client.Log;
import io.weft.client.ReaderBuilder;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** A place in the log, as an option names it. */
public final class Place {
    public static final String LABEL = "start|end|POSITION|TIME";

    private final UnaryOperator<ReaderBuilder> start;
    private final ToLongFunction<Log> position;

    private Place(UnaryOperator<ReaderBuilder> start, ToLongFunction<Log> position) {
        this.start = start;
        this.position = position;
    }

    public static Place parse(String option, String text) {
        if (text.equals("start")) {
            return new Place(ReaderBuilder::fromStart, log -> log.bounds().start());
        }
        if (text.equals("end")) {
            return new Place(ReaderBuilder::fromEnd, log -> log.bounds().end());
        }
        if (text.matches("\\d{1,18}")) {
            long number = Long.parseLong(text);
            return new Place(builder -> builder.from(number), log -> number);
        }
        try {
            Instant time = Instant.parse(text);
            return new Place(builder -> builder.from(time), log -> log.positionAt(time));
        } catch (DateTimeParseException e) {
            throw new UsageException(option + " takes start, end, a position or a time such as 2027-01-05T12:00:00Z");
        }
    }

    public long find(Log log) {
        return position.applyAsLong(log);
    }

    ReaderBuilder startHere(ReaderBuilder builder) {
        return start.apply(builder);
    }
}
