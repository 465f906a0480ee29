package io.weft.testing.product;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * A program that reads in the background, rests, and resumes. It has one call under way at most, and hears its outcome outside any
 * loop, so that no future swallows a failed check.
 */
abstract class Follower {
    final Stage stage;
    final Account account;
    private CompletableFuture<Runnable> call;
    private long restsUntilNs;
    private long goal = Long.MAX_VALUE;
    private int ticksAtGoal;
    private Throwable lastFailure;

    Follower(Stage stage, Account account) {
        this.stage = stage;
        this.account = account;
    }

    /** Whether the process in which it made its calls has ended. If so, it forgets what it had there. */
    abstract boolean noticeCrash();

    abstract void step();

    abstract void onFailure(Throwable cause);

    abstract boolean hasReached(long end);

    /** It will take no more steps. */
    void leave() {}

    final void tick() {
        if (noticeCrash()) {
            call = null;
        }
        if (call != null && call.isDone()) {
            Runnable next = call.join();
            call = null;
            next.run();
        }
        if (call == null && (isHurried() || stage.world.nowNs() >= restsUntilNs)) {
            step();
        }
        ticksAtGoal = isHurried() && hasReached(goal) ? ticksAtGoal + 1 : 0;
    }

    /** It neither rests nor restarts, until it is relaxed. */
    void hurryTo(long end) {
        goal = end;
    }

    final void relax() {
        goal = Long.MAX_VALUE;
    }

    final boolean isHurried() {
        return goal != Long.MAX_VALUE;
    }

    /** It must stay there for a while, since keys may be on their way to it. */
    final boolean isDone() {
        return ticksAtGoal > 25;
    }

    final void rest(Duration most) {
        restsUntilNs = stage.world.nowNs() + stage.upTo(most).toNanos();
    }

    final <T> void when(CompletableFuture<T> answer, Consumer<T> then) {
        call = answer.handle((value, thrown) -> () -> {
            if (thrown == null) {
                then.accept(value);
            } else {
                lastFailure = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                stage.note("a call of %s fails: %s", account, lastFailure);
                onFailure(lastFailure);
            }
        });
    }

    @Override
    public String toString() {
        return account + " (last failure: " + lastFailure + ")";
    }
}
