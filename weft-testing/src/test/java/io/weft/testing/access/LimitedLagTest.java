package io.weft.testing.access;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.client.GroupInfo;
import io.weft.client.Publisher;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.net.Principal;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The lag of a group that names no topics, and may read only some. */
class LimitedLagTest {
    @Test
    void aLimitedGroupsLagCountsADeletedTopic() {
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.ask(
                1, new AddUser(new User("shop", "", new Rights(List.of(), List.of("shop.*"), List.of("g"), false)), 0));
        CompletableFuture<Principal> admitted = new CompletableFuture<>();
        cluster.node(1).authenticator().check("", "shop", admitted::complete, refusal -> {});
        cluster.clientMachine("shop").actAs(cluster.await(admitted));
        cluster.await(cluster.await(
                        cluster.client("shop").reader().group("g").fromStart().openAsync())
                .closeAsync());
        Weft admin = cluster.client("admin");
        Publisher publisher = cluster.await(admin.publisher().openAsync());
        for (String topic : List.of("shop.returns", "other", "shop.returns")) {
            cluster.await(publisher.publish(topic, new byte[1]));
        }

        cluster.await(admin.admin().topics().delete("shop.returns"));
        cluster.world().run(ofSeconds(2));

        GroupInfo group = cluster.await(admin.groups().describeAsync("g"));
        assertThat(cluster.await(admin.groups().lagsAsync(List.of(group), false))
                        .get("g")
                        .messages())
                .isEqualTo(2);
    }
}
