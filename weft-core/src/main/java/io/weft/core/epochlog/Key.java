package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import java.util.List;
import java.util.function.ToLongFunction;

/** The three ways to look up an epoch. Each never falls along the log, so a lookup wants the first to reach a value. */
enum Key {
    NUMBER(Epoch::number, span -> span.endEpoch() - 1),
    POSITION(epoch -> epoch.endPosition() - 1, span -> span.endPosition() - 1),
    TIME(Epoch::wallMs, Span::lastWallMs);

    private final ToLongFunction<Epoch> lastOfEpoch;
    private final ToLongFunction<Span> lastOfSpan;

    Key(ToLongFunction<Epoch> lastOfEpoch, ToLongFunction<Span> lastOfSpan) {
        this.lastOfEpoch = lastOfEpoch;
        this.lastOfSpan = lastOfSpan;
    }

    /** The index of the first epoch that reaches a value, or the size of the list. */
    int searchEpochs(List<Epoch> epochs, long value) {
        return search(epochs, lastOfEpoch, value);
    }

    int searchSpans(List<Span> spans, long value) {
        return search(spans, lastOfSpan, value);
    }

    /** Whether it is certain that no epoch before this one reaches a value. */
    boolean rulesOutEarlier(Epoch epoch, long value) {
        return switch (this) {
            case NUMBER -> value >= epoch.number();
            case POSITION -> value >= epoch.firstPosition();
            case TIME -> value > epoch.wallMs();
        };
    }

    private static <T> int search(List<T> items, ToLongFunction<T> last, long value) {
        int low = 0;
        int high = items.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (last.applyAsLong(items.get(middle)) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
