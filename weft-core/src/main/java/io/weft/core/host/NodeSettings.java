package io.weft.core.host;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The settings that say which node this is. */
public final class NodeSettings {
    public static final Setting<String> CLUSTER_ID =
            Setting.text("cluster.id", "", "The cluster's id, from `weft init`. Required");
    public static final Setting<Integer> NODE_ID =
            Setting.number("node.id", 1, 1, 65_535, "This node's number, unique in the cluster");
    public static final Setting<String> LISTEN =
            Setting.text("listen", "127.0.0.1:7400", "The host and port to listen on");
    public static final Setting<String> ADVERTISE =
            Setting.text("advertise", "", "The host and port that others connect to, if not `listen`");
    public static final Setting<Set<Role>> ROLES = new Setting<>(
            "roles",
            "broker,sequencer,root,archiver",
            "Any of broker, sequencer, root, archiver, relay and kafka",
            NodeSettings::roles);
    public static final Setting<List<String>> SEEDS = new Setting<>(
            "seeds",
            "",
            "Addresses of the cluster's first root voters, which are nodes 1, 2, 3...",
            NodeSettings::split);
    public static final int MOST_FAULTS = 4;
    public static final Setting<Integer> FAULTS = Setting.number(
            "faults",
            2,
            0,
            MOST_FAULTS,
            "f: how many nodes of a new cluster may fail at once. The same on every node. Later, use `weft admin faults`");
    public static final Setting<String> MACHINE =
            Setting.text("machine", "", "The machine's name, if not the advertised host. Copies avoid sharing one");
    public static final Setting<String> RACK = Setting.text("rack", "", "The rack's name. Copies spread over racks");
    public static final int MAX_LANES = 8;
    public static final Setting<Integer> LANES =
            Setting.number("lanes", lanesFor(1), 1, MAX_LANES, "Threads that take batches and write their copies");

    public static final List<Setting<?>> ALL =
            List.of(CLUSTER_ID, NODE_ID, LISTEN, ADVERTISE, ROLES, SEEDS, FAULTS, MACHINE, RACK, LANES);

    /** What a node does. */
    public enum Role {
        BROKER,
        SEQUENCER,
        ROOT,
        RELAY,
        KAFKA,
        /** No member's record has it. An archiver enlists by a command of its own. */
        ARCHIVER
    }

    private NodeSettings() {}

    /** The address under which others reach this node. */
    public static String address(Settings settings) {
        String advertised = settings.get(ADVERTISE);
        return advertised.isEmpty() ? settings.get(LISTEN) : advertised;
    }

    /** The lanes that suit each of so many nodes on this machine. More lanes make more syncs, each of fewer bytes, which costs most on a shared disk. */
    public static int lanesFor(int nodes) {
        int coresForALane = nodes == 1 ? 4 : 8;
        return Math.max(1, Math.min(2, Runtime.getRuntime().availableProcessors() / nodes / coresForALane));
    }

    public static List<String> split(String text) {
        return Arrays.stream(text.split("[,\\s]+")).filter(s -> !s.isEmpty()).toList();
    }

    private static Set<Role> roles(String text) {
        Set<Role> roles = EnumSet.noneOf(Role.class);
        for (String name : split(text.toUpperCase(Locale.ROOT))) {
            roles.add(Arrays.stream(Role.values())
                    .filter(role -> role.name().equals(name))
                    .findAny()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "expected broker, sequencer, root, archiver, relay or kafka")));
        }
        return roles;
    }
}
