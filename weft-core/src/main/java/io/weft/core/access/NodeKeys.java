package io.weft.core.access;

import io.netty.buffer.ByteBuf;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.root.Refusal;
import io.weft.core.root.Requests;
import io.weft.core.root.RootPart;
import io.weft.core.root.RootState;
import io.weft.core.root.WayBack;
import io.weft.core.view.ClusterView;
import io.weft.core.view.Member;
import io.weft.core.view.Upgrade;
import io.weft.core.view.ViewChange;
import io.weft.protocol.admin.AccessMessages.KeyId;
import io.weft.protocol.admin.AccessMessages.LeftKeys;
import io.weft.protocol.admin.AccessMessages.ListLeftKeys;
import io.weft.protocol.front.Status;
import io.weft.protocol.wire.Added;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The root's record of the TLS key that each node runs with. A key is revoked, for good, once the last node that used it has
 * been removed or has joined with another. The revoked keys are a fact of the view, so every node hears of them.
 *
 * <p>A restore may put each node on another's host, with that host's key. A node that first joins with the key of one that is
 * still away leaves its own to that one. A key that a node gives up otherwise stays good until every node has
 * joined, since one of those may have it. Only the operator can tell sooner that none has.
 */
public final class NodeKeys implements RootPart {
    /** An operator's revocations are refused beyond this. Those of removed and replaced keys never are. */
    private static final int MAX_REVOKED = 10_000;

    private final RootState state;
    private final SortedMap<Integer, KeyId> keys = new TreeMap<>();

    /** The keys kept for nodes that have not joined since a restore. A snapshot has them under the negative ids. */
    private final SortedMap<Integer, KeyId> restored = new TreeMap<>();

    /** The keys of a backup that their nodes have not come back with. A snapshot has them under id 0. */
    private final List<KeyId> unclaimed = new ArrayList<>();

    private final CertificateEnds ends = new CertificateEnds();

    /** The fact. */
    @Tag(0xA4CB5A7E)
    record Revoked(List<KeyId> keys) {}

    /** Counts only while that incarnation is up, so a late copy cannot bring a replaced key back. */
    @Tag(0x978F8B78)
    record UseKey(
            int node, long incarnation, KeyId key, @Added long endMs) implements Request<Done>, Upgrade.Required {}

    @Tag(0x91B3FAA6)
    record Revoke(KeyId key) implements Request<Done>, Upgrade.Required {}

    private record Use(int node, KeyId key) {}

    private record Saved(List<Use> uses, @Added List<CertificateEnds.End> ends) {}

    public NodeKeys(RootState state) {
        this.state = state;
    }

    static List<KeyId> revoked(ClusterView view) {
        Revoked revoked = view.fact(Revoked.class);
        return revoked == null ? List.of() : revoked.keys;
    }

    @Override
    public String name() {
        return "keys";
    }

    @Override
    public void register(Requests requests) {
        requests.command(UseKey.class, this::use);
        requests.command(Revoke.class, this::revoke);
        requests.query(ListLeftKeys.class, query -> leftKeys());
    }

    /** A restored cluster soon has format 6, even while nodes are away. Until then a join could revoke a key that one of them needs. */
    @Override
    public @Nullable Failure admit(Request<?> command) {
        return command instanceof UseKey && !restored.isEmpty() && !state.view().hasFormat(6)
                ? Upgrade.UNFINISHED
                : null;
    }

    @Override
    public void onWentBack(WayBack way) {
        if (way == WayBack.RESTORE) {
            restored.putAll(keys);
            keys.clear();
            ends.load(List.of());
        }
    }

    @Override
    public List<Status.Warning> warnings(long wallMs) {
        return ends.warnings(wallMs);
    }

    @Override
    public boolean hasExpired(int node, long wallMs) {
        return ends.hasPassed(node, wallMs);
    }

    @Override
    public void onMemberRemoved(int node) {
        retire(keys.remove(node));
        ends.set(node, 0);
        KeyId kept = restored.remove(node);
        if (kept != null) {
            unclaimed.add(kept);
        }
        retireUnclaimed();
    }

    Done use(UseKey command) {
        if (!state.view().isUp(command.node, command.incarnation)) {
            throw new Refusal(Failure.Code.FENCED, "that run of node " + command.node + " has ended");
        }
        if (revoked(state.view()).contains(command.key)) {
            throw new Refusal(
                    Failure.Code.DENIED, "this node's key was revoked. Get a new one with `weft certificate`");
        }
        KeyId kept = restored.remove(command.node);
        if (kept != null) {
            restored.entrySet().stream()
                    .filter(away -> away.getValue().equals(command.key))
                    .findFirst()
                    .ifPresentOrElse(away -> away.setValue(kept), () -> {
                        unclaimed.add(kept);
                        unclaimed.remove(command.key);
                    });
        }
        retire(keys.put(command.node, command.key));
        ends.set(command.node, command.endMs);
        retireUnclaimed();
        return new Done();
    }

    LeftKeys leftKeys() {
        return new LeftKeys(
                unclaimed.stream()
                        .filter(key -> !keys.containsValue(key)
                                && !restored.containsValue(key)
                                && !revoked(state.view()).contains(key))
                        .distinct()
                        .toList(),
                away().map(Member::id).toList());
    }

    private Stream<Member> away() {
        return state.view().members().values().stream().filter(member -> !keys.containsKey(member.id()));
    }

    /** Before format 6, only voters were waited for. */
    private void retireUnclaimed() {
        if (away().noneMatch(member -> state.view().hasFormat(6) || member.has(Role.ROOT))) {
            while (!unclaimed.isEmpty()) {
                retire(unclaimed.remove(0));
            }
        }
    }

    Done revoke(Revoke command) {
        keys.forEach((node, key) -> {
            Member member = state.view().members().get(node);
            if (key.equals(command.key) && member != null && member.up()) {
                throw new Refusal(
                        Failure.Code.INVALID,
                        "node " + node + " runs with this key. Stop it first, or restart it with a new one");
            }
        });
        if (revoked(state.view()).size() >= MAX_REVOKED) {
            throw new Refusal(Failure.Code.FULL, MAX_REVOKED + " keys are revoked, the limit. Change the CA instead");
        }
        addRevoked(command.key);
        return new Done();
    }

    private void retire(@Nullable KeyId key) {
        if (key != null && !keys.containsValue(key) && !restored.containsValue(key) && !unclaimed.contains(key)) {
            addRevoked(key);
        }
    }

    private void addRevoked(KeyId key) {
        List<KeyId> revoked = new ArrayList<>(revoked(state.view()));
        if (!revoked.contains(key)) {
            revoked.add(key);
            state.change(ViewChange.FactSet.of(new Revoked(revoked)));
        }
    }

    @Override
    public void save(ByteBuf out) {
        List<Use> uses = new ArrayList<>();
        keys.forEach((node, key) -> uses.add(new Use(node, key)));
        restored.forEach((node, key) -> uses.add(new Use(-node, key)));
        unclaimed.forEach(key -> uses.add(new Use(0, key)));
        Wire.write(out, Saved.class, new Saved(uses, ends.save()));
    }

    @Override
    public void load(ByteBuf in) {
        keys.clear();
        restored.clear();
        unclaimed.clear();
        Saved saved = Wire.read(in, Saved.class);
        ends.load(saved.ends);
        for (Use use : saved.uses) {
            if (use.node == 0) {
                unclaimed.add(use.key);
            } else {
                (use.node < 0 ? restored : keys).put(Math.abs(use.node), use.key);
            }
        }
    }
}
