package io.weft.client.read;

import io.weft.protocol.net.Loop;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A member's commits, releases and leave. They go out one at a time and in order, so a slot is never handed over before a
 * commit that was asked for earlier. It lives on the reader's loop.
 *
 * <p>Nothing is refused for want of room. A step that makes the last waiting one needless takes its place, and answers its
 * callers too. A caller's time runs from its call, not from its turn, so none is kept for longer than the timeout.
 */
final class MemberSteps {
    static final Failure OVERDUE = new Failure(
            Failure.Code.UNAVAILABLE, "the group has not answered in time: try again, or check `weft status`");

    private final Loop loop;
    private final long timeoutNs;

    /** The first is on its way. */
    private final ArrayDeque<Step> steps = new ArrayDeque<>();

    private Loop.@Nullable Timer ticker;

    /** Why the last step got no answer, which callers who run out of time are told. */
    private Failure trouble = OVERDUE;

    /** Sends a step. {@code leftNs} is what is left of its latest caller's time. */
    interface Action {
        void start(long leftNs, Consumer<Done> onDone, Consumer<Failure> onFailure);
    }

    private record Caller(long deadlineNs, Consumer<Done> onDone, Consumer<Failure> onFailure) {}

    private record Step(@Nullable Record subject, Action action, long deadlineNs, ArrayDeque<Caller> callers) {}

    MemberSteps(Loop loop, long timeoutNs) {
        this.loop = loop;
        this.timeoutNs = timeoutNs;
    }

    /** A step with a {@code subject} makes needless the one just before it, if that has an equal one. */
    void add(@Nullable Record subject, Action action, Consumer<Done> onDone, Consumer<Failure> onFailure) {
        boolean replaces = steps.size() > 1 && subject != null && subject.equals(steps.getLast().subject);
        ArrayDeque<Caller> callers = replaces ? steps.removeLast().callers : new ArrayDeque<>(1);
        long deadlineNs = loop.nowNs() + timeoutNs;
        callers.add(new Caller(deadlineNs, onDone, onFailure));
        steps.add(new Step(subject, action, deadlineNs, callers));
        if (steps.size() == 1) {
            ticker = loop.every(Times.TICK_NS, this::failOverdue);
            start(steps.element());
        }
    }

    private void start(Step step) {
        Consumer<Done> onDone = done -> {
            trouble = OVERDUE;
            end(caller -> caller.onDone.accept(done));
        };
        step.action.start(step.deadlineNs - loop.nowNs(), onDone, failure -> {
            trouble = failure.isPassing() && trouble == OVERDUE ? failure : trouble;
            Failure told = failure.isPassing() ? trouble : failure;
            end(caller -> caller.onFailure.accept(told));
        });
    }

    private void end(Consumer<Caller> answer) {
        Step ended = steps.remove();
        if (!steps.isEmpty()) {
            start(steps.element());
        } else if (ticker != null) {
            ticker.cancel();
            trouble = OVERDUE;
        }
        ended.callers.forEach(answer);
    }

    /** It is a tick late, so that a step which ends at its deadline can give the cause. */
    private void failOverdue() {
        long dueNs = loop.nowNs() - Times.TICK_NS;
        for (Step step : steps) {
            while (!step.callers.isEmpty() && step.callers.element().deadlineNs - dueNs < 0) {
                step.callers.remove().onFailure.accept(trouble);
            }
        }
    }
}
