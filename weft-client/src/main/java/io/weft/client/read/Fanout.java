package io.weft.client.read;

import io.weft.protocol.index.TagTable;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.ThrottledTask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The members of a {@link SharedTail} on one loop. One pass over a chunk's tags gives each the batches that it may want,
 * without a copy. A member that wants nothing of a chunk costs nothing, and hears of the range with the next tick.
 */
final class Fanout {
    private static final long LONGEST_REST_NS = 3_000_000;

    private final Loop loop;
    private final Map<Subscription, Member> members = new LinkedHashMap<>();
    private final TagTable<Member> table = new TagTable<>();
    private final List<Member> matched = new ArrayList<>();
    private final Consumer<Member> match = this::match;
    private final List<Member> fed = new ArrayList<>();
    private final ThrottledTask waking;
    private int batch;
    private long position;

    /** One stay of a subscription in the tail. */
    static final class Member {
        private final Subscription subscription;
        private int[] batches = new int[16];
        private int count;
        private boolean fed;
        private long position;

        private Member(Subscription subscription) {
            this.subscription = subscription;
        }
    }

    /** {@code wakesThreads} is false where the applications run on the loop itself. */
    Fanout(Loop loop, BooleanSupplier wakesThreads) {
        this.loop = loop;
        this.waking = new ThrottledTask(loop, () -> LONGEST_REST_NS, () -> {
            int woken = wake();
            return wakesThreads.getAsBoolean() ? woken : 0;
        });
    }

    Loop loop() {
        return loop;
    }

    Member expect(Subscription subscription) {
        Member member = new Member(subscription);
        members.put(subscription, member);
        return member;
    }

    /** The next chunk begins at this position. It does nothing if the subscription has left meanwhile. */
    void admit(Member member, long admittedPosition) {
        position = admittedPosition;
        if (members.get(member.subscription) == member) {
            member.position = admittedPosition;
            table.add(member, member.subscription.wish().filter());
            member.subscription.onPart(ReadChunk.empty(position, position));
        }
    }

    void refuse(Member member) {
        if (members.get(member.subscription) == member) {
            member.subscription.onLeftBehind();
        }
    }

    void remove(Subscription subscription) {
        Member member = members.remove(subscription);
        if (member != null) {
            table.remove(member);
        }
    }

    /** Sends away all that have been admitted. */
    void dismissAll() {
        List.copyOf(table.readers()).forEach(member -> member.subscription.onLeftBehind());
    }

    void spread(SharedChunk chunk) {
        for (int number = 0; number < chunk.tags(); number++) {
            batch = chunk.batch(number);
            table.forEach(chunk.tag(number), match);
        }
        position = chunk.endPosition();
        for (Member member : matched) {
            give(member, chunk.part(member.position, member.batches, member.count));
        }
        matched.clear();
        chunk.onSpread();
    }

    void tick(long oldestKeptMark) {
        for (Member member : List.copyOf(table.readers())) {
            if (member.subscription.oldestMark() < oldestKeptMark) {
                member.subscription.onLeftBehind();
            } else if (member.position < position) {
                give(member, ReadChunk.empty(member.position, position));
            }
        }
    }

    private int wake() {
        int woken = fed.size();
        for (Member member : fed) {
            member.fed = false;
            member.subscription.wake();
        }
        fed.clear();
        return woken;
    }

    private void match(Member member) {
        if (member.count == 0) {
            matched.add(member);
        } else if (member.batches[member.count - 1] == batch) {
            return;
        } else if (member.count == member.batches.length) {
            member.batches = Arrays.copyOf(member.batches, 2 * member.count);
        }
        member.batches[member.count++] = batch;
    }

    private void give(Member member, ReadChunk part) {
        member.count = 0;
        member.position = position;
        member.subscription.onPart(part);
        if (!member.fed) {
            member.fed = fed.add(member);
            waking.request();
        }
    }
}
