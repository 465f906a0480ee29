package io.weft.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.protocol.front.Survival;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What status says that a cluster survives, beside what it does survive. Its voters have a machine each. */
class SurvivalTest {
    @ParameterizedTest
    @CsvSource({"abc,1", "aabc,1", "aab,0", "aabb,0", "aaa,0", "ab,0"})
    void itCountsTheBrokersMachines(String machines, int survives) {
        FilledCluster filled = onMachines(machines);
        assertThat(survival(filled).failures()).isEqualTo(survives);

        for (int broker = 0; broker < machines.length(); broker++) {
            if (machines.charAt(broker) == 'a') {
                filled.cluster.machine(4 + broker).kill();
            }
        }
        filled.run(2);

        assertThat(filled.cluster.status().ready()).isEqualTo(survives == 1);
    }

    @ParameterizedTest
    @CsvSource({"aaba,1,1", "aaba,2,0", "aabb,2,1", "aabc,2,1"})
    void itCountsTheRacksThatTheSettingAsksFor(String racks, String least, int survives) {
        FilledCluster filled = inRacks(racks, least);
        assertThat(survival(filled).failures()).isEqualTo(survives);
        assertThat(survival(filled).warning().contains("racks.min")).isEqualTo(survives == 0);

        filled.cluster.machine(6).kill();

        assertThat(filled.takesAPublish()).isEqualTo(survives == 1);
    }

    @Test
    void aFullBrokerDoesNotCountForItsRack() {
        FilledCluster filled = inRacks("aaaabb", "2").publish(60).settle();
        filled.disk(9).takeAllFreeSpace(true);
        filled.publish(200).run(12);

        assertThat(survival(filled).failures()).isZero();
    }

    @Test
    void theRefusedDrainOfARacksLastBrokerAdvisesToAddOne() {
        FilledCluster filled = inRacks("aaba", "2");

        assertThatThrownBy(() -> filled.cluster.await(filled.weft.admin().drain(6)))
                .hasMessageContaining("racks.min asks for. Add one first");
    }

    @Test
    void aDrainedBrokerDoesNotCount() {
        FilledCluster filled = onMachines("abc");
        filled.cluster.await(filled.weft.admin().drain(6));

        assertThat(survival(filled).failures()).isZero();
        assertThat(survival(filled).warning()).contains("3 brokers").doesNotContain("voters", "sequencers");
    }

    @Test
    void aBrokerThatIsDownDoesNotCountThoughItsCopiesHaveBeenMadeAgain() {
        FilledCluster filled = onMachines("abc").publish(60);
        filled.cluster.stop(6);
        filled.run(10);

        assertThat(filled.cluster.status().underReplicatedSegments()).isZero();
        assertThat(survival(filled).failures()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"abc,0", "abcd,1"})
    void aBrokerWhoseDiskHasFailedDoesNotCount(String machines, int survives) {
        FilledCluster filled = onMachines(machines).publish(60).settle();
        filled.disk(4).failWhere((operation, path) -> true);
        filled.settle().settle();

        assertThat(survival(filled).failures()).isEqualTo(survives);
    }

    @ParameterizedTest
    @CsvSource({"abc,0", "abcd,1"})
    void aFullBrokerDoesNotCount(String machines, int survives) {
        FilledCluster filled = onMachines(machines).publish(60).settle();
        filled.disk(4).setCapacity(filled.disk(4).usedBytes());
        filled.publish(60).run(12);

        assertThat(survival(filled).failures()).isEqualTo(survives);
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,1"})
    void itCountsTheSequencers(int sequencers, int survives) {
        SimCluster cluster = FilledCluster.withBrokers(3);
        List.of(1, 2, 3).forEach(node -> cluster.set(node, "roles", node <= sequencers ? "root,sequencer" : "root"));
        FilledCluster filled = new FilledCluster(cluster).settle();
        assertThat(survival(filled).failures()).isEqualTo(survives);

        cluster.machine(1).kill();
        filled.run(3);

        assertThat(cluster.status().ready()).isEqualTo(survives == 1);
    }

    @Test
    void anAbsentVoterDoesNotCount() {
        FilledCluster filled = onMachines("abc");
        filled.cluster.stop(3);

        assertThat(survival(filled)).isEqualTo(new Survival(1, 0, 1, 1, 1));
    }

    private static Survival survival(FilledCluster filled) {
        return Survival.of(filled.cluster.status(), filled.unfitBrokers());
    }

    private static FilledCluster inRacks(String racks, String least) {
        SimCluster cluster = FilledCluster.withBrokers(0).set("racks.min", least);
        racks.chars().forEach(name -> cluster.set(cluster.addNode("broker"), "rack", Character.toString(name)));
        return new FilledCluster(cluster).settle();
    }

    private static FilledCluster onMachines(String machines) {
        SimCluster cluster = FilledCluster.withBrokers(0);
        machines.chars().forEach(name -> cluster.set(cluster.addNode("broker"), "machine", Character.toString(name)));
        return new FilledCluster(cluster).settle();
    }
}
