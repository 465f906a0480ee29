package io.weft.core.relay;

import io.weft.client.read.ReadContext;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Faults;
import io.weft.core.view.Member;
import io.weft.core.view.PromotionHoles;
import io.weft.protocol.feed.FeedMessages.ReadPlan;
import io.weft.protocol.feed.Ranking;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says where readers and relays should pull from.
 *
 * <p>For each block of the whole log, all relays form a tree by their rank: the first pulls from the brokers, and every other one from
 * a relay above it. So a byte leaves the brokers once, each relay has its turn near the top, and nodes with different
 * views cannot wait for each other.
 *
 * @param copies how many each segment has
 */
record FeedServers(ClusterView view, int copies) {
    /** Each block begins with a few round trips, so it should outlast a second of the fastest log that one link carries. */
    static final int BLOCK_POSITIONS = 1 << 20;

    private static final int FAN_OUT = 4;
    private static final int SPARES = 8;

    static FeedServers of(ClusterView view, int firstFaults) {
        return new FeedServers(view, Faults.in(view, firstFaults).copies());
    }

    /** A promotion's hole is part of the block in which it begins. It would otherwise make a million. */
    private long blockOf(long position) {
        return PromotionHoles.in(view).before(position) / BLOCK_POSITIONS;
    }

    long endOfBlock(long position) {
        return PromotionHoles.in(view).after((blockOf(position) + 1) * BLOCK_POSITIONS);
    }

    ReadPlan plan(String rack, boolean mayFetch) {
        List<String> relays = addresses(Role.RELAY);
        List<String> brokers = addresses(Role.BROKER);
        List<String> all = relays.isEmpty() ? brokers : relays;
        List<String> zone = zone(rack);
        List<String> near = all.stream().filter(zone::contains).toList();
        List<String> ring = near.isEmpty() ? all : near;
        List<String> spares = Stream.concat(
                        near.isEmpty() ? Stream.empty() : all.stream().filter(server -> !near.contains(server)),
                        relays.isEmpty() ? Stream.<String>empty() : brokers.stream())
                .limit(SPARES)
                .toList();
        return new ReadPlan(mayFetch, !relays.isEmpty(), BLOCK_POSITIONS, ring, spares, zone);
    }

    /**
     * A rack's brokers and relays, if it is one of so few that it has a copy of half the segments or more. Otherwise none, since
     * each of many racks would gather the same topics from the others.
     */
    List<String> zone(String rack) {
        if (rack.isEmpty()) {
            return List.of();
        }
        List<String> racks = serving(Role.BROKER).map(Member::rack).distinct().toList();
        return racks.size() > 2 * copies || racks.size() == 1 || !racks.contains(rack)
                ? List.of()
                : Stream.concat(serving(Role.BROKER), serving(Role.RELAY))
                        .filter(member -> member.rack().equals(rack))
                        .map(Member::address)
                        .distinct()
                        .toList();
    }

    /** Empty if no member has that address. */
    String rackOf(String address) {
        return view.members().values().stream()
                .filter(member -> member.address().equals(address))
                .map(Member::rack)
                .findAny()
                .orElse("");
    }

    /** The relays that a node may pull from, itself included. */
    List<String> peers(Member self) {
        return self.has(Role.RELAY) && addresses(Role.RELAY).contains(self.address())
                ? plan(self.rack(), true).ring()
                : List.of();
    }

    /**
     * The relay from which a node should pull a position's block. With none, it reads from the brokers.
     *
     * <p>One that has found its parent full reads from the brokers if it is near the top, since all below it would wait while it tried one
     * relay after another. That gives each broker about one more reader. The others go to the nearest above them, so that no two choose the same.
     */
    @Nullable
    String upstream(Member self, long position, Predicate<String> usable, Predicate<String> hasRoom) {
        List<String> above = Ranking.of(blockOf(position), peers(self)).stream()
                .takeWhile(relay -> !relay.equals(self.address()))
                .filter(usable)
                .toList();
        String parent = above.isEmpty() ? null : above.get((above.size() - 1) / FAN_OUT);
        if (parent == null || hasRoom.test(parent)) {
            return parent;
        }
        return above.size() <= FAN_OUT + brokers().size()
                ? null
                : above.stream()
                        .filter(hasRoom)
                        .reduce((higher, lower) -> lower)
                        .orElse(null);
    }

    /** Those that filtered readers with no zone keep to in a large cluster. */
    List<String> fewIndexServers() {
        return Stream.concat(serving(Role.RELAY), serving(Role.BROKER))
                .map(Member::address)
                .distinct()
                .limit(ReadContext.MOST_INDEX_SERVERS)
                .toList();
    }

    /** Those that may be writing, and so pushing. */
    List<String> brokers() {
        return view.members().values().stream()
                .filter(member -> member.up() && member.has(Role.BROKER))
                .map(Member::address)
                .toList();
    }

    private List<String> addresses(Role role) {
        return serving(role).map(Member::address).toList();
    }

    private Stream<Member> serving(Role role) {
        return view.members().values().stream().filter(member -> member.up() && !member.draining() && member.has(role));
    }
}
