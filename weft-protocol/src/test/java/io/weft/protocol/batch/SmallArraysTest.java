package io.weft.protocol.batch;

import static io.weft.protocol.batch.SmallArrays.IN_A_BUNDLE;
import static io.weft.protocol.batch.SmallArrays.MOST_BUNDLES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SmallArraysTest {
    private final SmallArrays arrays = new SmallArrays(8);

    @Test
    void whatOneThreadGivesBackAnotherTakesUpToTheBound() {
        int kept = MOST_BUNDLES * IN_A_BUNDLE;
        Set<byte[]> given = new HashSet<>(take(2 * kept));
        CompletableFuture.runAsync(() -> given.forEach(arrays::giveBack)).join();

        Set<byte[]> taken = new HashSet<>(take(2 * kept));

        assertThat(taken.size()).isEqualTo(2 * kept);
        assertThat(taken.stream().filter(given::contains).count()).isEqualTo(kept);
    }

    @Test
    void noArrayHasTwoUsers() {
        Random random = new Random(1);
        List<byte[]> used = new ArrayList<>();
        for (int round = 0; round < 300; round++) {
            used.addAll(take(random.nextInt(3 * IN_A_BUNDLE)));
            assertThat(new HashSet<>(used).size()).isEqualTo(used.size());
            List<byte[]> done = used.subList(0, random.nextInt(used.size() + 1));
            CompletableFuture.runAsync(
                            () -> done.forEach(arrays::giveBack),
                            random.nextBoolean() ? Runnable::run : task -> new Thread(task).start())
                    .join();
            done.clear();
        }
    }

    private List<byte[]> take(int count) {
        return Stream.generate(arrays::take).limit(count).toList();
    }
}
