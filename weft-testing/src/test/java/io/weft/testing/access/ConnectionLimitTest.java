package io.weft.testing.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.netty.ConnectionLimit;
import io.weft.testing.cluster.NamedUser;
import io.weft.testing.cluster.SimCluster;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How users share a node's connections. */
class ConnectionLimitTest {
    private final ConnectionLimit limit = new ConnectionLimit(
            1000, new SimCluster(1, 0).start().machine(1).host().memory().share(MemoryUse.CONNECTIONS), false);

    @Test
    void aUserStopsAtNineTenthsAndGetsBackWhatItCloses() {
        List<EmbeddedChannel> first = takeAll(new NamedUser("first"));
        List<EmbeddedChannel> second = takeAll(new NamedUser("second"));
        second.forEach(EmbeddedChannel::close);

        assertThat(first).as("all but a tenth, and the places of admins").hasSize(900 - 32);
        assertThat(takeAll(new NamedUser("second"))).isNotEmpty().hasSameSizeAs(second);
    }

    @Test
    void anAdminGetsInWhateverUsersHaveTaken() {
        IntStream.range(0, 100).forEach(i -> takeAll(new NamedUser("user-" + i)));

        assertThat(takeAll(Principal.TRUSTED)).hasSize(32);
    }

    private List<EmbeddedChannel> takeAll(Principal user) {
        return Stream.generate(EmbeddedChannel::new)
                .takeWhile(channel -> limit.admit(channel, user) == null)
                .toList();
    }
}
