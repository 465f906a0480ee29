package io.weft.core.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.catalog.CatalogMessages.Closed;
import io.weft.core.catalog.MirroredSegments.Row;
import io.weft.core.root.RootPart;
import io.weft.core.view.ClusterView;
import io.weft.protocol.memory.BoundedMap;
import io.weft.protocol.wire.Wire;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks on every voter, after every cut, that the standby equals the primary as that was when it took the cut. */
public final class CutWatch {
    private final Map<Long, Map<String, String>> taken = new BoundedMap<>(2048);
    private long compared;

    /** How many loads have been compared. */
    public long compared() {
        return compared;
    }

    /** Call it with the parts that a root shows for inspection. */
    public void watch(List<RootPart> parts) {
        Pair pair = parts.stream()
                .filter(Standby.class::isInstance)
                .map(part -> ((Standby) part).pair)
                .findAny()
                .orElseThrow();
        pair.onCut = ticket -> {
            if (pair.loaded().mark().ticket() != ticket) {
                taken.put(ticket, stateOf(pair));
            } else if (taken.containsKey(ticket)) {
                compared++;
                Map<String, String> expected = taken.get(ticket);
                Map<String, String> found = stateOf(pair);
                assertThat(found.keySet()).isEqualTo(expected.keySet());
                found.forEach((name, value) ->
                        assertThat(value).as("the standby's %s", name).isEqualTo(expected.get(name)));
            }
        };
    }

    private static Map<String, String> stateOf(Pair pair) {
        Map<String, String> state = new TreeMap<>();
        ClusterView view = pair.root.view();
        state.put(
                "bounds",
                List.of(view.start(), pair.root.end(), pair.root.nextEpoch(), pair.history())
                        .toString());
        pair.mirror.saveParts(new HashMap<>()).forEach(part -> state.put(part.name(), digest(part.bytes())));
        Pair.COPIED_FACTS.forEach(type -> Optional.ofNullable(view.facts().get(Wire.tag(type)))
                .ifPresent(fact -> state.put(type.getSimpleName(), digest(fact.value()))));
        state.put("epochs", digest(pair.epochs.cutFrom(pair.root.nextEpoch() - 1)));
        state.put("rules", digest(pair.segments.saveRules()));
        state.put("closed segments", describe(pair.segments.closedIds().mapToObj(pair.segments::closedRow)));
        state.put("unclosed segments", describe(pair.segments.unclosedRows()));
        return state;
    }

    private static String describe(Stream<Row> rows) {
        return rows.map(Row::segment)
                .sorted(Comparator.comparingLong(Closed::id))
                .toList()
                .toString();
    }

    private static String digest(byte[] bytes) {
        return bytes.length + " bytes with the hash " + Arrays.hashCode(bytes);
    }
}
