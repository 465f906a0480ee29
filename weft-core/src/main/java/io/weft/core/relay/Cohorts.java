package io.weft.core.relay;

import io.weft.protocol.feed.Filter;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One loop's demands at the head. Pulls that want the same part from the same position are a <i>cohort</i>. They make one demand, and
 * its messages are selected once for all that have the same rights. Pulls that keep up all wait where the last block ended, so they meet there.
 */
final class Cohorts {
    /** Waking a reader costs about as much as telling so many pulls that there is nothing for them. */
    private static final int IDLE_PULLS_PER_FRAME = 32;

    /** Waiting for more would make a larger frame no cheaper for each byte. */
    private static final int SMALL_FRAME_BYTES = 256 << 10;

    private final Loop loop;
    private final Head head;
    private final Selector selector;
    private final Map<Filter, Part> parts = new HashMap<>();
    private final Map<Place, List<Member>> waiting = new HashMap<>();
    private int idlePulls;

    /** A pull. Each of its demands ends in one of the first two calls, in a later task of the loop. */
    interface Member {
        void onAnswer(Answer answer);

        void onFailure(Failure failure);

        void onProgress();
    }

    private record Place(Part part, long from, long to) {}

    private record Choice(long from, long readScope, int enoughBytes) {}

    Cohorts(Loop loop, Head head) {
        this.loop = loop;
        this.head = head;
        this.selector = new Selector(loop.allocator());
    }

    Part open(Filter filter) {
        Part part = parts.computeIfAbsent(filter, Part::new);
        part.pulls++;
        return part;
    }

    void close(Part part) {
        if (--part.pulls == 0) {
            parts.remove(part.filter);
        }
    }

    void read(Part part, long from, long to, Member member) {
        waiting.computeIfAbsent(new Place(part, from, to), this::demand).add(member);
    }

    private List<Member> demand(Place place) {
        List<Member> cohort = new ArrayList<>();
        head.read(new Demand(
                place.part,
                place.from,
                place.to,
                here(place, blocks -> new Answer(place, blocks).giveTo(cohort)),
                here(place, failure -> cohort.forEach(member -> member.onFailure(failure))),
                () -> loop.execute(() -> cohort.forEach(Member::onProgress))));
        return cohort;
    }

    private <T> Consumer<T> here(Place place, Consumer<T> callback) {
        return outcome -> loop.execute(() -> {
            waiting.remove(place);
            callback.accept(outcome);
        });
    }

    /** The blocks that a cohort has got. It lasts only for the members' calls. */
    final class Answer {
        private final Place place;
        private final List<Block> blocks;
        private final Map<Choice, Piece> selected = new HashMap<>(2);
        private int smallFrames;

        private Answer(Place place, List<Block> blocks) {
            this.place = place;
            this.blocks = blocks;
        }

        /** How far it reaches. That is the demand's position if nothing has come. */
        long end() {
            return blocks.isEmpty() ? place.from : Math.min(place.to, blocks.get(blocks.size() - 1).end);
        }

        /** What a reader gets from a position below the end on. Its items are only lent. */
        Piece select(long from, Principal reader, long creditBytes) throws IOException {
            Choice choice = new Choice(from, reader.readScope(), Selector.enoughFor(creditBytes));
            Piece piece = selected.get(choice);
            if (piece == null) {
                piece = selector.select(blocks, from, place.to, place.part.filter, reader, choice.enoughBytes);
                selected.put(choice, piece);
            }
            smallFrames += piece.count() > 0 && piece.items().readableBytes() < SMALL_FRAME_BYTES ? 1 : 0;
            return piece;
        }

        private void giveTo(List<Member> cohort) {
            cohort.forEach(member -> member.onAnswer(this));
            selected.values().forEach(piece -> piece.items().release());
            blocks.forEach(block -> block.items.release());
            idlePulls += cohort.size();
            head.countFrames(smallFrames + idlePulls / IDLE_PULLS_PER_FRAME);
            idlePulls %= IDLE_PULLS_PER_FRAME;
        }
    }
}
