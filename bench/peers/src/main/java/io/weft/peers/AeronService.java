package io.weft.peers;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Numbers the messages of each committed entry, answers with the first number, and passes the entry to any reader. */
@SuppressWarnings("NullAway.Init") // Aeron calls onStart first.
final class AeronService implements ClusteredService {
    private final UnsafeBuffer first = new UnsafeBuffer(new byte[Long.BYTES]);
    private final String feedChannel;
    private Cluster cluster;
    private ExclusivePublication feed;
    private long next;

    AeronService(String feedChannel) {
        this.feedChannel = feedChannel;
    }

    static boolean mustRetry(long result) {
        return result == Publication.BACK_PRESSURED || result == Publication.ADMIN_ACTION;
    }

    @Override
    public void onStart(Cluster started, Image snapshot) {
        cluster = started;
        feed = started.aeron().addExclusivePublication(feedChannel, AeronLayout.FEED_STREAM);
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long time, DirectBuffer buffer, int offset, int length, Header header) {
        first.putLong(0, next);
        next += buffer.getInt(offset, ByteOrder.BIG_ENDIAN);
        while (session != null && mustRetry(session.offer(first, 0, Long.BYTES))) {
            cluster.idleStrategy().idle();
        }
        while (feed.isConnected() && mustRetry(feed.offer(first, 0, Long.BYTES, buffer, offset, length))) {
            cluster.idleStrategy().idle();
        }
    }

    @Override
    public void onSessionOpen(ClientSession session, long time) {}

    @Override
    public void onSessionClose(ClientSession session, long time, CloseReason reason) {}

    @Override
    public void onTimerEvent(long id, long time) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication snapshot) {}

    @Override
    public void onRoleChange(Cluster.Role role) {}

    @Override
    public void onTerminate(Cluster ended) {}
}
