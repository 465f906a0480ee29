package io.weft.testing.process;

import io.weft.cli.local.Layout;
import io.weft.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Stages faults on a {@link Drill} whose links can be cut, and undoes them. */
final class Saboteur implements AutoCloseable {
    enum Fault {
        KILL,
        PAUSE,
        /** The node comes back with an empty folder. */
        WIPE,
        /** The node comes back with its folder as it was at {@link #backUp}. */
        OLD_COPY,
        /** Nothing passes between the victims and the other nodes. Clients reach both sides. */
        PARTITION,
        /** The victims hear the other nodes, and are not heard. */
        MUTE,
        /** The victims are heard by the other nodes, and do not hear them. */
        DEAF,
        /** Nothing passes between the victims and the clients. */
        HIDE;

        boolean endsProcess() {
            return this == KILL || this == WIPE || this == OLD_COPY;
        }
    }

    private final Links links;
    private final Drill drill;
    private final List<LocalNode> ended = new ArrayList<>();
    private final List<LocalNode> paused = new ArrayList<>();

    /** Starts the cluster on twice as many ports as it has nodes. */
    Saboteur(Path parent, Layout layout, int nodes, int port) throws IOException {
        links = new Links(layout, nodes, port, parent);
        drill = new Drill(parent, layout);
    }

    Drill drill() {
        return drill;
    }

    /** Copies a node's folder as a snapshot of its disk would: with the process frozen meanwhile. */
    void backUp(LocalNode node) throws IOException {
        Path copy = Files.createTempDirectory(drill.cluster().folder(), "copy-");
        node.pause();
        try {
            run("cp", "-a", node.dataDir() + "/.", copy.toString());
        } finally {
            node.resume();
        }
        run("rm", "-rf", backup(node).toString());
        Files.move(copy, backup(node));
    }

    void stage(Fault fault, List<LocalNode> victims) throws IOException {
        if (fault.endsProcess()) {
            victims.forEach(victim -> victim.process().ifPresent(ProcessHandle::destroyForcibly));
            ended.addAll(victims);
        }
        for (LocalNode victim : victims) {
            switch (fault) {
                case KILL -> victim.kill();
                case WIPE -> victim.wipe();
                case OLD_COPY -> restore(victim);
                case PAUSE -> pause(victim);
                case PARTITION -> others(victims).forEach(other -> cutBothWays(victim.id(), other));
                case MUTE -> others(victims).forEach(other -> links.cut(victim.id(), other));
                case DEAF -> others(victims).forEach(other -> links.cut(other, victim.id()));
                case HIDE -> cutBothWays(victim.id(), Links.CLIENTS);
            }
        }
    }

    /** Undoes every fault, and waits until the cluster is whole. A node that stopped by itself is an error. */
    void heal() throws IOException {
        links.heal();
        for (LocalNode node : paused) {
            node.resume();
        }
        for (LocalNode node : ended) {
            node.start();
        }
        paused.clear();
        ended.clear();
        for (LocalNode node : drill.cluster().nodes()) {
            if (!node.isRunning()) {
                throw new IOException("node " + node.id() + " stopped by itself: " + node.lastWords());
            }
        }
        drill.awaitWhole();
    }

    @Override
    public void close() throws IOException {
        try (links) {
            drill.close();
        }
    }

    private void pause(LocalNode node) throws IOException {
        node.pause();
        paused.add(node);
    }

    private void restore(LocalNode node) throws IOException {
        node.wipe();
        run("cp", "-a", backup(node).toString(), node.dataDir().toString());
    }

    private Path backup(LocalNode node) {
        return drill.cluster().folder().resolve("backup-" + node.id());
    }

    private Stream<Integer> others(List<LocalNode> victims) {
        return drill.cluster().nodes().stream()
                .filter(node -> !victims.contains(node))
                .map(LocalNode::id);
    }

    private void cutBothWays(int one, int other) {
        links.cut(one, other);
        links.cut(other, one);
    }

    private static void run(String... command) throws IOException {
        Cli.finish(new ProcessBuilder(command).start()).expect(0);
    }
}
