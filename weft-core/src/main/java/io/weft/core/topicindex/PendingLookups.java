package io.weft.core.topicindex;

import io.weft.core.host.Steps;
import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Answers;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.wire.Failure;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requests that a node's indexer has not answered yet. Each waits for the root, if it must be fresh, and then for its position. */
final class PendingLookups {
    static final int MAX_REQUEST_BYTES = 2 << 20;

    /** About what a lookup holds while it is answered. */
    private static final int LOOKUP_BYTES = 512;

    private static final Failure BUSY =
            new Failure(Failure.Code.UNAVAILABLE, "too many questions wait for the topic index: try again");
    private static final Failure BEHIND =
            new Failure(Failure.Code.UNAVAILABLE, "the topic index is behind the log: see `weft status`");

    private final Loop loop;
    private final long mostLookups;
    private final Set<Open> open = new LinkedHashSet<>();
    private final PriorityQueue<Open> byPosition = new PriorityQueue<>(Comparator.comparingLong(each -> each.position));
    private @Nullable Indexer indexer;
    private long lookups;

    private final class Open {
        final AskPlaces request;
        final Reply<Answers> reply;
        final long size;
        final long deadlineNs = loop.nowNs() + Indexer.PATIENCE_NS;
        long position;

        Open(AskPlaces request, Reply<Answers> reply, long size) {
            this.request = request;
            this.reply = reply;
            this.size = size;
        }

        void fail(Failure failure) {
            if (end()) {
                reply.fail(failure);
            }
        }

        boolean end() {
            boolean wasOpen = open.remove(this);
            lookups -= wasOpen ? size : 0;
            return wasOpen;
        }
    }

    /** Beyond {@code memoryBytes} requests are refused, unless there is no other. */
    PendingLookups(Loop loop, long memoryBytes) {
        this.loop = loop;
        this.mostLookups = memoryBytes / LOOKUP_BYTES;
    }

    /** Null fails every open request. */
    void setIndexer(@Nullable Indexer next) {
        indexer = next;
        if (next == null) {
            byPosition.clear();
            List.copyOf(open).forEach(each -> each.fail(Indexer.STOPPED));
        } else {
            next.onProgress(this::answerDue);
            answerDue();
        }
    }

    void add(AskPlaces request, Reply<Answers> reply, RootSync root) {
        long asked = request.questions().stream()
                .mapToLong(question -> question.lookups().size())
                .sum();
        long size = 1 + request.questions().size() + asked;
        Failure refusal = check(request, asked, reply.session().connection().principal());
        if (refusal != null || (!open.isEmpty() && lookups + size > mostLookups)) {
            reply.fail(refusal == null ? BUSY : refusal);
            return;
        }
        Open added = new Open(request, reply, size);
        open.add(added);
        lookups += size;
        if (request.atLeast() == AskPlaces.FRESH) {
            root.sync(end -> await(added, end), added::fail);
        } else {
            await(added, request.atLeast());
        }
    }

    void onTick() {
        long nowNs = loop.nowNs();
        byPosition.removeIf(each -> {
            boolean isLate = nowNs - each.deadlineNs >= 0;
            if (isLate) {
                each.fail(BEHIND);
            }
            return isLate;
        });
        answerDue();
    }

    private void await(Open waiting, long position) {
        if (open.contains(waiting)) {
            waiting.position = Math.max(0, position);
            byPosition.add(waiting);
            answerDue();
        }
    }

    private void answerDue() {
        Indexer present = indexer;
        if (present == null || byPosition.isEmpty()) {
            return;
        }
        // The next question is likely to come soon, and to find its position counted.
        present.hurry();
        while (!byPosition.isEmpty() && byPosition.element().position <= present.position()) {
            Open due = byPosition.remove();
            Steps.await(
                    loop,
                    Steps.<Answer>all(due.request.questions().stream()
                            .map(present::answer)
                            .toList()),
                    answers -> {
                        if (due.end()) {
                            due.reply.send(new Answers(answers));
                        }
                    },
                    due::fail);
        }
    }

    private static @Nullable Failure check(AskPlaces request, long lookups, Principal sender) {
        if (request.questions().size() > AskPlaces.MAX_QUESTIONS || lookups > AskPlaces.MAX_LOOKUPS) {
            return new Failure(Failure.Code.INVALID, "too many lookups in one request: divide it");
        }
        for (Question question : request.questions()) {
            if (!Topics.isValid(question.topic())
                    || !question.lookups().stream().allMatch(PendingLookups::isValid)) {
                return new Failure(Failure.Code.INVALID, "a lookup names no possible topic, partition or slots");
            }
            if (!sender.maySeeTopic(question.topic())) {
                return new Failure(
                        Failure.Code.DENIED, "counting '" + question.topic() + "' needs a right to that topic");
            }
        }
        return null;
    }

    private static boolean isValid(Lookup lookup) {
        return lookup.slots() == null
                ? lookup.partition() >= Lookup.WHOLE_TOPIC || lookup.equals(Lookup.TOTAL)
                : (lookup.partition() >= Lookup.WHOLE_TOPIC && lookup.kind() == Lookup.Kind.POSITION)
                        || lookup.equals(Lookup.firstInSlots(lookup.slots(), lookup.from()));
    }
}
