package io.weft.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 5_000, 20_000, 1_000_000})
    void itHasEachKeysHighestEndOrAFloorAboveThatWithinItsBound(int mostBytes) {
        SplittableRandom random = new SplittableRandom(mostBytes);
        List<KeyHash> keys = Stream.generate(() -> new KeyHash(random.nextLong(), random.nextLong()))
                .limit(2_000)
                .toList();
        KeyTable table = new KeyTable(mostBytes);
        Map<KeyHash, Long> model = new HashMap<>();

        for (long step = 1; step < 20_000; step++) {
            KeyHash key = keys.get(random.nextInt(keys.size()));
            long known = model.getOrDefault(key, 0L);
            assertThat(table.end(key) == KeyTable.ABSENT ? Math.min(known, table.floor(key)) : table.end(key))
                    .isEqualTo(known);
            long end = random.nextBoolean() ? step : 1 + random.nextLong(step);
            table.put(key, end);
            model.merge(key, end, Math::max);
        }
        assertThat(table.bytes()).isLessThanOrEqualTo(Math.max(mostBytes, new KeyTable(0).bytes()));
        assertThat(model.keySet().stream()
                        .filter(key -> table.end(key) != KeyTable.ABSENT)
                        .count())
                .isGreaterThanOrEqualTo(Math.min(model.size(), mostBytes / 32));
    }
}
