package io.weft.client.publish;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Service;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The links of all of a loop's publishers, or of one that has its own. A link is made when it is first wanted. */
final class Links {
    private final PublishLoop home;
    private final int lane;
    private final Map<String, Link> byAddress = new LinkedHashMap<>();
    private final Waiters stranded = new Waiters();
    private List<String> brokers = List.of();
    private @Nullable Link[] byIndex = new Link[0];
    private long progressNs = Long.MIN_VALUE;
    private long answeredSentNs = Long.MIN_VALUE;

    Links(PublishLoop home, int lane) {
        this.home = home;
        this.lane = lane;
    }

    /** How many brokers there are now. Indexes hold until the next call. */
    @SuppressWarnings("ReferenceEquality")
    int count() {
        if (brokers != home.brokers()) {
            brokers = home.brokers();
            byIndex = new Link[brokers.size()];
        }
        return byIndex.length;
    }

    Link want(int index, long nowNs) {
        Link link = byIndex[index];
        if (link == null) {
            link = to(brokers.get(index));
            byIndex[index] = link;
        }
        return link.want(nowNs);
    }

    Link to(String address) {
        return byAddress.computeIfAbsent(address, key -> new Link(home, this, new Endpoint(key, Service.BROKER, lane)));
    }

    /** The publishers that have no link that is up. */
    Waiters stranded() {
        return stranded;
    }

    /** When any link last brought an outcome. */
    long progressNs() {
        return progressNs;
    }

    /** When the newest batch that is known to have got an outcome was sent. */
    long answeredSentNs() {
        return answeredSentNs;
    }

    void onProgress(long sentNs, long nowNs) {
        progressNs = nowNs;
        answeredSentNs = Math.max(answeredSentNs, sentNs);
    }

    void onLinkChange() {
        stranded.wakeAll();
    }

    void close() {
        byAddress.values().forEach(Link::close);
    }
}
