package io.weft.kafka;

import io.weft.kafka.common.Listeners;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Has librdkafka's producer end its open requests at former leaders before it learns of new ones. It counts requests for each
 * broker, so with {@code max.in.flight=1} it would send on at a new leader, and retry the open request after that.
 *
 * <p>It closes a broker's connection when the address changes, and takes its records back in order. So a connection's first metadata
 * after a move lists each former leader again, at another address and then at its own. The connections that follow are younger
 * than the move, and get plain answers. So does a request for no topic, whose answer names no leader, and an admin client's
 * description of topics.
 */
final class OpenRequests {
    private static final Pattern LIBRDKAFKA = Pattern.compile(".*rdkafka.*|confluent-kafka-.*");

    /** These keep a broker that is no longer listed, and their kcat exits if all its connections close at once. */
    private static final Pattern BEFORE_2_10 = Pattern.compile("(.*-)?v?(1\\.\\d+|2\\.\\d)\\.\\d.*");

    private final Listeners listeners;
    private long toldNs = System.nanoTime();
    private long askedNs;
    private boolean mayKeepOrder;
    private boolean isOld;
    private boolean produces;
    private boolean asksLikeProducer;

    OpenRequests(Listeners listeners) {
        this.listeners = listeners;
    }

    /** A close can repeat records, so a client is spared if it shows that it has several requests in flight, or needs no help. */
    void onRequest(AbstractRequest request, boolean overlaps) {
        if (request instanceof ApiVersionsRequest versions) {
            mayKeepOrder =
                    LIBRDKAFKA.matcher(versions.data().clientSoftwareName()).matches();
            isOld = BEFORE_2_10.matcher(versions.data().clientSoftwareVersion()).matches();
        } else if (request instanceof MetadataRequest metadata) {
            askedNs = System.nanoTime();
            boolean namesTopics =
                    !metadata.isAllTopics() && !metadata.data().topics().isEmpty();
            asksLikeProducer = metadata.allowAutoTopicCreation() || (asksLikeProducer && !namesTopics);
        } else if (request instanceof ProduceRequest produce) {
            produces = true;
            mayKeepOrder &= !overlaps && produce.acks() != 0;
        } else if (request instanceof InitProducerIdRequest) {
            mayKeepOrder = false;
        }
    }

    ApiMessage amend(ApiMessage response) {
        if (mayKeepOrder
                && (produces || asksLikeProducer)
                && response instanceof MetadataResponseData metadata
                && !metadata.topics().isEmpty()) {
            List<Node> all = listeners.all();
            for (Node former : listeners.formerLeadersSince(toldNs)) {
                boolean isListed = metadata.brokers().find(former.id()) != null;
                if (isOld ? former.id() != listeners.selfId() : isListed) {
                    all.stream()
                            .filter(other -> other.id() != former.id())
                            .findFirst()
                            .ifPresent(other -> moveAndBack(metadata, former, other));
                }
            }
            toldNs = askedNs;
        }
        return response;
    }

    /** Its own address comes first too, or an old client that did not know the id would give it to the other broker. */
    private static void moveAndBack(MetadataResponseData metadata, Node former, Node other) {
        for (Node at : List.of(former, other, former)) {
            metadata.brokers()
                    .add(new MetadataResponseBroker()
                            .setNodeId(former.id())
                            .setHost(at.host())
                            .setPort(at.port()));
        }
    }
}
