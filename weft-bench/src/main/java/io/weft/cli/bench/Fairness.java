package io.weft.cli.bench;

import java.util.List;

/**
 * How much of its fair share the worst served publisher got. Shares are max-min fair: what was acknowledged in all is divided
 * evenly, except that nobody's share is more than it asked for.
 */
final class Fairness {
    private Fairness() {}

    /** One publisher's messages in the measured time, with its backlog from the warm-up. */
    static final class Account {
        long wanted;

        /** What had fallen due by half-time. No queue can be blamed for a message that came just before the end. */
        long wantedEarly;

        long acked;
    }

    static double leastShare(List<Account> accounts) {
        long[] wants =
                accounts.stream().mapToLong(account -> account.wanted).sorted().toArray();
        double left = accounts.stream().mapToLong(account -> account.acked).sum();
        int content = 0;
        while (content < wants.length - 1 && wants[content] < left / (wants.length - content)) {
            left -= wants[content++];
        }
        double level = left / (wants.length - content);
        return accounts.stream()
                .filter(account -> account.wantedEarly > 0)
                .mapToDouble(account -> account.acked == 0 ? 0 : account.acked / Math.min(level, account.wantedEarly))
                .reduce(1, Math::min);
    }
}
