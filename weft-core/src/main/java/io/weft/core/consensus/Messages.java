package io.weft.core.consensus;

import io.netty.buffer.ByteBuf;
import io.weft.core.consensus.Change.Entry;
import io.weft.core.history.Origin;
import io.weft.core.membership.VoterSearch;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Handwritten;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that travels on the RAFT service. */
final class Messages {
    private Messages() {}

    /** The answer to {@link VoterSearch.AskVoters}, from the latest log that a node has heard of. */
    static VoterSearch.Known known(
            Consensus.Voter self,
            @Nullable Origin origin,
            Image.@Nullable Summary log,
            Function<Identity, String> address) {
        int node = self.node();
        if (log == null) {
            return new VoterSearch.Known(node, null, 0, 0, List.of());
        }
        List<Integer> witnesses = log.members().witnesses();
        return new VoterSearch.Known(
                node,
                origin,
                log.lastTerm(),
                log.lastIndex(),
                log.members().all().stream()
                        .filter(member -> witnesses.contains(member.node()))
                        .map(member -> new VoterSearch.Contact(
                                member.node(), member.node() == node ? self.address() : address.apply(member)))
                        .toList());
    }

    /** A message between two identities. A node that does not run as {@code to} drops it. */
    record Envelope(Identity from, Identity to, int term, Body body) {}

    /**
     * An envelope on the wire, with the address that its sender has now. See {@link SeatHolders} for the rest.
     *
     * @param origin the {@link Origin#log} of the sender's log, or 0 if it knows none
     */
    @Tag(0x87761046)
    record Letter(
            String replyTo,
            Envelope envelope,
            @Added long boot,
            @Added long origin) implements Handwritten {
        static final Reader<Letter> READER = Letter::read;

        private static Letter read(ByteBuf in) {
            return new Letter(
                    Wire.readString(in),
                    new Envelope(Identity.read(in), Identity.read(in), in.readInt(), Wire.read(in, Body.class)),
                    in.isReadable() ? in.readLong() : 0,
                    in.isReadable() ? in.readLong() : 0);
        }

        @Override
        public void write(ByteBuf out) {
            Wire.writeString(out, replyTo);
            envelope.from.write(out);
            envelope.to.write(out);
            Wire.write(out.writeInt(envelope.term), Body.class, envelope.body);
            out.writeLong(boot).writeLong(origin);
        }
    }

    /** What an envelope carries. */
    sealed interface Body {
        /** Whether this goes back on the connection that its request came on. */
        default boolean isAnswer() {
            return this instanceof Appended
                    || this instanceof Mismatch
                    || this instanceof Vote
                    || this instanceof Echo
                    || this instanceof Dismiss;
        }
    }

    /** With {@code compacted}, the leader has no earlier entries, so a follower that does not match copies its image. */
    @Tag(0x7549BB3A)
    record Append(long prevIndex, int prevTerm, long commitIndex, List<Entry> entries, long flow, boolean compacted)
            implements Body, Handwritten {
        static final Reader<Append> READER = Append::read;

        private static Append read(ByteBuf in) {
            return new Append(
                    in.readLong(), in.readInt(), in.readLong(), readEntries(in), in.readLong(), in.readBoolean());
        }

        /** They are good only while the frame is, so whoever keeps them copies them. */
        private static List<Entry> readEntries(ByteBuf in) {
            Entry[] entries = new Entry[Wire.readLength(in, Long.BYTES)];
            Arrays.setAll(entries, i -> Entry.view(in));
            return Arrays.asList(entries);
        }

        @Override
        public void write(ByteBuf out) {
            out.writeLong(prevIndex).writeInt(prevTerm).writeLong(commitIndex).writeInt(entries.size());
            for (int i = 0; i < entries.size(); i++) {
                entries.get(i).write(out);
            }
            out.writeLong(flow).writeBoolean(compacted);
        }
    }

    /** The sender's log is synced, and equal to the leader's, up to {@code lastIndex}. */
    @Tag(0x49C7E159)
    record Appended(long lastIndex, long flow) implements Body, Handwritten {
        static final Reader<Appended> READER = in -> new Appended(in.readLong(), in.readLong());

        @Override
        public void write(ByteBuf out) {
            out.writeLong(lastIndex).writeLong(flow);
        }
    }

    /** The entry before {@code nextIndex} differs or is missing. The one at {@code hint} is worth trying. */
    @Tag(0xBB93F5EE)
    record Mismatch(long nextIndex, long hint, long flow) implements Body {}

    @Tag(0x38BEF4E3)
    record AskVote(boolean pre, boolean sticky, int lastTerm, long lastIndex) implements Body {}

    @Tag(0x0028C70A)
    record Vote(boolean pre, boolean granted) implements Body {}

    /** The leader asks a voter with its whole log to stand for election at once. */
    @Tag(0xDD6AAE1B)
    record TakeOver(int lastTerm, long lastIndex) implements Body {}

    /** The leader is alive. Beats and echoes wait for no disk, so a slow sync causes no election. */
    @Tag(0x001F87D6)
    record Beat(long round) implements Body {}

    @Tag(0x0020DE45)
    record Echo(long round) implements Body {}

    /** The leader does not know the identity that asked it for a vote. */
    @Tag(0xC6DC4A6A)
    record Dismiss() implements Body {}

    /** A node that has started asks another how things stand. It passes on what is left of any {@link Consent}. */
    @Tag(0x9448937A)
    record Survey(int node, String address, long consentNs) implements Request<Standing> {}

    /**
     * A node's answer to a survey.
     *
     * @param boot new at every start
     * @param log its log, or its roster if that is better
     * @param lost it has no log, or one that may lack what it has acknowledged
     * @param running the identity that it runs as, if any
     */
    record Standing(
            int node,
            long boot,
            Image.@Nullable Summary log,
            boolean lost,
            @Nullable Identity running,
            boolean leads,
            long consentNs) {}

    /** Asks the leader to become a learner. */
    @Tag(0xD642EC95)
    record JoinVoters(int node, long serial, String address) implements Request<Admitted> {}

    /**
     * The identity to run as, or none if the node has no seat and is not wanted for one. The leader's log, as it was when the
     * request came, has committed, and a majority has followed the leader since.
     */
    record Admitted(@Nullable Identity identity) {}

    /** Asks the leader to vacate the seats that a cold start has gone on without. No identity gets its seat back, so a late copy does nothing. */
    @Tag(0x5E1A0C73)
    record Vacate(List<Identity> seats) implements Request<Done> {}

    /** Asks for the changes of an image from number {@code from} on. At 0, the connection gets a new image. */
    @Tag(0x87D5B2E1)
    record FetchImage(int from) implements Request<ImagePage> {}

    record ImagePage(List<Change> changes, boolean last) {}
}
