package io.weft.core.broker;

import io.weft.core.context.Cluster;
import io.weft.core.view.ClusterView;
import io.weft.core.view.GatheredShards;
import io.weft.core.view.ShardInfo;
import io.weft.protocol.front.Buckets;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Pacer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Which shard a lane sends each bucket's descriptors to. A bucket's new owner is sent all of them again. */
final class ShardLinks {
    private final Cluster cluster;
    private final Ring ring;
    private final ShardLink.Listener listener;
    private final ShardLink ownerless;
    private final ShardLink[] byBucket = new ShardLink[Buckets.COUNT];
    private final List<ShardLink> all = new ArrayList<>();
    private Map<Owner, ShardLink> byOwner = Map.of();

    /** The generations at one endpoint. Gathered shards share theirs, and so one frame and one write. */
    private record Owner(List<Long> generations, Endpoint endpoint) {}

    ShardLinks(Cluster cluster, Ring ring, ShardLink.Listener listener) {
        this.cluster = cluster;
        this.ring = ring;
        this.listener = listener;
        this.ownerless = new ShardLink(cluster, ring, listener, null, this::peers);
        Arrays.fill(byBucket, ownerless);
        all.add(ownerless);
    }

    ShardLink of(long publisher) {
        return byBucket[Buckets.ofPublisher(publisher)];
    }

    void onTick(long nowNs) {
        for (int i = 0; i < all.size(); i++) {
            all.get(i).onTick(nowNs);
            ring.setAside(all.get(i));
        }
    }

    boolean areAwaited() {
        return all.stream().anyMatch(link -> link.unanswered() > 0);
    }

    void onView(ClusterView view) {
        Map<Endpoint, List<Long>> generations = new LinkedHashMap<>();
        for (ShardInfo shard : view.shards()) {
            Endpoint endpoint = GatheredShards.ownerOf(view, shard);
            if (endpoint != null) {
                generations.computeIfAbsent(endpoint, key -> new ArrayList<>()).add(shard.generation());
            }
        }
        Map<Owner, ShardLink> current = new LinkedHashMap<>();
        generations.forEach((endpoint, there) -> {
            Owner owner = new Owner(there, endpoint);
            ShardLink link = byOwner.get(owner);
            current.put(owner, link != null ? link : new ShardLink(cluster, ring, listener, endpoint, this::peers));
        });
        if (!current.equals(byOwner)) {
            changeOwners(view, current);
        }
    }

    /** About how many brokers one owner hears from. Publishers of a shard keep to its part of them, or their rack's. */
    private int peers() {
        int members = cluster.view().members().size();
        return Math.min(members, Math.max(Pacer.USUAL_PEERS, members / Math.max(1, byOwner.size())));
    }

    private void changeOwners(ClusterView view, Map<Owner, ShardLink> current) {
        byOwner.forEach((owner, link) -> {
            if (!current.containsKey(owner)) {
                link.close();
            }
        });
        byOwner = current;
        all.clear();
        all.add(ownerless);
        all.addAll(current.values());
        Arrays.fill(byBucket, ownerless);
        current.forEach((owner, link) -> view.shards().stream()
                .filter(shard -> owner.generations.contains(shard.generation()))
                .forEach(shard -> Arrays.fill(byBucket, shard.firstBucket(), shard.endBucket(), link)));
        for (Slot slot : ring.inUse()) {
            ShardLink link = of(slot.publisher);
            if (link != slot.shard()) {
                ring.move(slot, link);
                if (slot.state != Slot.State.WRITING) {
                    link.send(slot);
                }
            }
        }
    }
}
