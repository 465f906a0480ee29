package io.weft.testing.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalCluster;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.front.Status;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A debugger stops the threads of one node's shards, and leaves all its others running. */
@Timeout(120)
class HungLoopTest {
    private static final int NODE = 4;

    @Test
    void aNodeWhoseShardsHangLosesThemAndComesBackWhenTheyRun(@TempDir Path folder) throws Exception {
        Layout layout = new Layout()
                .nodes(4)
                .faults(1)
                .port(0)
                .set("shard.gather.batches", "0")
                .jvmOption(NODE, "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0");
        try (LocalCluster cluster = LocalCluster.temporary(folder, layout);
                Weft weft = cluster.connect()) {
            await(weft, report -> report.shards().stream().anyMatch(shard -> shard.node() == NODE));
            VirtualMachine node =
                    attach(cluster.node(NODE).process().orElseThrow().pid());
            List<ThreadReference> hung = node.allThreads().stream()
                    .filter(thread -> thread.name().startsWith("shard-"))
                    .toList();
            assertThat(hung).isNotEmpty().allSatisfy(ThreadReference::suspend);

            await(weft, report -> report.shards().stream().noneMatch(shard -> shard.node() == NODE) && !isUp(report));
            for (long i = 0; i < 16; i++) {
                try (Publisher publisher = weft.publisher().open()) {
                    assertThat(publisher.publish("t", new byte[1]).join()).isEqualTo(i);
                }
            }
            node.dispose();
            await(weft, HungLoopTest::isUp);
        }
    }

    private static boolean isUp(Status.Report report) {
        return report.nodes().stream().anyMatch(node -> node.id() == NODE && node.up());
    }

    private static void await(Weft weft, Predicate<Status.Report> condition) throws InterruptedException {
        while (!weft.admin()
                .status()
                .thenApply(condition::test)
                .exceptionally(failed -> false)
                .join()) {
            Thread.sleep(100);
        }
    }

    private static VirtualMachine attach(long pid) throws Exception {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().equals("com.sun.jdi.ProcessAttach"))
                .findAny()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments.get("pid").setValue(Long.toString(pid));
        return connector.attach(arguments);
    }
}
