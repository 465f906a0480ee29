package io.weft.client.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.index.Entries;
import io.weft.protocol.index.IndexMessages.FollowEntries;
import io.weft.protocol.index.IndexMessages.FollowFailed;
import io.weft.protocol.index.IndexMessages.FollowSelected;
import io.weft.protocol.index.IndexMessages.MoreEntries;
import io.weft.protocol.index.PackedEntries;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Patience;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the entries of a range of positions, from one index server after another. It owns a queue of entries that has
 * no gap and no repeat, whichever servers sent them, and that passes its limit by at most one frame.
 */
final class EntryFollower {
    /** The limit begins this low and doubles, since a follow that ends soon would be sent much that it never uses. */
    private static final int FIRST_LIMIT_BYTES = 512 * Entries.BYTES;

    /** If more servers in a row are silent, they are likely busy, and each new one must find the position afresh. */
    private static final int SILENT_BY_CHANCE = 2;

    private final Patience patience = new Patience(2, 100);
    private final ReadContext context;
    private final long to;
    private final @Nullable Filter filter;
    private final int mostBytes;
    private final Runnable onNews;
    private final Consumer<String> onLeft;
    private final Routes routes = new Routes()
            .onFrame(FrameType.EPOCHS, this::onEntries)
            .onNotice(FollowFailed.class, (session, notice) -> onEnd(session, notice.failure()))
            .onArriving(this::onArriving)
            .onClose(this::onEnd);
    private final Delays delays;
    private final TailWatch tail = new TailWatch();
    private final ByteBuf queue = Unpooled.buffer(0);

    /** The position of the first entry in the queue. */
    private long queuedPosition;

    /** The first position for which there is no entry yet. */
    private long nextPosition;

    private @Nullable Session session;
    /** The server that was left last. It may only have lacked a leader of the root, so it is still listened to. */
    private @Nullable Left left;

    /** A connection to the server that would be next, which only answers echoes. */
    private @Nullable Session rival;

    private String rivalAddress = "";
    private @Nullable Failure failure;
    private int limitBytes;
    private int creditBytes;
    private int server;
    private String address = "";
    private boolean heard;

    /** The servers that it has chosen since one last spoke. It tries all in turn. */
    private final Set<String> unheard = new HashSet<>();

    private record Left(Session session, String address, int creditBytes) {}

    /** {@code onNews} runs when there are new entries, or a failure. {@code onLeft} hears of a server that is left. */
    EntryFollower(
            ReadContext context,
            long from,
            long to,
            @Nullable Filter filter,
            int limitBytes,
            Runnable onNews,
            Consumer<String> onLeft) {
        this.context = context;
        this.to = to;
        this.delays = new Delays(context.loop());
        this.filter = filter;
        this.mostBytes = (int) Math.min(limitBytes / Entries.BYTES + 1, to - from) * Entries.BYTES;
        this.limitBytes = Math.min(mostBytes, FIRST_LIMIT_BYTES);
        this.onNews = onNews;
        this.onLeft = onLeft;
        this.nextPosition = from;
        connect();
    }

    boolean hasEntries() {
        return queue.isReadable();
    }

    /** The positions of the entries that have not been taken. There must be some. */
    BatchLookup.Positions queued() {
        return new BatchLookup.Positions(queuedPosition, nextPosition);
    }

    /** Why no more entries will come. */
    @Nullable
    Failure failure() {
        return failure;
    }

    /** Takes entries until their records reach the given size. There must be some. The reader has all bytes below {@code reached}. */
    FetchWindow take(long from, long reached, int bytes) {
        int end = queue.readerIndex();
        int last = Math.min(queue.writerIndex(), end + FetchWindow.MAX_ENTRIES * Entries.BYTES);
        long position = queuedPosition;
        int taken = 0;
        for (; end < last && taken < bytes; end += Entries.BYTES) {
            taken += Entries.length(queue, end);
            position += Entries.messages(queue, end);
        }
        byte[] entries = new byte[end - queue.readerIndex()];
        queue.readBytes(entries).discardSomeReadBytes();
        boolean atTail = tail.keepsUpAt(reached, !hasEntries(), context.loop().nowNs());
        FetchWindow window = new FetchWindow(
                Unpooled.wrappedBuffer(entries), taken, queuedPosition, from, Math.min(position, to), atTail);
        queuedPosition = position;
        grantCredit();
        return window;
    }

    /** Moves on from a silent server. Returns whether a server has been heard since the last tick. */
    boolean tick() {
        if (session != null
                && creditBytes > 0
                && patience.runsOut(
                        Math.min(SILENT_BY_CHANCE, context.indexServers().size()))) {
            patience.onLeft();
            context.silences.onSilent(address, context.loop().nowNs());
            forgetLeft();
            left = new Left(session, address, creditBytes);
            session = null;
        }
        if (session == null) {
            connect();
        }
        boolean wasHeard = heard;
        heard = false;
        return wasHeard;
    }

