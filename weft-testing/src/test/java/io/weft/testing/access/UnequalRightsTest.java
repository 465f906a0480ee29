package io.weft.testing.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.Internals;
import io.weft.client.Weft;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Service;
import io.weft.testing.access.ChangedRightsTest.Reads;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimNetwork.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Around a change of a user's rights, one of two relays lets a member read less than the node through which it joins. */
class UnequalRightsTest {
    private static final Principal NARROW = new Reads(Set.of("a"));
    private static final Principal WIDE = new Reads(Set.of("a", "b"));

    private final Scene scene =
            new Scene(1, 2).topics(batch -> batch % 2 == 0 ? "a" : "b").start();
    private final SimMachine machine = scene.cluster.clientMachine("member");

    @Test
    void aMemberWithLimitedRightsSkipsNothing() {
        scene.publish(2_000);

        scene.assertReadAll(member(client(WIDE), "g"));
    }

    @Test
    void aMemberWithTheRightToAllTopicsSkipsNothing() {
        scene.publish(2_000);

        scene.assertReadAll(member(client(Principal.TRUSTED), "g"));
    }

    /** A client soon leaves its seed, and a member that commits through the other relay is rightly ended. So it cannot. */
    @Test
    void membersThatShareTheTailSkipNothing() {
        SimMachine narrow = scene.cluster.machine(scene.relays.get(0));
        scene.cluster
                .world()
                .network()
                .intercept(frame -> frame.to() == narrow && frame.from() == machine && frame.service() == Service.FRONT
                        ? Verdict.DROP
                        : Verdict.DELIVER);
        Weft weft = client(Principal.TRUSTED);
        List<App> members = List.of(member(weft, "g"), member(weft, "h"));
        scene.startLoad(Duration.ofMillis(10));
        scene.run(12_000);
        scene.stopLoad();

        members.forEach(scene::assertReadAll);
    }

    @Test
    void noMemberJoinsWithRightsThatHaveBeenWidenedSince() {
        scene.publish(200);
        Principal before = create(List.of("a"), 0);
        scene.cluster.ask(1, new RevokeUser("svc"));
        Principal after = create(List.of("a", "b"), 1);

        assertThatThrownBy(() -> member(client(before), "g")).hasStackTraceContaining("revoked");

        scene.assertReadAll(member(client(after), "g"));
    }

    /** Returns what a node admits the user's certificate as, once it knows of these rights. */
    private Principal create(List<String> topics, long revocations) {
        Rights rights = new Rights(List.of(), topics, List.of("g"), false);
        scene.cluster.ask(1, new AddUser(new User("svc", "", rights), revocations));
        scene.run(1_000);
        CompletableFuture<Principal> admitted = new CompletableFuture<>();
        scene.cluster.node(1).authenticator().check("", "svc", admitted::complete, refusal -> {});
        return scene.cluster.await(admitted);
    }

    private Weft client(Principal rights) {
        machine.actAs(rights);
        machine.actAs(NARROW, scene.cluster.machine(scene.relays.get(0)));
        return Internals.on(
                List.<Loop>of(machine.newLoop()),
                List.of(scene.cluster.machine(1).address()));
    }

    private App member(Weft weft, String group) {
        return new App(
                        scene.cluster.world(),
                        machine,
                        scene.cluster.await(weft.reader().group(group).openAsync()))
                .committing();
    }
}
