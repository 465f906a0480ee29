package io.weft.core.epochlog;

import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.core.epoch.Epoch;
import io.weft.core.epochlog.EpochMessages.StoreBlock;
import io.weft.core.host.Host;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stores blocks for the leader's {@link EpochArchiver} from this voter's own copy of the epochs, which spares the leader's link.
 * Those epochs are committed, and the leader commits the block's place itself, so it does not matter who asks or how late.
 */
final class FollowerArchiver {
    static final Failure NOT_NOW = new Failure(Failure.Code.UNAVAILABLE, "this voter cannot store that block");

    private final Host host;
    private final Agent agent;
    private final Loop loop;
    private final EpochWindow unarchived;
    private @Nullable Cluster cluster;
    private @Nullable ArchiveWriter writer;
    private boolean starting;
    private @Nullable Asked asked;

    private record Asked(StoreBlock block, Reply<Span> reply) {}

    FollowerArchiver(Host host, Agent agent, Loop loop, EpochWindow unarchived) {
        this.host = host;
        this.agent = agent;
        this.loop = loop;
        this.unarchived = unarchived;
    }

    void onRequest(StoreBlock block, Reply<Span> reply) {
        if (asked != null) {
            asked.reply.fail(NOT_NOW);
        }
        asked = new Asked(block, reply);
        if (!starting) {
            starting = true;
            agent.onJoined(loop, joined -> {
                cluster = joined;
                storeIfApplied();
            });
        }
        storeIfApplied();
    }

    /** A follower learns of commits up to a tick after the leader. */
    void storeIfApplied() {
        if (asked == null || cluster == null || unarchived.endEpoch() < asked.block.endEpoch()) {
            return;
        }
        StoreBlock block = asked.block;
        Reply<Span> reply = asked.reply;
        asked = null;
        List<Epoch> epochs = unarchived.from(block.firstEpoch(), EpochArchiver.BLOCK_BYTES);
        if ((writer != null && writer.isBusy())
                || epochs.isEmpty()
                || epochs.get(0).number() != block.firstEpoch()) {
            reply.fail(NOT_NOW);
            return;
        }
        ArchiveWriter used = writer == null ? new ArchiveWriter(host, cluster) : writer;
        writer = used;
        // By then the leader has stored the block itself, and a second copy would take the room that a full disk
        // regains.
        Loop.Timer giveUp = loop.schedule(Times.SHORT_CALL_NS, () -> {
            used.close();
            writer = null;
            reply.fail(NOT_NOW);
        });
        used.leave(block.closedSegment());
        used.store(ArchiveRecord.block(epochs), span -> {
            giveUp.cancel();
            reply.send(span);
        });
    }
}
