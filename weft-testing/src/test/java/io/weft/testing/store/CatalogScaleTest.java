package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.catalog.CatalogMessages.AskCopies;
import io.weft.core.catalog.CatalogMessages.Inventoried;
import io.weft.core.catalog.CatalogMessages.RegisterSegment;
import io.weft.core.catalog.CatalogMessages.RetireSegments;
import io.weft.core.catalog.CatalogMessages.Turn;
import io.weft.core.host.Setting;
import io.weft.core.host.Settings;
import io.weft.core.segment.SegmentInfo.Kind;
import io.weft.core.segment.SegmentInfo.Replica;
import io.weft.protocol.segment.Locate;
import io.weft.protocol.segment.RecordRef;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The catalog of 48 brokers, through its commands. It prints how long each step takes. {@code -Dweft.segments=18500000} is
 * a week of 4.1 GB a second in segments of 128 MiB.
 */
class CatalogScaleTest {
    private static final int SEGMENTS = Integer.getInteger("weft.segments", 96_000);
    private static final int BROKERS = 48;

    private final LoneCatalog root = new LoneCatalog(2, new Settings(Map.of()));
    private final List<Replica> brokers =
            IntStream.rangeClosed(1, BROKERS).mapToObj(root::join).toList();

    @Test
    void aLargeCatalogIsSavedLoadedAskedAndTrimmed() {
        brokers.forEach(broker -> root.ask(new Inventoried(new Turn(broker, 1), Setting.UNLIMITED)));
        long[] ids = timed(
                "closing " + SEGMENTS + " segments",
                () -> IntStream.range(0, SEGMENTS).mapToLong(this::close).toArray());

        timed("the first snapshot", root.catalog()::blocks);
        close(SEGMENTS);
        timed("the next snapshot", root.catalog()::blocks);
        int bytes = timed("copying and loading it", () -> root.reload().readableBytes());
        System.out.println("a snapshot has " + bytes + " bytes");
        assertThat(bytes).isLessThan(26 * SEGMENTS);

        int middle = SEGMENTS / 2;
        assertThat(root.ask(new Locate(ids[middle], true)).addresses())
                .containsExactlyInAnyOrderElementsOf(replicas(middle).stream()
                        .map(replica ->
                                root.view().members().get(replica.node()).address())
                        .toList());
        assertThat(timed("a page of an inventory", () -> root.ask(new AskCopies(brokers.get(0), ids[middle])))
                        .copies())
                .isNotEmpty()
                .allMatch(copy -> copy.id() > ids[middle]);

        long lacking = timed("losing a broker", () -> {
            root.declareDead(2);
            return root.catalog().underReplicatedSegments();
        });
        assertThat(lacking)
                .isEqualTo(IntStream.rangeClosed(0, SEGMENTS)
                        .filter(number -> replicas(number).contains(brokers.get(1)))
                        .count());

        assertThat(timed("a step of a trim", () -> root.trim(middle))).isEqualTo(2048);
    }

    private long close(int number) {
        List<Replica> replicas = replicas(number);
        long id = root.ask(new RegisterSegment(replicas.get(0), number, Kind.BATCHES, 0, replicas))
                .id();
        root.order(new RecordRef(id, 0, 128 << 20));
        root.ask(new RetireSegments(new long[] {id}));
        root.confirm(root.view().version());
        return id;
    }

    private List<Replica> replicas(int number) {
        return List.of(
                brokers.get(number % BROKERS),
                brokers.get((number + 1) % BROKERS),
                brokers.get((number + 2) % BROKERS));
    }

    private static <T> T timed(String step, Supplier<T> work) {
        long startNs = System.nanoTime();
        T result = work.get();
        System.out.printf("%s: %.1f ms%n", step, (System.nanoTime() - startNs) / 1e6);
        return result;
    }
}
