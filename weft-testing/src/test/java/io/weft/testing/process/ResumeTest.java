package io.weft.testing.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** {@code weft publish --resume} skips only what the name has published. The tests trim the log, so they take turns. */
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class ResumeTest {
    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static Weft client;

    private static Cli weft;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(3).faults(1));
        weft = Cli.at(cluster.node(1).address());
        client = Weft.connect(cluster.servers());
    }

    @Test
    void otherInputIsRefusedAndGrownInputResumesAlsoAfterATrim() throws Exception {
        String resume = "publish --name a --resume --topic a";
        weft.feed("1\n2\n", resume).expect(0);
        weft.feed("3", "publish --name a --topic a").expect(0);
        trimAll();

        assertThat(weft.feed("x\n2\n3\n4\n", resume).expect(1).err())
                .contains("lines 1 to 3 are not what the name has published")
                .hasLineCount(1);
        weft.feed("2\n1\n3\n4\n", resume).expect(1);
        weft.feed("1\n2\n33\n4\n", resume).expect(1);
        weft.feed("1\n2\n3\n4\n", "publish --name a --resume --topic elsewhere").expect(1);
        assertThat(weft.feed("1\n2\n3\n4\n", resume).expect(0).err()).isEmpty();

        assertThat(weft.run("read").expect(0).out()).isEqualTo("4\n");
    }

    @Test
    void aRunThatIsKilledLeavesAFingerprintOfJustWhatWasOrdered() throws Exception {
        String resume = "publish --name b --resume --topic b";
        String text = lines(0, 400_000, "-".repeat(100));
        Process killed = weft.start(resume, "--acks");
        CompletableFuture.runAsync(() -> {
            try {
                killed.getOutputStream().write(text.getBytes(UTF_8));
            } catch (IOException e) {
                assertThat(e).hasMessageMatching(".*(pipe|closed).*");
            }
        });
        long first = Long.parseLong(killed.inputReader().readLine());
        killed.destroyForcibly().waitFor();
        long count;
        try (Publisher fence = client.publisher().name("b").open()) {
            count = fence.orderedBefore();
        }
        trimAll();

        weft.feed(text.replace("\n" + (count - 1) + "-", "\nx-"), resume).expect(1);
        assertThat(weft.feed(text, resume).expect(0).err()).isEmpty();

        assertThat(client.log().bounds().end()).isEqualTo(first + 400_000);
    }

    @Test
    void aFileWithCrLfAndNoneAtItsEndResumesWhenItHasGrown() throws Exception {
        String resume = "publish --name d --resume --topic d";
        weft.feed("größe\r\n世界", resume).expect(0);
        weft.feed("größe\r\n世界\r\n3", resume).expect(0);
        assertThat(weft.run("read --topic d").expect(0).out()).isEqualTo("größe\r\n世界\n3\n");
    }

    /** A program that keeps no note leaves a name just as release 0.1 did. */
    @Test
    void linesWithNoFingerprintAreCheckedAgainstWhatTheLogStillHolds() throws Exception {
        String resume = "publish --name c --resume --topic c --key-separator =";
        publishWithoutNote("c", 0, 1000);
        client.deletePublisherName("c");
        long first = publishWithoutNote("c", 5000, 7000);
        weft.feed(lines(0, 3000, ""), "publish --topic c").expect(0);
        publishWithoutNote("c", 7000, 8000);
        String text = lines(5000, 8000, "=v");

        weft.feed(text.replace("5000=", "4999="), resume).expect(1);
        assertThat(weft.feed(text, resume).expect(0).err()).isEmpty();
        trim(first + 500);
        weft.feed(text.replace("5500=v", "5500=w"), resume).expect(1);
        long end = client.log().bounds().end();
        assertThat(weft.feed(text.replace("5000=", "4999=") + "more\n", resume)
                        .expect(1)
                        .err())
                .contains("500 of the 3000", "--trust-input");
        assertThat(client.log().bounds().end()).isEqualTo(end);
        weft.feed(text.replace("5500=v", "5500=w"), resume + " --trust-input").expect(1);
        weft.feed(text + "more\n", resume + " --trust-input").expect(0);
        trimAll();
        weft.feed(text + "other\n", resume).expect(1);
        assertThat(weft.feed(text + "more\n", resume).expect(0).err()).isEmpty();
    }

    @Test
    void linesThatRepeatAreNotTakenForWhatTheNamePublishedOnAnotherTopic() throws Exception {
        String resume = "publish --name e --resume --topic e";
        weft.feed("tick\n", resume).expect(0);
        try (Publisher other = client.publisher().name("e").open()) {
            other.publish("elsewhere", "tick".getBytes(UTF_8));
        }

        assertThat(weft.feed("tick\ntick\n", resume).expect(1).err()).contains("other topics");
    }

    private static long publishWithoutNote(String name, int from, int to) {
        try (Publisher publisher = client.publisher().name(name).open()) {
            return IntStream.range(from, to)
                    .mapToObj(i -> publisher.publish(name, ("" + i).getBytes(UTF_8), new byte[] {'v'}))
                    .toList()
                    .get(0)
                    .join();
        }
    }

    private static String lines(int from, int to, String suffix) {
        return IntStream.range(from, to).mapToObj(i -> i + suffix + "\n").collect(Collectors.joining());
    }

    private static void trimAll() throws InterruptedException {
        trim(client.log().bounds().end());
    }

    private static void trim(long position) throws InterruptedException {
        client.admin().trim(position).join();
        while (client.log().bounds().start() < position) {
            Thread.sleep(50);
        }
    }
}
