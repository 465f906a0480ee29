package io.weft.protocol.topicindex;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;

/**
 * The one request of the {@code TOPIC_INDEX} service. It waits until the indexer has counted far enough, and fails as
 * unavailable if a topic is another indexer's. {@link TopicIndexClient} sends it.
 *
 * @param atLeast the position below which everything must be counted, or {@link #FRESH}
 */
@Tag(0x5B1D7E43)
public record AskPlaces(long atLeast, List<Question> questions) implements Request<AskPlaces.Answers> {
    /** Asks for all that was committed before the call: messages, trims and changes of topics. It costs a barrier at the root. */
    public static final long FRESH = -1;

    /** The most lookups in one request. */
    public static final int MAX_LOOKUPS = 16_384;

    /** The most questions in one request. */
    public static final int MAX_QUESTIONS = 1024;

    /**
     * Lookups in one topic, which are answered as of one moment.
     *
     * @param patienceNs unless it is 0, a lookup gives {@link Place#unknown} if the archive's files fail it, or take longer than this
     */
    @Sized
    public record Question(
            String topic, List<Lookup> lookups, @Added long patienceNs) {
        public Question(String topic, List<Lookup> lookups) {
            this(topic, lookups, 0);
        }
    }

    /**
     * What one topic holds.
     *
     * @param topicVersion that of the root's record of the topic, or -1 if it has none, and then every count is 0
     * @param start the log's
     * @param keptFrom no place lies below this. It is the log's start, or lower if the topic keeps more
     * @param through all below this position is counted
     * @param countedFrom messages below this position may have been trimmed without being counted
     * @param numbering it holds below {@code through}
     * @param places one for each lookup
     * @param numbersFiles whether the numbering overrides the offsets in the archive's files. It does once every node applies it
     * @param firstMessage no topic of this name has had a message below this position
     * @param givenUp the counts lack at most so many messages that had offsets, since recoveries have given them up
     * @param mayLackBase whether a range may have covered the end of an earlier one, from which offsets have counted
     */
    @Sized
    public record Answer(
            long topicVersion,
            long start,
            long keptFrom,
            long through,
            long countedFrom,
            Numbering numbering,
            List<Place> places,
            @Added boolean numbersFiles,
            @Added long firstMessage,
            @Added long givenUp,
            @Added boolean mayLackBase) {
        public Answer with(long newStart, long newKeptFrom, List<Place> newPlaces) {
            return new Answer(
                    topicVersion,
                    newStart,
                    newKeptFrom,
                    through,
                    countedFrom,
                    numbering,
                    newPlaces,
                    numbersFiles,
                    firstMessage,
                    givenUp,
                    mayLackBase);
        }

        public Answer numberingFiles(boolean does) {
            return new Answer(
                    topicVersion,
                    start,
                    keptFrom,
                    through,
                    countedFrom,
                    numbering,
                    places,
                    does,
                    firstMessage,
                    givenUp,
                    mayLackBase);
        }

        /** What to apply to offsets from files. */
        public Numbering numberingOfFiles() {
            return numbersFiles ? numbering : Numbering.DENSE;
        }
    }

    /** One for each question. */
    public record Answers(List<Answer> answers) {}

    @Override
    public int release() {
        return 4;
    }
}
