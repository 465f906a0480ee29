package io.weft.core.context;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * The one rule by which a role that answers, but does not do its work, is found. At each check the role's progress is reported. It has stalled for as many
 * checks as it has not reached what was due at the first of them.
 *
 * <p>It counts checks and not time, so a watcher that did not run holds that against nobody. Whoever asks decides how many are too many.
 *
 * @param <R> what names a role
 */
public final class ProgressJudge<R> {
    /** How far a role has come and how far it should have, in any unit that grows. */
    public record Progress(long done, long due) {
        /** For a role that only has to keep moving while it has work, however far behind it is. */
        public static Progress moving(long done, boolean hasWork) {
            return new Progress(done, hasWork ? done + 1 : done);
        }
    }

    private record Debt(Progress first, int checks) {
        boolean standsAt(Progress now) {
            return first.done <= now.done && now.done < Math.min(first.due, now.due);
        }
    }

    private final Map<R, Debt> debts = new HashMap<>();

    /** Returns for how many checks the role has stalled, not counting the one that found the work due. One that has begun anew starts afresh. */
    public int check(R role, Progress now) {
        Debt debt = debts.get(role);
        Debt next = debt != null && debt.standsAt(now) ? new Debt(debt.first, debt.checks + 1) : new Debt(now, 0);
        debts.put(role, next);
        return next.checks;
    }

    /** Forgets all other roles. */
    public void retain(Collection<R> roles) {
        debts.keySet().retainAll(roles);
    }
}
