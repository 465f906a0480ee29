package io.weft.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompressionTest {
    @Test
    void aContextThatHasFailedWorksTheNextTime() {
        byte[] noise = new byte[200_000];
        new Random(1).nextBytes(noise);
        byte[] plain = Arrays.copyOf(Arrays.copyOf(noise, 1000), noise.length);
        for (int round = 0; round < 40; round++) {
            byte[] packed = new byte[noise.length];
            assertThat(Compression.ZSTD.compress(noise, packed)).isEqualTo(-1);
            int length = Compression.ZSTD.compress(plain, packed);
            byte[] expanded = new byte[plain.length];
            assertThat(Compression.ZSTD.expand(Arrays.copyOf(packed, length - 1), expanded))
                    .isFalse();
            assertThat(Compression.ZSTD.expand(Arrays.copyOf(packed, length), expanded))
                    .isTrue();
            assertThat(Arrays.mismatch(expanded, plain)).isEqualTo(-1);
        }
    }
}
