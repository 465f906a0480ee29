package io.weft.core.shard;

import io.weft.core.host.NodeSettings;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Reserve;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of its node's memory for publishers, holds, groups and transactions.
 *
 * <p>A takeover cannot refuse what was committed, so the bound holds for each shard alone: it gets as much as leaves room
 * for all the other buckets that its node may come to own or stand by for. In a small cluster that is every bucket.
 * Sequencers are taken to have the same memory.
 */
final class ShardMemory {
    /** A row with room to grow, and the few outcomes that a publisher may always keep. */
    private static final int PUBLISHER_BYTES = 192;

    private static final int NAME_BYTES = 512;
    private static final int OUTCOME_BYTES = 32;
    private static final int HOLD_BYTES = 192;

    /** A node has its even part as owner and again as standby, and may have twice that until shards are balanced. */
    private static final int EVEN_PARTS = 4;

    /** It is small, since a node that takes over has what several others have lent. */
    private static final int LENT_PART = 8;

    /** Batches are counted with room to grow, which covers the excess. */
    private static final int WITH_NEW_TRANSACTORS_PERCENT = 112;

    private final SequencerContext context;
    private final BucketRange buckets;
    private final MemoryShare publishers;
    private final MemoryShare history;
    private final MemoryShare holds;
    private final MemoryShare groups;
    private final MemoryShare transactions;
    private @Nullable Map<?, ?> members;
    private Map<Integer, ?> facts = Map.of();
    private double part;
    private long countedPublisherBytes;
    private long countedHistoryBytes;
    private long countedHoldBytes;
    private long countedGroupBytes;
    private long transactionBytes;
    private long countedTransactionBytes;
    private boolean outcomesSpent;

    ShardMemory(SequencerContext context, BucketRange buckets) {
        this.context = context;
        this.buckets = buckets;
        this.publishers = context.host().memory().share(MemoryUse.PUBLISHERS);
        this.history = context.host().memory().share(MemoryUse.NAME_HISTORY);
        this.holds = context.host().memory().share(MemoryUse.HOLDS);
        this.transactions = context.host().memory().share(MemoryUse.TRANSACTIONS);
        this.groups = context.host().memory().share(MemoryUse.GROUPS);
    }

    /** Half of the memory for publishers goes to their rows, and a quarter each to names and outcomes. */
    int maxPublishers() {
        return fitting(context.settings().maxPublishers(), quota(publishers) / 2 / PUBLISHER_BYTES);
    }

    int maxNames() {
        return fitting(context.settings().maxNames(), quota(publishers) / 4 / NAME_BYTES);
    }

    int maxHolds() {
        return fitting(context.settings().maxHolds(), quota(holds) / HOLD_BYTES);
    }

    /** A bucket may have the usual number, unless the shard's outcomes took all their memory at the last count. */
    int maxOutcomesInBucket(int usual) {
        return outcomesSpent ? fitting(usual, maxOutcomes() / buckets.size()) : usual;
    }

    /** There is no limit, unless the outcomes of names' earlier identities took all their memory at the last count. */
    int maxEarlierOutcomesInBucket() {
        return countedHistoryBytes > quota(history)
                ? fitting(Integer.MAX_VALUE, quota(history) / OUTCOME_BYTES / buckets.size())
                : Integer.MAX_VALUE;
    }

    /** A group lies in one bucket, so a narrow shard may pass its quota while little of the node's share is in use. */
    boolean hasRoomForGroups(int bytes, int percent, long user) {
        long owned = user == 0 ? 0 : groupBytes(state -> state.memoryBytesOf(user));
        long inShard = groupBytes(ShardState.State::memoryBytes);
        return fits(groups, new Reserve.Claim(user != 0, owned, bytes), inShard, countedGroupBytes, percent);
    }

    /** The same for a user who has {@code owned} bytes. */
    boolean hasRoomForTransactions(int bytes, long user, long owned) {
        return fits(
                transactions,
                new Reserve.Claim(user != 0, owned, bytes),
                transactionBytes,
                countedTransactionBytes,
                100);
    }

