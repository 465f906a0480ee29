package io.weft.kafka.group;

import io.netty.buffer.Unpooled;
import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;

/** A generation's members and their assignments, as stored beside the offsets for the group's next coordinator. */
record GroupRoster(String protocolType, String protocol, List<Seat> seats) {
    /** The offset under this name is the generation. */
    static final String NAME = KafkaGroups.ROSTER;

    static final GroupRoster EMPTY = new GroupRoster("", "", List.of());

    private static final String VERSION = "1:";
    private static final int MAX_BYTES = 192 << 10;

    record Seat(String id, ClassicMember.Terms terms, byte[] assignment) {}

    /** A roster that is too large is left out, and then a change of coordinator costs a rebalance. */
    Offset toOffset(int generation) {
        byte[] bytes = Wire.toBytes(GroupRoster.class, this);
        boolean kept = !seats.isEmpty() && bytes.length <= MAX_BYTES;
        return new Offset(generation, kept ? VERSION + Base64.getEncoder().encodeToString(bytes) : "");
    }

    /** The roster, and the members as Weft's tools show them. */
    Map<String, Offset> toOffsets(int generation) {
        return Map.of(NAME, toOffset(generation), KafkaGroups.OWNERS, KafkaGroups.owners(generation, shown()));
    }

    List<GroupInfo.Member> shown() {
        return seats.stream()
                .map(seat -> new GroupInfo.Member(shownId(seat.id), partitions(seat), OptionalLong.empty()))
                .toList();
    }

    /** The start of the id that Kafka's tools show. */
    private static long shownId(String id) {
        return id.matches("[0-9a-f]{8}-.*") ? Long.parseLong(id.substring(0, 8), 16) : 0;
    }

    /** Members other than consumers, such as Kafka Connect's, have assignments of their own kind. */
    private int partitions(Seat seat) {
        try {
            return protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE)
                    ? ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(seat.assignment))
                            .partitions()
                            .size()
                    : 0;
        } catch (RuntimeException e) {
            return 0;
        }
    }

    static GroupRoster of(Offset stored) {
        try {
            return stored.note().startsWith(VERSION)
                    ? Wire.read(
                            Unpooled.wrappedBuffer(
                                    Base64.getDecoder().decode(stored.note().substring(VERSION.length()))),
                            GroupRoster.class)
                    : EMPTY;
        } catch (RuntimeException e) {
            return EMPTY; // Anyone with the right to the group can write there. Its members then join again.
        }
    }
}
