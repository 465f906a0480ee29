package io.weft.testing.root;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.weft.protocol.front.Status;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.cluster.SimLoad;
import io.weft.testing.sim.SimWorld;

/** A cluster under load, with one node chosen for a fault. Odd seeds have f = 1 and even ones f = 2. */
record Stage(SimCluster cluster, SimWorld world, SimLoad load, int victim) {
    enum Victim {
        LEADER_WITH_ALL_SHARDS,
        LEADER_WITH_A_SHARD,
        OWNER
    }

    /** The voters, not started yet. */
    static SimCluster shape(Victim victim, int seed) {
        int faults = 2 - seed % 2;
        SimCluster cluster = new SimCluster(seed, faults);
        if (victim != Victim.LEADER_WITH_ALL_SHARDS) {
            cluster.set("shards", String.valueOf(2 * faults + 1)).set("shard.gather.batches", "0");
        }
        return cluster;
    }

    static Stage run(SimCluster cluster, Victim victim, int batchesPerS) {
        int faults = cluster.faults();
        SimWorld world = cluster.start().world();
        SimLoad load = new SimLoad(cluster, 24, batchesPerS, ofSeconds(30));
        world.run(ofMillis(1000 + world.random().nextInt(100)));
        Status.Report report = cluster.status();
        load.takeLongestWait();
        int follower = (report.rootLeader() + world.random().nextInt(2 * faults)) % (2 * faults + 1) + 1;
        return new Stage(cluster, world, load, victim == Victim.OWNER ? follower : report.rootLeader());
    }
}
