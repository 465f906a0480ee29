package io.weft.core.epochlog;

import io.weft.core.epoch.Epoch;
import io.weft.core.history.Rewinds;
import io.weft.core.view.ClusterView;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.List;

/** What index servers say to each other and to the root. */
final class EpochMessages {
    private EpochMessages() {}

    /**
     * Asks for {@link NewEpochs} from an epoch on, or from the oldest at hand if that is later. It may be sent again.
     *
     * @param eager whether a reader waits for them, on the sender or below it. If not, they come with the heartbeats
     */
    @Tag(0x635BE83B)
    record FollowEpochs(long firstEpoch, boolean eager) {}

    /** The same in a cluster that has failed back. Only a sender with that many {@link Rewinds} answers. */
    @Tag(0x57DB0050)
    record FollowRewound(int rewinds, FollowEpochs follow) {}

    /** Sends whichever of the two fits a view. */
    static void follow(Session session, ClusterView view, long firstEpoch, boolean eager) {
        FollowEpochs follow = new FollowEpochs(firstEpoch, eager);
        int rewinds = Rewinds.in(view);
        session.tell(rewinds == 0 ? follow : new FollowRewound(rewinds, follow));
    }

    /** Consecutive epochs. With none, it says that the sender has just heard from the root's leader. */
    @Tag(0x3BD2B2AA)
    record NewEpochs(List<Epoch> epochs) {}

    /** Asks how far the log has come. */
    @Tag(0x4BD8BFA6)
    record AskProgress() implements Request<Progress> {}

    /** The additions are those of a reader's bounds. */
    record Progress(
            long start,
            long end,
            long nextEpoch,
            @Added boolean hasArchive,
            @Added long onlyArchived) {}

    @Tag(0x2F9BD014)
    record AskDirectory() implements Request<Directory> {}

    /** The top of the epoch log: spans without gaps, up to {@code endEpoch}. Epochs below {@code firstEpoch} are gone. */
    record Directory(long firstEpoch, long endEpoch, List<Span> spans) {}

    /** From format 3 on: asks for some of the epochs that wait for the archive, from the last that does not reach a value. */
    @Tag(0x7A42C1E8)
    record AskUnarchived(Key key, long value) implements Request<Unarchived> {}

    record Unarchived(List<byte[]> epochs) {}

    /** Commits the place of a block, or of a page that stands for spans of the directory. */
    @Tag(0x1EC2436B)
    record AddSpan(Span span) implements Request<Done> {}

    /**
     * The leader asks a follower to store a block of at least these epochs, or of as many as a block takes.
     *
     * @param closedSegment the last in which a block turned out to have been stored too late, or 0
     */
    @Tag(0xAC291C4C)
    record StoreBlock(long firstEpoch, long endEpoch, long closedSegment) implements Request<Span> {}

    /** The same in a cluster that has failed back. A voter that has yet to apply that has other epochs of those numbers. */
    @Tag(0x57DB0051)
    record StoreRewound(int rewinds, StoreBlock block) implements Request<Span> {}

    /** Gives up the epochs below one, but none that a shard may still replay. */
    @Tag(0xCC11CFEC)
    record TrimEpochs(long firstEpoch) implements Request<Done> {}
}
