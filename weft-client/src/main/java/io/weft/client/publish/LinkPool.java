package io.weft.client.publish;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The links of all of a loop's publishers, or of one that has its own. A link is made when it is first wanted. */
final class LinkPool {
    private final Brokers brokers;
    private final Link.Dispatcher dispatcher;
    private final int lane;
    private final Map<String, Link> byAddress = new LinkedHashMap<>();
    private final Waiters stranded = new Waiters();
    private List<String> addresses = List.of();
    private @Nullable Link[] byIndex = new Link[0];

    LinkPool(Brokers brokers, Link.Dispatcher dispatcher, int lane) {
        this.brokers = brokers;
        this.dispatcher = dispatcher;
        this.lane = lane;
    }

    /** How many brokers there are now. Indexes hold until the next call. */
    @SuppressWarnings("ReferenceEquality")
    int count() {
        if (addresses != brokers.addresses()) {
            addresses = brokers.addresses();
            byIndex = new Link[addresses.size()];
        }
        return byIndex.length;
    }

    /** Null if it has not been wanted. */
    @Nullable
    Link peek(int index) {
        return byIndex[index];
    }

    Link want(int index, long nowNs) {
        Link link = byIndex[index];
        if (link == null) {
            link = byAddress.computeIfAbsent(
                    addresses.get(index),
                    address -> new Link(brokers, dispatcher, stranded, new Endpoint(address, Service.BROKER, lane)));
            byIndex[index] = link;
        }
        return link.want(nowNs);
    }

    /** The publishers that have no link that is up. */
    Waiters stranded() {
        return stranded;
    }

    void close() {
        byAddress.values().forEach(Link::close);
    }
}