    /** Whether one of its server's last echoes was late. */
    boolean hasLateEcho() {
        return session != null && delays.lateEchoes(address) > 0;
    }

    /** Times its server against another, and moves there if its own is slow. Call it at least every {@link Delays#PERIOD_NS}. */
    void watchDelay() {
        List<String> servers = context.indexServers();
        if (session == null || servers.size() < 2) {
            return;
        } else if (delays.isSlow(address)) {
            onLeft.accept(address);
            closeSession();
            closeRival();
            connect();
            return;
        }
        if (rival == null || !rival.isOpen() || rivalAddress.equals(address) || delays.isSlow(rivalAddress)) {
            boolean passOver = rival != null && !rivalAddress.equals(address);
            closeRival();
            server += passOver ? 1 : 0;
            server += servers.get(Math.floorMod(server, servers.size())).equals(address) ? 1 : 0;
            rivalAddress = servers.get(Math.floorMod(server, servers.size()));
            rival = Session.connect(context.loop(), new Endpoint(rivalAddress, Service.INDEX), new Routes());
        }
        delays.probe(address, session);
        delays.probe(rivalAddress, rival);
    }

    private void closeRival() {
        if (rival != null) {
            rival.close();
            rival = null;
        }
    }

    void disconnect() {
        closeRival();
        forgetLeft();
        closeSession();
    }

    private void forgetLeft() {
        if (left != null) {
            left.session.close();
            left = null;
        }
    }

    private void closeSession() {
        Session old = session;
        session = null;
        if (old != null) {
            old.close();
        }
    }

    private void connect() {
        List<String> servers = context.indexServers();
        if (servers.isEmpty() || failure != null || nextPosition >= to || queue.readableBytes() >= limitBytes) {
            return;
        }
        int due = address.isEmpty() ? context.firstIndexServer(filter != null) : server;
        server = context.silences.next(
                servers, due, unheard::contains, context.loop().nowNs());
        address = servers.get(server);
        server = filter != null && unheard.isEmpty() ? context.indexServerAfter(server) : server + 1;
        unheard.add(address);
        session = Session.connect(context.loop(), new Endpoint(address, Service.INDEX), routes);
        patience.onConnected();
        creditBytes = limitBytes - queue.readableBytes();
        session.tell(
                filter == null
                        ? new FollowEntries(nextPosition, creditBytes)
                        : new FollowSelected(nextPosition, creditBytes, filter));
    }

    private void grantCredit() {
        int room = limitBytes - queue.readableBytes() - creditBytes;
        if (session != null && room >= limitBytes / 4) {
            int growth = Math.min(limitBytes, mostBytes - limitBytes);
            limitBytes += growth;
            creditBytes += room + growth;
            session.tell(new MoreEntries(room + growth));
        }
    }

    private void onEntries(Session sender, ByteBuf frame) {
        MalformedException.require(frame.readableBytes() >= Long.BYTES, "truncated entries");
        long first = frame.readLong();
        long position = first & ~Entries.RECENT;
        ByteBuf body = filter == null ? frame : PackedEntries.unpack(frame);
        MalformedException.require(body.readableBytes() % Entries.BYTES == 0, "truncated entries");
        MalformedException.require(!body.isReadable() || position <= nextPosition, "a gap in the entries");
        if (left != null && left.session == sender) {
            closeSession();
            session = sender;
            address = left.address;
            creditBytes = left.creditBytes;
            left = null;
        } else if (left != null) {
            onLeft.accept(left.address);
            forgetLeft();
        }
        heard = true;
        unheard.clear();
        patience.onHeard();
        creditBytes -= body.readableBytes();
        while (body.isReadable() && position + Entries.messages(body, body.readerIndex()) <= nextPosition) {
            position += Entries.messages(body, body.readerIndex());
            body.skipBytes(Entries.BYTES);
        }
        if (body.isReadable()) {
            tail.onEntries(
                    position, (first & Entries.RECENT) != 0, context.loop().nowNs());
            enqueue(position, body);
            onNews.run();
        }
        if (nextPosition >= to) {
            disconnect();
        }
        grantCredit();
    }

    private void onArriving(Session sender) {
        if (sender == session) {
            patience.onArriving();
        }
    }

    private void enqueue(long firstPosition, ByteBuf entries) {
        long position = firstPosition;
        int end = entries.readerIndex();
        for (; end < entries.writerIndex() && position < to; end += Entries.BYTES) {
            position += Entries.messages(entries, end);
        }
        if (!queue.isReadable()) {
            queuedPosition = firstPosition;
        }
        queue.writeBytes(entries, end - entries.readerIndex());
        nextPosition = position;
    }

    private void onEnd(Session ended, Failure cause) {
        if (ended != session) {
            return;
        }
        closeSession();
        if (cause.code() == Failure.Code.TRIMMED || cause.code() == Failure.Code.DENIED) {
            forgetLeft();
            failure = cause;
            onNews.run();
        } else if (patience.onLeft()) {
            connect();
        }
    }
}
