package io.weft.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.testing.sim.SimDisk.Operation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShortReadsTest {
    private final LoneStore lone = new LoneStore(1, "256KiB");
    private int reads;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheSecondInAPieceReadsAllOfItAndDoesNotDependOnThat(boolean wholeReadFails) {
        lone.start();
        lone.append(40, 100_000, 1);
        lone.seal(1);
        lone.restart();
        List<Integer> readsSoFar = new ArrayList<>();

        lone.run(() -> {
            try (Disk.Reader copy = lone.store.read(1)) {
                copy.read(2_200_000, Unpooled.buffer(), 100_000);
                lone.disk.failWhere((operation, path) -> operation == Operation.READ && ++reads == 2 && wholeReadFails);
                for (int offset = 2_210_000; offset < 2_250_000; offset += 10_000) {
                    ByteBuf got = Unpooled.buffer();
                    copy.read(offset, got, 1000);
                    assertThat(got).isEqualTo(LoneStore.bytesOf(1, offset, 1000));
                    readsSoFar.add(reads);
                }
            }
        });

        assertThat(readsSoFar).containsExactly(1, 3, 4, 5);
    }
}
