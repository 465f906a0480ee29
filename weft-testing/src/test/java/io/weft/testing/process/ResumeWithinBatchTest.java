package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code weft publish --resume} after a run whose count ends within one of its batches, when the log no longer tells. */
@Isolated
@Execution(ExecutionMode.SAME_THREAD)
class ResumeWithinBatchTest {
    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static Weft client;

    private static Cli weft;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.temporary(folder, new Layout().nodes(1).faults(0).set("batch.max.bytes", "16KiB"));
        weft = Cli.at(cluster.servers());
        client = Weft.connect(cluster.servers());
    }

    @Test
    void theLineThatStoppedARunMayBeMended() throws Exception {
        String resume = "publish --name a --resume --topic a";
        weft.feed(lines(0, 100) + "B".repeat(20_000) + "\n" + lines(101, 200), resume)
                .expect(1);
        trimAll();

        assertThat(weft.feed("x" + lines(0, 200), resume).expect(1).err()).contains("are not what");
        weft.feed(lines(0, 200), resume).expect(0);

        assertThat(weft.run("read").expect(0).out()).isEqualTo(lines(100, 200));
    }

    @Test
    void aRunThatWasKilledWithinABatchIsCheckedByTheWholeBatch() throws Exception {
        leaveAsIfKilled("b", 200, 100);
        trimAll();
        String resume = "publish --name b --resume --topic b";

        weft.feed("x" + lines(0, 300), resume).expect(1);
        weft.feed(lines(0, 150), resume).expect(1);
        weft.feed(lines(0, 300), resume).expect(0);

        assertThat(weft.run("read").expect(0).out()).isEqualTo(lines(100, 300));
        trimAll();
        assertThat(weft.feed(lines(0, 300), resume).expect(0).err()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100})
    void linesAreNotSkippedForWhatAnotherProgramPublishedAfterTheNote(int others) throws Exception {
        String name = "c" + others;
        leaveAsIfKilled(name, 200, 100);
        publishOthers(name, others);
        String resume = "publish --name " + name + " --resume --topic " + name;

        weft.feed(lines(0, 300), resume).expect(1);
        trimAll();
        weft.feed(lines(0, 300), resume).expect(1);

        assertThat(weft.run("read").expect(0).out()).isEmpty();
    }

    @Test
    void norAfterARunWhoseOnlyLineWasRefused() throws Exception {
        String input = "B".repeat(20_000) + "\n";
        weft.feed(input, "publish --name d --resume --topic d").expect(1);
        publishOthers("d", 1);

        assertThat(weft.feed(input, "publish --name d --resume --topic d")
                        .expect(1)
                        .err())
                .contains("cannot resume");
    }

    private static void publishOthers(String name, int messages) {
        try (Publisher other = client.publisher().name(name).open()) {
            IntStream.range(0, messages).forEach(i -> other.publish(name, new byte[] {'x'}));
        }
    }

    /** Gives a name the note that the command stores before it sends a batch, and only the first of its lines. */
    private static void leaveAsIfKilled(String name, int noted, int ordered) throws IOException {
        weft.feed(lines(0, noted), "publish --name model-" + name + " --topic " + name)
                .expect(0);
        try (Publisher model = client.publisher().name("model-" + name).open();
                Publisher publisher = client.publisher().name(name).open()) {
            publisher.keepNote(model.note().orElseThrow());
            lines(0, ordered).lines().forEach(line -> publisher.publish(name, line.getBytes(StandardCharsets.UTF_8)));
        }
    }

    private static String lines(int from, int to) {
        return IntStream.range(from, to).mapToObj(i -> i + "\n").collect(Collectors.joining());
    }

    private static void trimAll() throws InterruptedException {
        long end = client.log().bounds().end();
        client.admin().trim(end).join();
        while (client.log().bounds().start() < end) {
            Thread.sleep(50);
        }
    }
}
