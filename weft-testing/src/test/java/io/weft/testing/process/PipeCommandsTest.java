package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** {@code weft publish} and {@code weft read} against three real nodes. */
@Isolated
class PipeCommandsTest {
    private static final int LIMIT = 1 << 20;

    @AutoClose
    private static LocalCluster cluster;

    private static Cli weft;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
        weft = Cli.at(cluster.node(1).address());
    }

    @Test
    void twoFilesPublishedAtOnceComeBackUnchanged() throws Exception {
        byte[] first = awkwardText(1);
        byte[] second = awkwardText(2);
        FutureTask<Cli.Ran> other =
                new FutureTask<>(() -> weft.feed(second, "publish --topic second --compression lz4"));
        new Thread(other).start();
        Cli.Ran ran = weft.feed(first, "publish --topic first").expect(0);
        assertThat(ran.out() + ran.err()).isEmpty();
        other.get().expect(0);

        assertThat(Arrays.mismatch(weft.run("read --topic first").expect(0).bytes(), first))
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(weft.run("read --topic second").expect(0).bytes(), second))
                .isEqualTo(-1);
    }

    @Test
    void aConflictPrintsTheKeysLastPositionAndFailsTheCommand() throws IOException {
        weft.run("topics create loads --set conditional=true").expect(0);
        String publish = "publish --topic loads --key-separator : --acks --if-unchanged-since ";
        Cli.Ran ran = weft.feed("a:1\na:2\nkeyless\n", publish + 0).expect(1);
        long position = Long.parseLong(ran.lines().get(0));

        assertThat(ran.lines()).containsExactly("" + position, "conflict " + position, "lost");
        assertThat(ran.err()).contains("Line 2: conflict").hasLineCount(1);
        weft.feed("a:3\n", publish + (position + 1)).expect(0);
        assertThat(weft.feed("a:4\n", "publish --topic loads --key-separator :")
                        .expect(1)
                        .err())
                .contains("is conditional");
        assertThat(weft.run("read --topic loads --key a").expect(0).lines()).containsExactly("1", "3");
        weft.run("publish --topic loads --if-unchanged-since 0").expect(2);
    }

    @Test
    void anOversizedLineIsLostAndTheOthersGoOn() throws IOException {
        Cli.Ran ran = weft.feed("a\n" + "x".repeat(LIMIT + 1) + "\nb", "publish --topic large --acks")
                .expect(1);
        long position = Long.parseLong(ran.lines().get(0));
        assertThat(ran.lines()).containsExactly("" + position, "lost", "" + (position + 1));
        assertThat(ran.err()).contains("Line 2", "too large").hasLineCount(1);
        assertThat(weft.run("read --count 2 --from " + position).expect(0).out())
                .isEqualTo("a\nb\n");
    }

    @Test
    void aNamedPublisherStopsAtAnOversizedLineSoThatResumingRepeatsNothing() throws IOException {
        String publish = "publish --topic resumed --name resumed --resume --acks";
        String text = "a\n" + "x".repeat(LIMIT + 1) + "\nb\n";
        assertThat(weft.feed(text, publish).expect(1).lines()).hasSize(3).endsWith("lost", "lost");
        assertThat(weft.feed("a\nx\nb\n", publish).expect(0).lines()).hasSize(2);
        assertThat(weft.feed("a\nx\nb\n", publish).expect(0).lines()).isEmpty();
        assertThat(weft.feed("other\n", publish).expect(1).err()).contains("Nothing was published", "only 1");
        assertThat(weft.run("read --topic resumed").expect(0).out()).isEqualTo("a\nx\nb\n");
    }

    @Test
    void linesAreSentAndFollowedAsTheyArriveUntilTheNameIsTakenOver() throws IOException {
        Process reader = weft.start("read --follow --topic live --count 2");
        Process publisher = weft.start("publish --topic live --name live --acks");
        BufferedReader acks = publisher.inputReader();
        publisher.outputWriter().append("one\n").flush();
        assertThat(acks.readLine()).containsOnlyDigits();
        assertThat(reader.inputReader().readLine()).isEqualTo("one");

        weft.feed("two\n", "publish --topic live --name live").expect(0);
        publisher.outputWriter().append("fenced\n").flush();
        assertThat(acks.readLine()).isIn("lost", "unknown");
        assertThat(Cli.finish(publisher).expect(1).err()).contains("Line 2");
        assertThat(reader.inputReader().readLine()).isEqualTo("two");
        Cli.finish(reader).expect(0);
        assertThat(weft.run("read --topic live").expect(0).out()).isEqualTo("one\ntwo\n");
    }

    @Test
    void followingFromALaterTimePrintsNothingFromBeforeIt() throws IOException {
        Instant time = Instant.now().plusSeconds(10);
        Process reader = weft.start("read --follow --topic later --count 1 --from " + time);
        List<String> earlier = new ArrayList<>();
        for (int i = 0; reader.isAlive(); i++) {
            weft.feed(i + "\n", "publish --topic later").expect(0);
            if (Instant.now().plusMillis(10).isBefore(time)) {
                earlier.add(Integer.toString(i));
            }
        }

        assertThat(Cli.finish(reader).expect(0).out().strip())
                .containsOnlyDigits()
                .matches(line -> !earlier.contains(line));
    }

    @Test
    void jsonShowsKeysPositionsAndBytesThatAreNotText() throws IOException {
        byte[] input = {'k', ':', ':', '"', 'v', ':', ':', '\n', (byte) 0xff, '\n'};
        List<String> acks = weft.feed(input, "publish --topic keyed --key-separator :: --acks")
                .expect(0)
                .lines();
        List<String> lines =
                weft.run("read --topic keyed --format json").expect(0).lines();
        JsonNode keyed = new ObjectMapper().readTree(lines.get(0));
        assertThat(keyed.fieldNames())
                .toIterable()
                .containsExactly("position", "topic", "key", "value", "headers", "timestamp", "publisher");
        assertThat(keyed.get("position").asText()).isEqualTo(acks.get(0));
        assertThat(keyed.get("key").asText()).isEqualTo("k");
        assertThat(keyed.get("value").asText()).isEqualTo("\"v::");
        JsonNode binary = new ObjectMapper().readTree(lines.get(1));
        assertThat(binary.get("key").isNull()).isTrue();
        assertThat(binary.get("value_base64").binaryValue()).containsExactly(0xff);
    }

    @Test
    void aGroupGoesOnFromWhatWasPrinted() throws IOException {
        List<String> numbers = LongStream.range(0, 10).mapToObj(Long::toString).toList();
        weft.feed(String.join("\n", numbers), "publish --topic grouped").expect(0);
        String read = "read --topic grouped --group billing";
        assertThat(weft.run(read, "--count 3").expect(0).lines()).isEqualTo(numbers.subList(0, 3));
        assertThat(weft.run(read).expect(0).lines()).isEqualTo(numbers.subList(3, 10));
        Cli.Ran again = weft.run(read, "--from start").expect(0);
        assertThat(again.lines()).isEmpty();
        assertThat(again.err()).contains("--from is ignored");
    }

    @Test
    void mistakesGetOneClearLine() throws IOException {
        assertThat(weft.run("read --from 999999999").expect(1).err())
                .contains("past the end")
                .hasLineCount(1);
        assertThat(weft.run("read --from yesterday").expect(2).err())
                .contains("--from")
                .hasLineCount(1);
        assertThat(weft.run("publish --resume").expect(2).err())
                .contains("--name")
                .hasLineCount(1);
        assertThat(weft.run("status --server nowhere").expect(2).err())
                .contains("HOST:PORT")
                .hasLineCount(1);
        assertThat(weft.run("raed").expect(2).err()).contains("weft --help");
        assertThat(weft.run("read --folow").expect(2).err()).contains("--follow");
    }

    /** Empty lines, CRLF, non-ASCII, any bytes at all, and lines up to the limit. */
    private static byte[] awkwardText(long seed) {
        Random random = new Random(seed);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        text.writeBytes(("\n\r\n" + "y".repeat(LIMIT) + "\n").getBytes(UTF_8));
        for (int i = 0; i < 3000; i++) {
            byte[] noise = new byte[random.nextInt(1 << random.nextInt(15))];
            random.nextBytes(noise);
            text.writeBytes(noise);
            text.writeBytes("grüße 世界 🧵\r\n\n".getBytes(UTF_8));
        }
        return text.toByteArray();
    }
}
