package io.weft.client.read;

import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import java.util.List;

/**
 * Where a reader's topics have their last message before its end. Once a trim has passed that end, the index can no longer tell messages
 * before it from later ones. So a reader that does not finish at once finds out beforehand. Any thread may call it.
 */
public final class LastMessage {
    private final ReadLoop home;
    private final List<String> topics;
    private final long until;
    private volatile long end;
    private volatile boolean isWanted;

    LastMessage(ReadLoop home, List<String> topics, long until) {
        this.home = home;
        this.topics = topics;
        this.until = until;
        this.end = until;
    }

    /** No message lies from the position that it gives up to {@code to}. */
    long endBefore(long to) {
        return to == until ? end : to;
    }

    void askLater() {
        isWanted = true;
        home.loop().execute(() -> home.loop().schedule(Times.SLOW_TICK_NS, this::askNow));
    }

    /** With no answer, a trim is judged without it. */
    public void askNow() {
        if (isWanted) {
            isWanted = false;
            List<Lookup> below = List.of(Lookup.atPosition(Lookup.WHOLE_TOPIC, until));
            List<Question> questions =
                    topics.stream().map(topic -> new Question(topic, below)).toList();
            home.loop().execute(() -> home.askPlaces(until, questions, this::take, failure -> {}));
        }
    }

    public void cancel() {
        isWanted = false;
    }

    private void take(List<Answer> answers) {
        end = Math.min(until, answers.stream().mapToLong(this::endIn).reduce(0, Math::max));
    }

    private long endIn(Answer answer) {
        Place place = answer.places().get(0);
        long knownFrom = Math.max(answer.start(), answer.countedFrom());
        return place.isExact() ? Math.max(place.lastEnd(), knownFrom) : until;
    }
}
