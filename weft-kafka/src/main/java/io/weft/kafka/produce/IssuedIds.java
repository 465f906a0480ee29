package io.weft.kafka.produce;

import io.weft.client.Weft;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.HistoryGate;
import io.weft.protocol.publish.OpenPublisher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells, for one loop, the producer ids of a recovered or restored cluster from those of its other histories. An ancestor's have
 * serials below the history's first. Those of a history that the backup never knew may be above it, and are then almost surely
 * above all that their bucket has issued. To learn that, it has the bucket issue one more.
 */
public final class IssuedIds {
    /** Ids this far above a bucket's last known serial pass unasked. Two histories' first serials are seldom as close. */
    private static final long SLACK = 256;

    /** The oldest is dropped for a new one, and asked about again if it comes back. */
    private static final int MAX_FOREIGN = 1024;

    private final LongSupplier firstSerial;
    private final Function<String, CompletableFuture<Long>> openName;
    private final long[] issued = new long[Buckets.COUNT];
    private final BitSet asking = new BitSet();
    private final Set<Long> foreign = new LinkedHashSet<>();
    private long first;

    /**
     * @param firstSerial that of the history, or 0 if no recovery or restore began it
     * @param openName gives a temporary name a new identity, and completes on the loop
     */
    IssuedIds(LongSupplier firstSerial, Function<String, CompletableFuture<Long>> openName) {
        this.firstSerial = firstSerial;
        this.openName = openName;
    }

    /** The client must run on the loop. */
    public static IssuedIds of(Weft weft, HistoryGate history) {
        return new IssuedIds(
                history::firstSerial,
                name -> weft.publisher().name(name).term(1).openAsync().thenApply(publisher -> {
                    publisher.closeAsync();
                    return publisher.id();
                }));
    }

    /** Throws unless the id is of this history. While that is being found out, the error has the client try again. */
    void check(long id) {
        if (first != firstSerial.getAsLong()) {
            first = firstSerial.getAsLong();
            Arrays.fill(issued, 0);
            foreign.clear();
        }
        if (first == 0) {
            return;
        }
        long distance = ProducerIds.serialsAfter(first, id);
        if (distance < 0 || foreign.contains(id)) {
            throw Errors.PRODUCER_FENCED.exception(
                    "the cluster has been recovered or restored, and has another history than "
                            + "when this producer began: open a new producer");
        } else if (distance > issued[Buckets.ofPublisher(id)] + SLACK) {
            ask(id);
            throw Errors.REQUEST_TIMED_OUT.exception("the producer's id is being checked");
        }
    }

    private void ask(long id) {
        int bucket = Buckets.ofPublisher(id);
        long askedIn = first;
        if (asking.get(bucket)) {
            return;
        }
        asking.set(bucket);
        openName.apply(nameIn(bucket)).whenComplete((latest, thrown) -> {
            asking.clear(bucket);
            if (thrown == null && askedIn == first) {
                issued[bucket] = ProducerIds.serialsAfter(first, latest);
                if (ProducerIds.serialsAfter(first, id) > issued[bucket]
                        && foreign.add(id)
                        && foreign.size() > MAX_FOREIGN) {
                    foreign.remove(foreign.iterator().next());
                }
            }
        });
    }

    private static String nameIn(int bucket) {
        return IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> OpenPublisher.RESERVED + "serial/" + number)
                .filter(name -> Buckets.ofName(name) == bucket)
                .findFirst()
                .orElseThrow();
    }
}
