package io.weft.protocol.front;

import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Omitted;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Sized;
import io.weft.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks any node how the cluster is. It answers from the moment that it listens, also while there is no leader. */
@Tag(0x9432BC12)
public record Status() implements Request<Status.Report> {
    /**
     * @param answeredBy the leader, or without one the node that was asked
     * @param rootLeader 0 if no leader answered. Then the rest is what the node last knew or the voters say, {@code end} and
     *     {@code underReplicatedSegments} are -1, and some voter is absent
     * @param end the next position
     * @param ready whether there is a leader, every shard commits, and f+1 brokers are up and can store
     * @param waitingFor what the cluster waits for, if it is not ready
     * @param wantedShards differs from the number of shards while the cluster reshards
     * @param absentVoters those that are down or still catching up. Stop no voter until there are none
     * @param lateIndexers the nodes whose part of the topic index has been behind the log for seconds
     * @param slowStages up to 64, the slowest first
     * @param segmentsInTooFewRacks those that one rack's loss would lose, if the brokers are in several racks. It is -1 without a leader
     * @param oneRackLeft whether the brokers are in several racks, and yet new segments need not be
     * @param latestIncarnation the report knows of no later start. It is -1 without a leader, and 0 from release 0.5
     * @param startWaits why nodes that have just started are not ready yet
     * @param needsTwoRacks whether {@code racks.min} has publishers wait for a second rack
     * @param warnings up to 64
     * @param faultsChange null unless f is being changed. Meanwhile {@code faults} is the lower of the two
     * @param pairing null unless the cluster is a standby, or has one
     * @param holes null unless promotions, restores or recoveries have passed over positions of the log
     */
    public record Report(
            String clusterId,
            int answeredBy,
            int faults,
            int rootLeader,
            long start,
            long end,
            boolean ready,
            String waitingFor,
            List<Node> nodes,
            List<Shard> shards,
            int wantedShards,
            long underReplicatedSegments,
            List<Integer> absentVoters,
            @Added List<Integer> lateIndexers,
            @Added @Nullable Archive archive,
            @Added List<SlowStage> slowStages,
            @Added long segmentsInTooFewRacks,
            @Added boolean oneRackLeft,
            @Added long latestIncarnation,
            @Added List<StartWait> startWaits,
            @Added boolean needsTwoRacks,
            @Added List<Warning> warnings,
            @Added @Nullable FaultsChange faultsChange,
            @Added @Omitted @Nullable Pairing pairing,
            @Added @Omitted @Nullable Holes holes) {
        /** How many positions from the start to the end have been given to messages. */
        public long messages() {
            return end - start - (holes == null ? 0 : holes.positions);
        }

        /** The f by which copies are written. It is above {@code faults} while that is being raised. */
        public int wantedFaults() {
            return faultsChange == null ? faults : faultsChange.wanted;
        }

        /** The first position on the brokers' disks. */
        public long localStart() {
            return archive == null ? start : archive.localStart;
        }

        /**
         * Without a leader, releases before 0.3 say that no voter is absent and no segment is short of copies. This takes that back.
         * They may know no voter, so then the node that answered stands for them.
         */
        public Report corrected() {
            if (rootLeader != 0 || underReplicatedSegments < 0) {
                return this;
            }
            List<Integer> voters =
                    nodes.stream().filter(Node::voter).map(Node::id).toList();
            return with(ready, waitingFor, -1, voters.isEmpty() ? List.of(answeredBy) : voters);
        }

        public Report withAbsentVoters(List<Integer> absent) {
            return with(ready, waitingFor, underReplicatedSegments, absent);
        }

        public Report notReady(String reason) {
            return with(false, reason, underReplicatedSegments, absentVoters);
        }

        private Report with(boolean isReady, String reason, long shortOfCopies, List<Integer> absent) {
            return new Report(
                    clusterId,
                    answeredBy,
                    faults,
                    rootLeader,
                    start,
                    end,
                    isReady,
                    reason,
                    nodes,
                    shards,
                    wantedShards,
                    shortOfCopies,
                    absent,
                    lateIndexers,
                    archive,
                    slowStages,
                    segmentsInTooFewRacks,
                    oneRackLeft,
                    latestIncarnation,
                    startWaits,
                    needsTwoRacks,
                    warnings,
                    faultsChange,
                    pairing,
                    holes);
        }
    }

    /** How many positions of the log lie in holes, and the first position and the end of each hole. */
    @Sized
    public record Holes(long positions, @Added List<Long> bounds) {}

    /** A change of f that is under way, and what is left of it, in words. */
    @Sized
    public record FaultsChange(int wanted, String waitingFor) {}

    /**
     * What {@code /ready} waits for on a node that has not been ready since it joined.
     *
     * @param node the one that waits, or {@link #EVERY_BROKER}
     */
    @Sized
    public record StartWait(int node, String reason) {
        public static final int EVERY_BROKER = 0;
    }

    /**
     * How the archive is, if the cluster uses it.
     *
     * @param url the object store's, or empty
     * @param end it has all that it needs below this position, and no trim passes that unless it is forced
     * @param bytes the size of its files
     * @param archivers the nodes that get its jobs
     * @param problem why it has not got on for some seconds, or empty
     * @param holds why files stay that the cluster itself may not need, the oldest first
     * @param adopting whether it still needs files of the cluster that it was restored from
     * @param nodeSettings the lines for the object store in a node's settings, if the leader has them
     */
    @Sized
    public record Archive(
            String url,
            long localStart,
            long end,
            long bytes,
            List<Integer> archivers,
            String problem,
            @Added List<Hold> holds,
            @Added boolean adopting,
            @Added List<String> nodeSettings) {}

    /** A reason to keep the files that the object store had at a time of day. {@code purpose} is for people. It {@code awaitsRelease} if nobody has asked for it, and only an operator can end it. */
    @Sized
    public record Hold(
            String id, String purpose, long sinceMs, @Added boolean awaitsRelease) {}

    /**
     * A stage in which a node has been far slower than its peers for some seconds.
     *
     * @param stage {@code disk}, {@code root-log} or {@code network}
     * @param detail the same in words, with the peers' time
     */
    @Sized
    public record SlowStage(int node, String stage, long delayMs, String detail) {}

    /**
     * What an operator must mend on a node.
     *
     * @param kind {@code certificate}, {@code connections}, in a pair {@code upgrade}, or on a standby {@code retention}
     */
    @Sized
    public record Warning(int node, String kind, String detail) {}

    /** A member. {@code segments} is how many still depend on it, and is counted only while it drains. */
    public record Node(
            int id,
            boolean up,
            String address,
            List<String> roles,
            String machine,
            String rack,
            long incarnation,
            boolean voter,
            boolean draining,
            long segments) {}

    /** A shard with its owner, its standby or 0, and its buckets. */
    public record Shard(int id, int node, int standby, int firstBucket, int endBucket, long generation) {}
}
