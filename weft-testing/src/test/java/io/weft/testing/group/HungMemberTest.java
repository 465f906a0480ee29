package io.weft.testing.group;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.GroupInfo;
import io.weft.client.Groups;
import io.weft.client.Internals;
import io.weft.client.Message;
import io.weft.client.ReaderBuilder;
import io.weft.client.WeftException;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose process lives but whose application does not poll, and what an operator sees of them and can do. */
class HungMemberTest {
    private final Scene scene = new Scene(1, 0).start();
    private final Groups groups = scene.cluster.client("operator").groups();

    @Test
    void byDefaultAStandbyTakesOverAfterFiveMinutes() {
        scene.app("hung", builder -> builder.group("g")).polling(false);
        App standby = scene.app("standby", builder -> builder.group("g"));
        scene.publish(10);

        scene.run(298_000);
        assertThat(standby.messages).isEmpty();
        scene.run(4_000);

        scene.assertReadAll(standby);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHungMemberLosesItsKeysIsFencedAndRejoinsOnlyWhenItPolls(boolean shared) {
        UnaryOperator<ReaderBuilder> mode = builder -> shared ? builder.sharedByKey() : builder;
        App hung = member("hung", mode);
        App other = member("other", mode);
        scene.run(1_000);
        scene.publish(100);
        scene.run(500);
        hung.polling(false);

        scene.run(10_000);

        assertThat(names()).containsExactly("other");
        assertThat(other.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
        assertThatThrownBy(() -> scene.cluster.await(hung.reader.commitAsync()))
                .cause()
                .isInstanceOfSatisfying(
                        WeftException.class, e -> assertThat(e.code()).isEqualTo(Failure.Code.FENCED));
        hung.polling(true);
        scene.run(2_000);
        assertThat(names()).containsExactly("other", "hung");
        assertThat(hung.reader.slots()).hasSize(shared ? 128 : 0);
    }

    @Test
    void hungMembersStayUntilOneComesThatCanTakeOver() {
        member("first", builder -> builder).polling(false);
        scene.run(5_000);
        assertThat(activities()).singleElement().satisfies(only -> {
            assertThat(only.hung()).isTrue();
            assertThat(only.sinceLastPoll()).isBetween(ofMillis(4_400), ofMillis(5_600));
        });

        App second = member("second", builder -> builder);
        scene.run(1_000);

        assertThat(second.reader.isActive()).isTrue();
        assertThat(activities()).singleElement().satisfies(only -> {
            assertThat(only.name()).isEqualTo("second");
            assertThat(only.sinceLastPoll()).isLessThan(ofSeconds(1));
        });
    }

    @Test
    void commitsOfFurtherWorkKeepAMemberButRepeatedOnesDoNot() {
        scene.publish(8);
        App slow = member("slow", builder -> builder);
        member("standby", builder -> builder);
        scene.awaitEnd(slow);
        slow.polling(false);

        for (Message message : slow.messages) {
            scene.run(1_000);
            scene.cluster.await(slow.reader.commitAsync(message.receipt()));
        }
        assertThat(names()).containsExactly("slow", "standby");
        for (int i = 0; i < 5; i++) {
            scene.run(1_000);
            slow.reader.commitAsync();
        }

        assertThat(names()).containsExactly("standby");
    }

    @Test
    void anEventLoopThatPollsOnlyWhenWokenKeepsItsKeysInAQuietLog() {
        App loop = member("loop", builder -> builder).polling(false);
        member("standby", builder -> builder);
        AtomicBoolean woken = new AtomicBoolean();
        loop.reader.onNews(() -> woken.set(true));

        for (int i = 0; i < 100; i++) {
            scene.run(100);
            if (woken.getAndSet(false)) {
                loop.reader.poll(Duration.ZERO);
            }
        }

        assertThat(names()).containsExactly("loop", "standby");
    }

    @Test
    void aGatewayThatPollsForAHungClientIsDropped() {
        AtomicLong idleNs = new AtomicLong();
        member("gateway", builder -> Internals.forClient(builder, "10.1.2.3", idleNs::get));
        member("standby", builder -> builder);
        assertThat(activities().get(0).host()).isEqualTo("10.1.2.3");

        idleNs.set(ofSeconds(4).toNanos());
        scene.run(2_000);

        assertThat(names()).containsExactly("standby");
    }

    @Test
    void anEvictedMembersKeysPassAtOnce() {
        App hung =
                scene.app("hung", builder -> builder.group("g").sharedByKey()).polling(false);
        App other = member("other", ReaderBuilder::sharedByKey);
        scene.publish(100);
        long id =
                scene.cluster.await(groups.describeAsync("g")).members().get(0).id();

        scene.cluster.await(groups.evictAsync("g", id));
        scene.cluster.await(groups.evictAsync("g", id));
        scene.run(1_000);

        assertThat(other.positions()).containsExactlyInAnyOrderElementsOf(scene.log.keySet());
        assertThat(names()).containsExactly("other");
        scene.cluster.await(hung.close());
    }

    private App member(String name, UnaryOperator<ReaderBuilder> settings) {
        return scene.app(
                name,
                builder -> settings.apply(builder.group("g").memberName(name).pollTimeout(ofSeconds(3))));
    }

    private List<GroupInfo.Activity> activities() {
        return scene.cluster.await(groups.describeAsync("g")).members().stream()
                .map(member -> member.activity().orElseThrow())
                .toList();
    }

    private List<String> names() {
        return activities().stream().map(GroupInfo.Activity::name).toList();
    }
}
