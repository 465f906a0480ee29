package io.weft.cli.bench;

import io.weft.cli.check.Outcome;

/** Gathers the outcomes of a client that answers each message, and reports them as runs once the batch has them all. */
final class MessageOutcomes {
    private final Driver.Answers answers;
    private final Outcome[] outcomes;
    private final long[] positions;
    private int answered;

    MessageOutcomes(int messages, Driver.Answers answers) {
        this.answers = answers;
        outcomes = new Outcome[messages];
        positions = new long[messages];
    }

    synchronized void set(int index, Outcome outcome, long position) {
        outcomes[index] = outcome;
        positions[index] = position;
        if (++answered < outcomes.length) {
            return;
        }
        for (int first = 0, end = 1; first < outcomes.length; end++) {
            if (end == outcomes.length
                    || outcomes[end] != outcomes[first]
                    || outcomes[end] == Outcome.ACKNOWLEDGED && positions[end] != positions[end - 1] + 1) {
                answers.onOutcome(end - first, outcomes[first], positions[first]);
                first = end;
            }
        }
    }
}
