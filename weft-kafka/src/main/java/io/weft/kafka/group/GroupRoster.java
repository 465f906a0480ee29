package io.weft.kafka.group;

import com.github.luben.zstd.Zstd;
import io.netty.buffer.Unpooled;
import io.weft.client.GroupInfo;
import io.weft.client.GroupInfo.Offset;
import io.weft.client.KafkaGroups;
import io.weft.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;

/** A generation's members and their assignments, as stored beside the offsets for the group's next coordinator. It names no protocol if they must join again. */
record GroupRoster(String protocolType, String protocol, List<Seat> seats) {
    /** The offset under this name is the generation. */
    static final String NAME = KafkaGroups.ROSTER;

    static final GroupRoster EMPTY = new GroupRoster("", "", List.of());

    private static final String VERSION = "1:";
    private static final String COMPRESSED = "2:";
    private static final int MAX_BYTES = 192 << 10;
    private static final int MAX_EXPANDED_BYTES = 16 << 20;

    record Seat(String id, ClassicMember.Terms terms, byte[] assignment) {}

    /** Of a roster that is too large even when compressed, only the {@link #outline} is stored. */
    Offset toOffset(int generation) {
        return new Offset(
                generation,
                equals(EMPTY) ? "" : note().or(() -> outline().note()).orElse(""));
    }

    private Optional<String> note() {
        byte[] bytes = Wire.toBytes(GroupRoster.class, this);
        boolean compresses = bytes.length > MAX_BYTES && bytes.length <= MAX_EXPANDED_BYTES;
        return Optional.of(compresses ? Zstd.compress(bytes) : bytes)
                .filter(stored -> stored.length <= MAX_BYTES)
                .map(stored -> (compresses ? COMPRESSED : VERSION)
                        + Base64.getEncoder().encodeToString(stored));
    }

    /** The members without subscriptions and assignments. A change of coordinator then costs a rebalance. */
    GroupRoster outline() {
        return new GroupRoster(
                protocolType,
                "",
                seats.stream()
                        .map(seat -> new Seat(seat.id, seat.terms.withoutMetadata(), new byte[0]))
                        .toList());
    }

    /** The roster, and the members as Weft's tools show them. */
    Map<String, Offset> toOffsets(int generation) {
        return Map.of(NAME, toOffset(generation), KafkaGroups.OWNERS, KafkaGroups.owners(generation, shown()));
    }

    List<GroupInfo.Member> shown() {
        return seats.stream()
                .map(seat -> new GroupInfo.Member(
                        shownId(seat.id), partitions(seat.assignment).size(), OptionalLong.empty()))
                .toList();
    }

    /** The start of the id that Kafka's tools show. */
    private static long shownId(String id) {
        return id.matches("[0-9a-f]{8}-.*") ? Long.parseLong(id.substring(0, 8), 16) : 0;
    }

    /** Named as their offsets are. Members other than consumers, such as Kafka Connect's, have assignments of their own kind. */
    Set<String> partitions(byte[] assignment) {
        try {
            return protocolType.equals(ConsumerProtocol.PROTOCOL_TYPE)
                    ? ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment)).partitions().stream()
                            .map(Offsets::name)
                            .collect(Collectors.toSet())
                    : Set.of();
        } catch (RuntimeException e) {
            return Set.of();
        }
    }

    static GroupRoster of(Offset stored) {
        try {
            boolean isCompressed = stored.note().startsWith(COMPRESSED);
            if (!isCompressed && !stored.note().startsWith(VERSION)) {
                return EMPTY;
            }
            byte[] bytes = Base64.getDecoder().decode(stored.note().substring(VERSION.length()));
            if (isCompressed) {
                bytes = Zstd.decompress(
                        bytes, (int) Math.max(0, Math.min(MAX_EXPANDED_BYTES, Zstd.getFrameContentSize(bytes))));
            }
            return Wire.read(Unpooled.wrappedBuffer(bytes), GroupRoster.class);
        } catch (RuntimeException e) {
            return EMPTY; // Anyone with the right to the group can write there. Its members then join again.
        }
    }
}
