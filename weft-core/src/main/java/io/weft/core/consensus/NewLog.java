package io.weft.core.consensus;

import io.weft.core.consensus.Messages.Standing;
import io.weft.core.host.Disk;
import io.weft.core.host.NodeSettings;
import io.weft.core.host.Settings;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's word, to first voters that run with empty folders, that their log is new. It is not stored, so no start of
 * a node can repeat it. A voter takes it only after all first voters have shown that they have no log.
 */
public final class NewLog {
    static final Failure EXISTS =
            new Failure(Failure.Code.INVALID, "this cluster has formed already, so it gets no new log");

    private final Loop loop;
    private final List<String> seeds;
    private final long deadlineNs;
    private final Runnable onDeclared;
    private final Consumer<Failure> onFailure;
    private final List<String> left;
    private final List<Failure> refusals = new ArrayList<>();
    private int open;

    @Tag(0xBF26DD4A)
    record Declare() implements Request<Done> {}

    private NewLog(Loop loop, List<String> seeds, long patienceNs, Runnable onDeclared, Consumer<Failure> onFailure) {
        this.loop = loop;
        this.seeds = seeds;
        this.deadlineNs = loop.nowNs() + patienceNs;
        this.onDeclared = onDeclared;
        this.onFailure = onFailure;
        this.left = new ArrayList<>(seeds);
    }

    /** Tells the voters until a majority has taken it. The others then copy their log. */
    public static void declare(
            Loop loop, List<String> seeds, long patienceNs, Runnable onDeclared, Consumer<Failure> onFailure) {
        new NewLog(loop, seeds, patienceNs, onDeclared, onFailure).tell();
    }

    /** Says why a new cluster with these settings could not survive its {@code faults}, or is empty. */
    public static String shortage(Settings settings) {
        long voters = settings.get(NodeSettings.SEEDS).stream().distinct().count();
        return shortage((int) voters, settings.get(NodeSettings.FAULTS));
    }

    static String shortage(int voters, int faults) {
        return voters > 2 * faults
                ? ""
                : "faults=" + faults + " takes " + (2 * faults + 1) + " root voters, but seeds names " + voters
                        + ". List the first " + (2 * faults + 1) + " nodes in seeds, or set faults=" + (voters - 1) / 2;
    }

    /** Why a voter may not take a new log, given its own standing and those that it has just heard, or null. */
    static @Nullable Failure refusal(int voters, int faults, Standing own, Map<Integer, Standing> heard) {
        if (Stream.concat(heard.values().stream(), Stream.of(own))
                .anyMatch(standing -> standing.log() != null && standing.log().isFormed())) {
            return EXISTS;
        }
        String shortage = shortage(voters, faults);
        if (!shortage.isEmpty()) {
            return new Failure(Failure.Code.INVALID, shortage);
        }
        List<Integer> missing = IntStream.rangeClosed(1, voters)
                .filter(node -> !heard.containsKey(node))
                .boxed()
                .toList();
        return missing.isEmpty()
                ? null
                : new Failure(Failure.Code.UNAVAILABLE, "root voters " + missing + " have not answered. Start them");
    }

    private void tell() {
        refusals.clear();
        open = left.size();
        for (String address : List.copyOf(left)) {
            OneCall.send(
                    loop,
                    new Endpoint(address, Service.RAFT),
                    new Declare(),
                    Times.LONG_CALL_NS,
                    done -> {
                        left.remove(address);
                        settle();
                    },
                    failure -> {
                        refusals.add(failure);
                        settle();
                    });
        }
    }

    private void settle() {
        if (--open > 0) {
            return;
        }
        if (left.size() <= seeds.size() / 2) {
            onDeclared.run();
            return;
        }
        refusals.sort(Comparator.comparing(Failure::isPassing));
        if (refusals.get(0).isPassing() && loop.nowNs() - deadlineNs < 0) {
            loop.schedule(Times.RETRY_NS, this::tell);
        } else {
            onFailure.accept(refusals.get(0));
        }
    }

    /** See {@link RaftConsensus#init}. */
    static boolean create(Disk rootDisk, Settings settings) throws IOException {
        List<String> seeds = settings.get(NodeSettings.SEEDS);
        if (seeds.size() % 2 == 0) {
            throw new IllegalArgumentException(
                    "seeds names " + seeds.size() + " root voters: expected an odd number, usually 2 * faults + 1");
        }
        if (settings.get(NodeSettings.NODE_ID) > seeds.size()) {
            return false;
        }
        Disk folder = rootDisk.folder(LogStore.FOLDER);
        if (LogFile.exists(folder)) {
            return false;
        }
        String shortage = shortage(settings);
        if (!shortage.isEmpty()) {
            throw new IllegalArgumentException(
                    shortage + ". A node of a cluster that exists starts without `weft init`");
        }
        LogFile file = new LogFile(folder, settings.get(NodeSettings.CLUSTER_ID), Image.first(seeds));
        file.publish(List.of());
        file.close();
        return true;
    }
}