    /**
     * What outlasts transactions gets only half, so that those can stage batches. Their {@code openBytes} cannot keep a new transactor out,
     * since Flink opens its next before it commits its last.
     */
    boolean hasRoomForTransactor(long user, long owned, long openBytes) {
        Reserve.Claim claim = new Reserve.Claim(user != 0, owned, Transactor.newMemoryBytes());
        return fits(transactions, claim, transactionBytes - openBytes, countedTransactionBytes, 50)
                && fits(transactions, claim, transactionBytes, countedTransactionBytes, WITH_NEW_TRANSACTORS_PERCENT);
    }

    void addTransactionBytes(long bytes) {
        transactionBytes += bytes;
    }

    /** {@code counted} is what the share has been told of {@code inShard}. */
    private boolean fits(MemoryShare share, Reserve.Claim claim, long inShard, long counted, int percent) {
        long inNode = share.usedBytes() - counted + inShard;
        boolean fits = claim.fits(inNode, share.limitBytes() / LENT_PART / 100 * percent)
                || claim.fits(inShard, quota(share) / 100 * percent);
        if (!fits) {
            share.noteShortage();
        }
        return fits;
    }

    /** Notes a refusal that the settings alone would not have made. */
    void onRefused(boolean name) {
        if (name
                ? maxNames() < context.settings().maxNames()
                : maxPublishers() < context.settings().maxPublishers()) {
            publishers.noteShortage();
        }
    }

    /** Counts what the shard has now. */
    void count(int held) {
        long rows = 0;
        long names = 0;
        long outcomes = 0;
        long earlier = 0;
        for (int bucket = buckets.first(); bucket < buckets.end(); bucket++) {
            rows += buckets.publishers.size(bucket);
            earlier += buckets.get(bucket).earlierOutcomes();
            names += buckets.get(bucket).names();
            outcomes += Math.max(0, buckets.publishers.outcomes(bucket) - buckets.publishers.size(bucket));
        }
        outcomesSpent = outcomes >= maxOutcomes();
        report(
                rows * PUBLISHER_BYTES + names * NAME_BYTES + outcomes * OUTCOME_BYTES,
                earlier * OUTCOME_BYTES,
                (long) held * HOLD_BYTES,
                groupBytes(ShardState.State::memoryBytes));
    }

    void release() {
        transactionBytes = 0;
        report(0, 0, 0, 0);
    }

    private void report(long publisherBytes, long historyBytes, long holdBytes, long groupBytes) {
        publishers.take(publisherBytes - countedPublisherBytes);
        history.take(historyBytes - countedHistoryBytes);
        holds.take(holdBytes - countedHoldBytes);
        groups.take(groupBytes - countedGroupBytes);
        transactions.take(transactionBytes - countedTransactionBytes);
        countedTransactionBytes = transactionBytes;
        countedPublisherBytes = publisherBytes;
        countedHistoryBytes = historyBytes;
        countedHoldBytes = holdBytes;
        countedGroupBytes = groupBytes;
    }

    private long groupBytes(ToIntFunction<ShardState.State<?>> measure) {
        long bytes = 0;
        for (int bucket = buckets.first(); bucket < buckets.end(); bucket++) {
            bytes += buckets.get(bucket).hasTenantState()
                    ? measure.applyAsInt(buckets.get(bucket).tenantState())
                    : 0;
        }
        return bytes;
    }

    private long maxOutcomes() {
        return quota(publishers) / 4 / OUTCOME_BYTES;
    }

    long quota(MemoryShare share) {
        ClusterView view = context.cluster().view();
        if (view.members() != members || view.facts() != facts) {
            facts = view.facts();
            members = view.members();
            long sequencers = view.members().values().stream()
                    .filter(member -> member.staysAs(NodeSettings.Role.SEQUENCER))
                    .count();
            int firstFaults = context.host().settings().get(NodeSettings.FAULTS);
            long left = Math.max(1, sequencers - Faults.in(view, firstFaults).wanted());
            double own = (double) buckets.size() / Buckets.COUNT;
            part = own / Math.min(1, Math.max((double) EVEN_PARTS / left, 2 * own));
        }
        return (long) (share.limitBytes() * part);
    }

    private static int fitting(int usual, long room) {
        return (int) Math.min(usual, room);
    }
}
