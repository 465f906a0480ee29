package io.weft.core.topic;

import io.weft.core.root.Leadership;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topic.TopicMessages.DescribeTopics;
import io.weft.protocol.topic.TopicMessages.Described;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's requests that wait for deletions to be settled. Each node sends few at once, and none stays for long.
 *
 * <p>They are answered at once then. With polling, a message could create the name anew and be acknowledged before its deleter heard.
 */
final class DeletionWaiters {
    private final TopicRegistry topics;
    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable Leadership leadership;

    private record Waiter(List<String> names, Reply<Described> reply) {}

    DeletionWaiters(TopicRegistry topics) {
        this.topics = topics;
    }

    void lead(Leadership term) {
        leadership = term;
    }

    void await(DescribeTopics request, Reply<Described> reply) {
        Waiter waiter = new Waiter(request.topics(), reply);
        if (leadership == null || !leadership.isActive() || !topics.isAdopted()) {
            reply.fail(TopicRegistry.UNSETTLED);
        } else if (!answer(waiter)) {
            waiters.add(waiter);
            leadership.loop().schedule(Times.POLL_NS, () -> {
                if (waiters.remove(waiter)) {
                    reply.fail(TopicRegistry.UNSETTLED);
                }
            });
        }
    }

    /** After a command that may have settled or undone a deletion. */
    void wake() {
        waiters.removeIf(this::answer);
    }

    private boolean answer(Waiter waiter) {
        boolean isSettled = waiter.names.stream().noneMatch(topics.unsettled()::contains);
        if (isSettled) {
            List<Topic> found = waiter.names.stream()
                    .distinct()
                    .map(topics::find)
                    .filter(Objects::nonNull)
                    .toList();
            waiter.reply.send(new Described(
                    found,
                    found.stream().map(Topic::name).mapToLong(topics::keptFrom).toArray()));
        }
        return isSettled;
    }
}
