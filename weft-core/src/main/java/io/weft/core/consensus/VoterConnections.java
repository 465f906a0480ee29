package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Envelope;
import io.weft.core.consensus.Messages.Letter;
import io.weft.core.consensus.SeatHolders.Unheeded;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * The connections between voters: one each way for each node. Answers go back the way their requests came, so the asking
 * side can tell a silent connection, and replaces it. A message that finds its connection full is dropped.
 */
final class VoterConnections {
    private final Loop loop;
    private final String ownAddress;
    private final long patienceNs;
    private final Consumer<Envelope> onEnvelope;
    private final Routes answers;
    private final Map<Integer, Link> links = new HashMap<>();
    private final Map<Integer, Session> askers = new HashMap<>();
    private final Map<Integer, String> addresses = new HashMap<>();
    private final SeatHolders holders = new SeatHolders();
    private Consumer<Unheeded> onUnheeded = refusal -> {};
    private long starvedNs;

    VoterConnections(Loop loop, String address, long patienceNs, Consumer<Envelope> onEnvelope) {
        this.loop = loop;
        this.ownAddress = address;
        this.patienceNs = patienceNs;
        this.onEnvelope = onEnvelope;
        this.answers = onLetters(new Routes(), (session, letter) -> {
            Envelope envelope = letter.envelope();
            Link link = links.get(envelope.from().node());
            if (link != null) {
                link.unanswered = false;
            }
            onEnvelope.accept(envelope);
        });
    }

    private Routes onLetters(Routes routes, BiConsumer<Session, Letter> onHeeded) {
        return routes.onNotice(Letter.class, (session, letter) -> {
                    if (holders.heeds(letter)) {
                        onHeeded.accept(session, letter);
                    } else if (session.connection().isWritable()) {
                        session.tell(new Unheeded(
                                letter.envelope().to().node(),
                                letter.boot(),
                                letter.envelope().body().isAnswer()));
                    }
                })
                .onNotice(Unheeded.class, (session, refusal) -> {
                    if (refusal.boot() == holders.boot()) {
                        onUnheeded.accept(refusal);
                    }
                });
    }

    SeatHolders holders() {
        return holders;
    }

    void onUnheeded(Consumer<Unheeded> listener) {
        onUnheeded = listener;
    }

    /** Adds the routes for accepted connections. {@code onHangUp} gets a node whose connection has broken. A sender that
     * {@code isReplaced} may be a second process, and says nothing of where its node is. */
    Routes accept(Routes routes, Predicate<Identity> isReplaced, IntConsumer onHangUp) {
        return onLetters(routes, (session, letter) -> {
                    Envelope envelope = letter.envelope();
                    if (!isReplaced.test(envelope.from())) {
                        seen(envelope.from().node(), letter.replyTo());
                    }
                    Session old = askers.put(envelope.from().node(), session);
                    if (old != null && old != session) {
                        old.close();
                    }
                    onEnvelope.accept(envelope);
                })
                .onClose((session, cause) -> askers.entrySet().stream()
                        .filter(asker -> asker.getValue() == session)
                        .map(Map.Entry::getKey)
                        .findAny()
                        .ifPresent(onHangUp::accept));
    }

    /** Notes where a node was last seen, which may not be where the log has it. */
    void seen(int node, String address) {
        addresses.put(node, address);
    }

    /** A follower takes a closed connection for a dead leader, so a node that is starved allows answers this much longer. */
    void setStarved(long extraNs) {
        starvedNs = extraNs;
    }

    String address(Identity peer) {
        return addresses.getOrDefault(peer.node(), peer.address());
    }

    /** False unless that node has connected to this one. */
    boolean runsRelease(int node, int least) {
        Session session = askers.get(node);
        return session != null && session.isOpen() && session.connection().peerRelease() >= least;
    }

    void send(Envelope envelope) {
        Session session = envelope.body().isAnswer() ? askers.get(envelope.to().node()) : asking(envelope.to());
        if (session != null && session.isOpen() && session.connection().isWritable()) {
            session.tell(holders.sign(ownAddress, envelope));
        }
    }

    private Session asking(Identity peer) {
        long nowNs = loop.nowNs();
        Link link = links.get(peer.node());
        if (link != null && link.unanswered && nowNs - link.askedNs > patienceNs + starvedNs) {
            link.session.close();
        }
        if (link == null || !link.session.isOpen()) {
            link = new Link(Session.connect(loop, new Endpoint(address(peer), Service.RAFT), answers));
            links.put(peer.node(), link);
        }
        if (!link.unanswered) {
            link.unanswered = true;
            link.askedNs = nowNs;
        }
        return link.session;
    }

    private static final class Link {
        final Session session;
        boolean unanswered;
        long askedNs;

        Link(Session session) {
            this.session = session;
        }
    }
}
