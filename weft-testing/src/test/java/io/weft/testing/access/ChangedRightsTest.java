package io.weft.testing.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weft.client.ReaderBuilder;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import io.weft.testing.read.App;
import io.weft.testing.read.Scene;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A member's user loses the right to one of two topics, or gets that to all, and the member stays in its group. */
class ChangedRightsTest {
    private final Scene scene =
            new Scene(1, 0).topics(batch -> batch % 2 == 0 ? "a" : "b").start();

    record Reads(Set<String> topics) implements Principal {
        @Override
        public long id() {
            return 1;
        }

        @Override
        public boolean may(Right right, String name) {
            return right == Right.READ ? topics.contains(name) : right == Right.GROUP || right == Right.WATCH;
        }

        @Override
        public boolean mayAll(Right right) {
            return false;
        }

        @Override
        public long readScope() {
            return topics.size();
        }
    }

    @Test
    void oneThatNamesNoTopicsCommitsNothingMoreAndEnds() {
        App member = narrowed(builder -> builder.group("g"));

        assertThatThrownBy(() -> scene.cluster.await(member.reader.commitAsync()))
                .hasStackTraceContaining("rights");
        scene.run(1_000);

        assertThat(member.failure.code()).isEqualTo(Failure.Code.DENIED);
    }

    @Test
    void oneThatNamesItsTopicsGoesOn() {
        App member = narrowed(builder -> builder.group("g").topics("a"));

        scene.cluster.await(member.reader.commitAsync());
        scene.run(1_000);

        assertThat(member.failure).isNull();
    }

    @Test
    void oneThatMayNowReadAllTopicsEndsToo() {
        App member = narrowed(builder -> builder.group("g"));
        member.machine.actAs(Principal.TRUSTED);

        assertThatThrownBy(() -> scene.cluster.await(member.reader.commitAsync()))
                .hasStackTraceContaining("rights");
        scene.run(1_000);

        assertThat(member.failure.code()).isEqualTo(Failure.Code.DENIED);
    }

    private App narrowed(UnaryOperator<ReaderBuilder> terms) {
        scene.publish(100);
        scene.cluster.clientMachine("member").actAs(new Reads(Set.of("a", "b")));
        App member = scene.app("member", terms);
        scene.awaitEnd(member);
        scene.cluster.await(member.reader.commitAsync());
        member.machine.actAs(new Reads(Set.of("a")));
        return member;
    }
}
