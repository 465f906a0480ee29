package io.weft.client.publish;

import io.weft.protocol.net.PeerHealth.State;
import io.weft.protocol.publish.BrokerOutcomes;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the broker for each of one publisher's batches. Nothing but speed depends on it. It looks in five places:
 *
 * <ol>
 *   <li>For a small batch, a neighbour to which this turn has sent something already, so that they share a packet.
 *   <li>The preferred brokers, in the order of the {@link BrokerPreference}. Each takes the part that its weight asks for.
 *   <li>The broker of the same node, for a Kafka listener, since that saves a hop. It waits there unless another has room to spare.
 *   <li>The publisher's own few, and more as its unanswered batches grow. They are the first of its
 *       {@link Neighbourhood}. One is drawn, by its delay and by how many answers it owes.
 *   <li>Far brokers, when its own are unhealthy or overloaded. Neighbours keep each other's copies and fill up together,
 *       so overflow must leave the neighbourhood.
 * </ol>
 *
 * <p>Bytes that leave a rack may cost money. So if the client's rack has brokers, the first four places are among those, and only every
 * second far broker is elsewhere until the rack has no more.
 *
 * <p>A batch that overtakes an earlier one is held, which costs about as much again as a small batch itself. So on a
 * crowded link, a publisher with batches on their way stays for a run of {@link #RUN_BYTES} before it chooses again.
 * A run also ends after {@link #RUN_NS}, or a slow publisher would stay with a crowded broker for seconds.
 */
final class BrokerChooser {
    private static final int FAR_FOR_OVERFLOW = 2;
    private static final int MOST_FAR = 16;
    private static final int BYTES_FOR_A_BROKER = 1 << 20;
    private static final int BATCHES_FOR_A_BROKER = 256;
    private static final int RUN_BYTES = 64 << 10;
    private static final long RUN_NS = 100_000_000;
    /** For a link on which the batch must first be called for, which costs a round trip. */
    private static final double CHANCE_WITH_CALL = 0.25;

    private static final long UNUSABLE = Long.MAX_VALUE;

    private final Brokers brokers;
    private final LinkPool links;
    private final Neighbourhood neighbourhood = new Neighbourhood();
    private final int leastSpread;
    private final boolean ownConnections;
    private @Nullable Neighbourhood elsewhere;
    private @Nullable Link current;
    private long runBytes;
    private long runEndsNs;

    BrokerChooser(Brokers brokers, LinkPool links, int leastSpread, boolean ownConnections) {
        this.brokers = brokers;
        this.links = links;
        this.leastSpread = leastSpread;
        this.ownConnections = ownConnections;
    }

    long touch() {
        return runBytes;
    }

    /** Connects to a publisher's first few brokers. */
    void connect(long publisher, long nowNs) {
        int own = own(Math.min(links.count(), leastSpread));
        for (int rank = 0; rank < own; rank++) {
            links.want(brokerAt(publisher, rank), nowNs);
        }
    }

    /** A link that is up: a free and quick one if possible, else the one to wait for. Null if none is up. */
    @Nullable
    Link choose(long publisher, InFlight inFlight, Batch batch, Batch.@Nullable Carrier avoid, long nowNs) {
        runBytes += inFlight.bytes() / Math.max(1, inFlight.size());
        boolean mayStay = avoid == null && inFlight.size() > 1 && runBytes < RUN_BYTES && nowNs - runEndsNs < 0;
        if (!mayStay || current == null || !current.isCrowded() || !isGood(current, nowNs)) {
            Link cheapest = avoid == null ? cheapest(publisher, batch, nowNs) : null;
            current = cheapest != null ? cheapest : draw(publisher, inFlight, batch, avoid, nowNs);
            runBytes = 0;
            runEndsNs = nowNs + RUN_NS;
        }
        return current;
    }

    /** One more broker to ask for credit: its own first, and then far ones. Null if there is none, or that is still being connected. */
    @Nullable
    Link another(long publisher, InFlight inFlight, CreditRequests requests, boolean mayGoFar, long nowNs) {
        int count = links.count();
        int spread = spread(inFlight, count);
        int own = own(spread);
        Link local = local(nowNs);
        boolean asksAny = local == null || !requests.isAt(local);
        for (int i = 0; i < Math.min(count, mayGoFar ? spread + FAR_FOR_OVERFLOW : own); i++) {
            int index = i < own ? brokerAt(publisher, i) : farBrokerAt(publisher, i, own);
            if (i >= own && !isWorthDialling(index)) {
                continue;
            }
            Link link = links.want(index, nowNs);
            if (!requests.isAt(link)
                    && (asksAny || link.hasSpare(nowNs))
                    && !link.isDown()
                    && link.health().state(nowNs).compareTo(State.LATE) < 0) {
                return link.isUp() ? link : null;
            } else if (!asksAny) {
                link.refreshDelay(nowNs);
            }
        }
        return null;
    }

    /** If the client's own link is full then so is every window, and new connections would only take more of it. */
    private boolean isWorthDialling(int index) {
        return links.peek(index) != null
                || brokers.at(brokers.addresses().get(index)).window.hasRoom();
    }

    private int spread(InFlight inFlight, int count) {
        long needed = inFlight.bytes() / BYTES_FOR_A_BROKER + inFlight.size() / BATCHES_FOR_A_BROKER;
        return (int) Math.min(count, leastSpread + needed);
    }

    /** How much of a spread its rack has brokers for. The rest is used only for overflow. */
    private int own(int spread) {
        return Math.min(spread, brokers.ring().brokers().size());
    }

    private @Nullable Link cheapest(long publisher, Batch batch, long nowNs) {
        Link link = brokers.local < 0 ? gathering(publisher, batch, nowNs) : null;
        link = link == null && brokers.underused ? preferred(publisher, nowNs) : link;
        return link == null ? local(nowNs) : link;
    }

    private @Nullable Link gathering(long publisher, Batch batch, long nowNs) {
        int count = own(links.count());
        int ranks = ownConnections ? 0 : Math.min(Neighbourhood.SIZE, count);
        for (int rank = -1; rank < ranks; rank++) {
            Link link = rank < 0 ? current : links.peek(brokerAt(publisher, rank));
            if (link != null && link.isGathering(batch, nowNs) && isGood(link, nowNs)) {
                return link;
            }
        }
        return null;
    }

    private @Nullable Link preferred(long publisher, long nowNs) {
        int count = own(links.count());
        int newcomer = brokers.drawNewcomer(nowNs);
        if (newcomer >= 0 && newcomer < count && isGood(links.want(newcomer, nowNs), nowNs)) {
            return links.want(newcomer, nowNs);
        }
        int ranks = Math.min(count - 1, ownConnections ? BrokerPreference.RANKS / 2 : BrokerPreference.RANKS);
        for (int rank = 0; rank < ranks; rank++) {
            int near = brokerAt(publisher, 0);
            Link link = links.want(BrokerPreference.brokerAt(brokers.turn(nowNs), rank, near, count), nowNs);
            PreferredPlaces.Place place = brokers.preferred.at(BrokerPreference.blockOf(near, count), rank);
            if (!isGood(link, nowNs)) {
                place.onPassedOver(nowNs);
                link.refreshDelay(nowNs);
            } else if (brokers.loop.random().nextInt(BrokerOutcomes.FULL_WEIGHT)
                    < place.weight(link.broker(), nowNs) * link.health().share(nowNs)) {
                return link;
            } else {
                link.refreshWeight(nowNs);
            }
        }
        return null;
    }

    private @Nullable Link local(long nowNs) {
        Link link = brokers.local >= 0 && brokers.local < links.count() ? links.want(brokers.local, nowNs) : null;
        return link != null && link.isUp() && link.health().state(nowNs) == State.HEALTHY ? link : null;
    }

    private boolean isGood(Link link, long nowNs) {
        return link.hasSpare(nowNs)
                && link.health().state(nowNs) == State.HEALTHY
                && link.health().isPrompt(nowNs);
    }

    /** Draws one of the healthy links that have room. With none, it takes the one that promises the shortest wait. */
    private @Nullable Link draw(
            long publisher, InFlight inFlight, Batch batch, Batch.@Nullable Carrier avoid, long nowNs) {
        int count = links.count();
        int spread = spread(inFlight, count);
        int own = own(spread);
        int limit = Math.min(count, spread + MOST_FAR);
        Link drawn = null;
        double chances = 0;
        Link best = null;
        long bestCost = UNUSABLE;
        boolean overloaded = true;
        for (int i = 0, standIns = 0; i < limit; i++) {
            // With its own connections it goes far only after a wait, since each broker costs it one more.
            // But one rack can have more than its share for good, and all would wait there.
            boolean overflows = (!ownConnections || brokers.ring().brokers().size() < count)
                    && overloaded
                    && (drawn != null || best != null);
            if (i >= standIns + (overflows ? spread + FAR_FOR_OVERFLOW : own)) {
                break;
            }
            int index = i < own ? brokerAt(publisher, i) : farBrokerAt(publisher, i, own);
            Link link = links.want(index, nowNs);
            State state = link.isDown() ? State.DOWN : link.health().state(nowNs);
            if (link == avoid || state != State.HEALTHY) {
                standIns++;
            } else if (link.isFree(batch, nowNs) || link.hasSpare(nowNs)) {
                double share = link.health().share(nowNs);
                if (share < 1) {
                    link.refreshDelay(nowNs);
                }
                overloaded &= link.health().delayNs(nowNs) > brokers.latency.queuedNs();
                double chance = share * link.health().idleness() * (link.isFree(batch, nowNs) ? 1 : CHANCE_WITH_CALL);
                chances += chance;
                drawn = drawn == null || brokers.loop.random().nextDouble() * chances < chance ? link : drawn;
                continue;
            }
            long cost = link.isUp() ? cost(link, state, link == avoid, batch, nowNs) : UNUSABLE;
            if (cost < bestCost) {
                best = link;
                bestCost = cost;
            }
            link.refreshDelay(nowNs);
        }
        return drawn != null ? drawn : best;
    }

    /** About how long a batch would take through a link that is full, or is not healthy. */
    private long cost(Link link, State state, boolean avoided, Batch batch, long nowNs) {
        Latency latency = brokers.latency;
        long delayNs = Math.max(link.health().delayNs(nowNs), state == State.HEALTHY ? 0 : 2 * latency.queuedNs());
        long waitNs =
                link.isFree(batch, nowNs) ? 0 : latency.queuedNs() + link.waitNs(delayNs + latency.usualRoundTripNs());
        long lastResort = avoided ? 1L << 62 : state.compareTo(State.LATE) >= 0 ? 1L << 61 : 0;
        return link.weigh(delayNs) + waitNs + lastResort;
    }

    private int brokerAt(long publisher, int rank) {
        return neighbourhood.brokerAt(brokers.ring(), publisher, rank);
    }

    /** The ranks after its own go to its rack and to the others in turn, while both have brokers left. */
    private int farBrokerAt(long publisher, int rank, int own) {
        int near = brokers.ring().brokers().size();
        int others = brokers.otherRacks().brokers().size();
        int inTurn = 2 * Math.min(near - own, others);
        int far = rank - own;
        int before = far < inTurn ? far / 2 : far - inTurn / 2;
        if (far < inTurn ? far % 2 == 0 : near - own > others) {
            return neighbourhood.farBrokerAt(brokers.ring(), publisher, own + before);
        }
        elsewhere = elsewhere == null ? new Neighbourhood() : elsewhere;
        return near + elsewhere.farBrokerAt(brokers.otherRacks(), publisher, before);
    }
}
