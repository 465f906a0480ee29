package io.weft.core.topicindex;

import io.weft.core.epochlog.DigestFeed;
import io.weft.core.epochlog.DigestFeeds;
import io.weft.core.epochlog.ListedTopics;
import io.weft.core.epochlog.LocalIndex;
import io.weft.core.topicindex.IndexMessages.TryReading;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Reply;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;

/** Answers a {@link TryReading}: it reads digests as an indexer would, and counts nothing. */
final class TrialRead {
    /** As many as a feed reads ahead, since any of those may be what another indexer waits for. */
    private static final int MOST_DIGESTS = 4096;

    private final long end;
    private final Reply<Done> reply;
    private final DigestFeeds feeds;
    private final DigestFeed feed;
    private final Loop.Timer deadline;
    private int digests;

    TrialRead(Loop loop, LocalIndex epochs, TryReading request, Reply<Done> reply) {
        this.end = request.to();
        this.reply = reply;
        this.feeds = new DigestFeeds(epochs, loop, () -> ListedTopics.UNKNOWN);
        this.feed = feeds.open(request.from(), bucket -> true, batch -> true, this::pull);
        this.deadline = loop.schedule(Indexer.PATIENCE_NS, () -> {
            close();
            reply.fail(Failure.Code.UNAVAILABLE, "this node cannot read those digests either");
        });
    }

    void pull() {
        for (; feed.peek() != null; digests++) {
            feed.advance();
        }
        if (digests >= MOST_DIGESTS || feed.position() >= end) {
            deadline.cancel();
            close();
            reply.send(new Done());
        }
    }

    private void close() {
        feed.close();
        feeds.close();
    }
}
