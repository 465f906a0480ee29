package io.weft.kafka.fetch;

import io.weft.kafka.offset.PartitionExtent;
import io.weft.protocol.net.Principal;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.jspecify.annotations.Nullable;

/** One row of ListOffsets that takes reading the log. It goes in rounds, each of which begins with a fresh extent. */
abstract class OffsetSearch {
    final TopicPartition name;
    final ListOffsetsPartitionResponse answer;
    final SearchCache searchCache;
    final SearchCache.Key key;
    private final Principal principal;
    private boolean isOver;

    OffsetSearch(
            Principal principal,
            TopicPartition name,
            PartitionExtent extent,
            ListOffsetsPartitionResponse answer,
            SearchCache searchCache,
            int leaderEpoch) {
        this.principal = principal;
        this.name = name;
        this.answer = answer;
        this.searchCache = searchCache;
        this.key = new SearchCache.Key(
                name, extent.scheme().created(), extent.topic() == null ? principal.readScope() : 0, leaderEpoch);
    }

    /** What the next round needs from the index beside the extent. */
    abstract @Nullable Lookup lookup();

    abstract Partition beginRound(PartitionExtent extent);

    /** Is shown each record of the round, and returns whether to read on. */
    abstract boolean see(long offset, long timestampMs);

    /** The round may have run out of time. Returns whether the answer is complete. */
    abstract boolean endRound(Partition round);

    /** Ends with the answer of an earlier request, if its record is surely still there. */
    final void recall(PartitionExtent extent, long timeMs) {
        SearchCache.Found found = searchCache.answer(key);
        Topic topic = extent.topic();
        if (found != null
                && found.timeMs() == timeMs
                && found.scheme().equals(extent.scheme())
                && found.position() >= extent.start().position()
                && found.offset() >= extent.earliest()
                && found.position() >= extent.logStart()
                && (topic == null || !topic.settings().compact())) {
            answer.setOffset(found.offset()).setTimestamp(found.timestampMs());
            isOver = true;
        }
    }

    final boolean isOver() {
        return isOver;
    }

    final void onRoundEnded(Partition round) {
        isOver = endRound(round);
    }

    final Partition round(PartitionExtent extent, long position) {
        Place from = extent.from(position);
        return new Partition(principal, name, extent, from.position(), from.offset()) {
            @Override
            boolean take(Block block, int row, long offset) {
                return see(offset, block.timestamp(row));
            }

            @Override
            boolean resumes() {
                return false;
            }
        };
    }

    /** Finds the first record whose own timestamp has reached a time. */
    static final class ByTime extends OffsetSearch {
        final long timeMs;
        final boolean outlivesLog;

        /** Every record below this position is earlier. */
        long position;

        private boolean hasReachedEnd;

        ByTime(
                Principal principal,
                TopicPartition name,
                PartitionExtent extent,
                ListOffsetsPartitionResponse answer,
                SearchCache searchCache,
                int leaderEpoch,
                long timeMs) {
            super(principal, name, extent, answer, searchCache, leaderEpoch);
            this.timeMs = timeMs;
            Topic topic = extent.topic();
            this.outlivesLog = topic != null && topic.settings().outlivesLog();
            this.position = searchCache.from(key, timeMs);
            recall(extent, timeMs);
        }

        @Override
        Lookup lookup() {
            return Lookup.atTime(name.partition(), timeMs, position);
        }

        @Override
        Partition beginRound(PartitionExtent extent) {
            return round(extent, position);
        }

        @Override
        boolean see(long offset, long timestampMs) {
            if (timestampMs >= timeMs) {
                answer.setOffset(offset).setTimestamp(timestampMs);
            }
            return timestampMs < timeMs;
        }

