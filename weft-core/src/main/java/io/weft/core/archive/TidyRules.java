package io.weft.core.archive;

import io.weft.core.view.ClusterView;
import io.weft.protocol.topic.Topic;
import java.util.Arrays;

/** What is due for a kept topic's files at a time of the {@link TidyClock}. The leader asks this to plan a job, and the job to know its work. */
record TidyRules(Topic topic, KeptTopic kept, long nowMs, ClusterView view) {
    /** Small files are joined after so many new ones. */
    private static final int NEW_FILES = 8;

    /** A topic with little that is new is cleaned after this long, and a millisecond for every so many of its bytes. */
    private static final long LEAST_REST_MS = 10_000;

    private static final long BYTES_FOR_A_REST_MS = 1024;

    /** Each file on the brokers takes room in the catalog, so while that is crowded any two new ones are joined. */
    boolean isDue(boolean isCrowded) {
        return (kept.bytes() > 0 || isAwaited())
                && !kept.awaitsClock()
                && ((kept.bytes() > 0 && kept.tidied().firstEnd() <= topic.lowestFloor())
                        || kept.copiedFiles() - kept.tidied().seenFiles() >= (isCrowded ? 2 : NEW_FILES)
                        || isCleaningDue());
    }

    /** Cleaning begins once a third of the bytes are new, which keeps a compacted topic within twice its live size. */
    boolean isCleaningDue() {
        KeptTopic.Cleaned last = kept.tidied().cleaned();
        long newBytes = kept.copiedBytes() - last.seenBytes();
        boolean mayRepeatKeys = newBytes > 0 || last.cleanTo() < last.seenEnd();
        boolean mayGain = (topic.settings().compact() && mayRepeatKeys) || floorsHash() != last.floorsHash();
        boolean hasRested = restedMs() >= LEAST_REST_MS + kept.bytes() / BYTES_FOR_A_REST_MS;
        boolean lacksFlags = flags() && kept.cleanTo(topic) < last.cleanTo();
        return lacksFlags
                || (hasLagged()
                        && (isAwaited()
                                || tombstonesBelow() > 0
                                || (mayGain && (3 * newBytes >= kept.bytes() || hasRested))));
    }

    /** Whether a cleaning takes a file. */
    boolean cleans(FileEntry file) {
        KeptTopic.Cleaned last = kept.tidied().cleaned();
        if (!topic.settings().compact()) {
            return file.info().from() < topic.highestFloor();
        }
        return !lags()
                || file.info().from() < last.cleanTo()
                || (hasLagged() && file.info().to() <= last.seenEnd());
    }

    /** Whether a cleaning flags the messages that others replace in another partition. */
    boolean flags() {
        return topic.settings().compact() && view.hasFormat(6);
    }

    /** Whether readers wait for a cleaning, or a floor that a user has asked for does. One that a size has raised can take its time. */
    private boolean isAwaited() {
        long askedTo = topic.reach() == null ? 0 : topic.reach().askedTo();
        return flags()
                && (Math.min(askedTo, kept.end()) > kept.cleanTo(topic)
                        || (kept.awaitsCleaning(topic) && kept.end() > kept.cleanTo(topic)));
    }

    private long restedMs() {
        KeptTopic.Cleaned last = kept.tidied().cleaned();
        return last.seenEnd() == 0 ? Long.MAX_VALUE : nowMs - last.wallMs();
    }

    private boolean hasLagged() {
        return !lags() || restedMs() >= topic.settings().compactionLagMs();
    }

    /** Whether recent messages must stay. Cleanings are then that far apart, and each takes only the files that the last one saw. */
    boolean lags() {
        return topic.settings().compact() && topic.settings().compactionLagMs() > 0;
    }

    /**
     * The tombstones below this position may go. Their time counts from when their keys' older messages went, so a reader that got one
     * of those has all of it to reach the tombstone.
     */
    long tombstonesBelow() {
        KeptTopic.Cleaned last = kept.tidied().cleaned();
        return topic.settings().compact()
                        && nowMs - last.agingSinceMs() >= topic.settings().deleteRetentionMs()
                ? agingTo()
                : 0;
    }

    /** Tombstones age only where no partition shows an older value of their keys. Any other time begins again. */
    long agingTo() {
        long to = kept.tidied().cleaned().agingTo();
        return to <= kept.cleanTo(topic) ? to : 0;
    }

    /** Of single partitions' floors, which may never pass a whole file. They only rise, so their sum will do. */
    long floorsHash() {
        return Arrays.stream(topic.floors()).sum();
    }
}
