package io.weft.testing.cluster;

import io.weft.client.Admin;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Principal.Right;
import java.util.List;
import java.util.Map;

/** A user who may publish and read every topic, or may read only one. */
public record NamedUser(String name, String readable) implements Principal {
    public NamedUser(String name) {
        this(name, "*");
    }

    /** Adds it to a cluster from which nobody has been revoked, and gives it a quota. */
    public NamedUser addTo(SimCluster cluster, Map<String, String> quota) {
        Admin admin = cluster.client("operator").admin();
        cluster.await(admin.change(
                new AddUser(new User(name, "", new Rights(List.of("*"), List.of(readable), List.of(), false)), 0)));
        cluster.await(admin.changeQuota(name, quota));
        return this;
    }

    @Override
    public long id() {
        return name.hashCode();
    }

    @Override
    public boolean may(Right right, String topic) {
        return mayAll(right) || (right == Right.READ && topic.equals(readable));
    }

    @Override
    public boolean mayAll(Right right) {
        return right == Right.PUBLISH || (right == Right.READ && readable.equals("*"));
    }
}