        /** A consumer that is told of no such record goes to the end. So what came during the search is searched too. */
        @Override
        boolean endRound(Partition round) {
            position = round.cursor;
            searchCache.reached(key, timeMs, position);
            if (answer.offset() >= 0) {
                searchCache.found(
                        key,
                        new SearchCache.Found(
                                timeMs, round.extent.scheme(), position, answer.offset(), answer.timestamp()));
            }
            boolean ends = round.isStopped() || (round.isDone() && hasReachedEnd);
            hasReachedEnd |= round.isDone();
            return ends;
        }
    }

    /** Finds the first record with the highest timestamp. The index knows that time, unless a trimmed or compacted record was as late. */
    static final class LatestTime extends OffsetSearch {
        private final long highestMs;
        private final boolean isKept;
        private final long end;
        private long position;

        LatestTime(
                Principal principal,
                TopicPartition name,
                PartitionExtent extent,
                ListOffsetsPartitionResponse answer,
                SearchCache searchCache,
                int leaderEpoch) {
            super(principal, name, extent, answer, searchCache, leaderEpoch);
            this.highestMs = extent.end().latestMs();
            Topic topic = extent.topic();
            this.isKept = highestMs > extent.start().latestMs()
                    && highestMs != Long.MAX_VALUE
                    && (topic == null || !topic.settings().compact());
            this.end = extent.end().lastEnd();
        }

        @Override
        Lookup lookup() {
            return isKept
                    ? Lookup.atTime(name.partition(), highestMs, position)
                    : Lookup.atPosition(name.partition(), position);
        }

        @Override
        Partition beginRound(PartitionExtent extent) {
            Partition round = round(extent, position);
            round.until = Math.min(round.until, end);
            return round;
        }

        @Override
        boolean see(long offset, long timestampMs) {
            if (answer.offset() < 0 || timestampMs > answer.timestamp()) {
                answer.setOffset(offset).setTimestamp(timestampMs);
            }
            return timestampMs < highestMs;
        }

        @Override
        boolean endRound(Partition round) {
            position = round.cursor;
            return round.isDone();
        }
    }

    /** Finds the latest offset where offsets are positions and the index has none. It reads backwards, in growing windows. */
    static final class LastRecord extends OffsetSearch {
        private static final int FIRST_WINDOW = 1 << 10;

        private final long end;
        private long window = FIRST_WINDOW;

        /** No record lies from here to the end, but in the window. */
        private long vacantFrom;

        private long windowFrom;

        /** How far the window has been read, or -1 before it is chosen. */
        private long position = -1;

        LastRecord(
                Principal principal,
                TopicPartition name,
                PartitionExtent extent,
                ListOffsetsPartitionResponse answer,
                SearchCache searchCache,
                int leaderEpoch) {
            super(principal, name, extent, answer, searchCache, leaderEpoch);
            this.end = extent.end().position();
            this.vacantFrom = end;
        }

        @Override
        @Nullable
        Lookup lookup() {
            return null;
        }

        @Override
        Partition beginRound(PartitionExtent extent) {
            if (position < 0) {
                vacantFrom = searchCache.vacantFrom(key, vacantFrom);
                windowFrom = Math.max(extent.start().position(), vacantFrom - window);
                position = windowFrom;
            }
            Partition round = round(extent, position);
            round.until = vacantFrom;
            return round;
        }

        @Override
        boolean see(long offset, long timestampMs) {
            answer.setOffset(offset + 1);
            return true;
        }

        @Override
        boolean endRound(Partition round) {
            PartitionExtent extent = round.extent;
            if (extent.latest() != PartitionExtent.UNKNOWN) {
                answer.setOffset(extent.latest());
                return true;
            } else if (!round.isDone()) {
                position = round.cursor;
                return false;
            }
            position = -1;
            window *= 2;
            vacantFrom = Math.min(vacantFrom, Math.max(windowFrom, answer.offset()));
            searchCache.vacant(key, vacantFrom, end);
            if (answer.offset() < 0 && windowFrom <= extent.start().position()) {
                answer.setOffset(extent.earliest());
            }
            return answer.offset() >= 0;
        }
    }
}
