package io.weft.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MessagePrinterTest {
    @Test
    void aByteThatIsNotUtf8IsFoundAnywhereInTheLengthGiven() {
        for (int length = 0; length <= 20; length++) {
            for (int at = 0; at < 24; at++) {
                byte[] bytes = "a".repeat(24).getBytes(UTF_8);
                bytes[at] = (byte) 0x80;

                assertThat(MessagePrinter.isUtf8(bytes, length)).isEqualTo(at >= length);
            }
        }
    }

    @Test
    void otherScriptsAreText() {
        byte[] bytes = "ein Gruß, 挨拶".getBytes(UTF_8);

        assertThat(MessagePrinter.isUtf8(bytes, bytes.length)).isTrue();
    }
}
