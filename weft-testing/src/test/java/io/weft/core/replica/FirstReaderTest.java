package io.weft.core.replica;

import static io.weft.protocol.segment.FetchMessages.WHOLE_PUSH_LANES;
import static org.assertj.core.api.Assertions.assertThat;

import io.weft.core.host.Settings;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.segment.FetchMessages;
import io.weft.testing.sim.SimHost;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstReaderTest {
    private final SimWorld world = new SimWorld(1);
    private final SimHost host = world.machine("broker:1").start(new Settings(Map.of()));
    private final FirstReader first = new FirstReader(new Pusher(host), host.newLoop("lane-0"));

    @Test
    void onlyOneOfManyThatComeTogetherGetsThePlaceAndItIsFreeIfThatNeverAsks() {
        assertThat(first.takes(WHOLE_PUSH_LANES - 1)).isFalse();
        assertThat(first.takes(WHOLE_PUSH_LANES)).isTrue();
        assertThat(first.takes(WHOLE_PUSH_LANES + 1)).isFalse();

        world.run(Duration.ofSeconds(2));
        assertThat(first.takes(WHOLE_PUSH_LANES + 1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5000})
    void aReaderKeepsThePlaceUntilItLeaves(int staysMs) {
        assertThat(first.takes(WHOLE_PUSH_LANES)).isTrue();
        host.serve(Service.FETCH, List.of(first.lane()));
        Loop reader = world.machine("reader:1").newLoop();
        List<Session> sessions = new ArrayList<>();
        reader.execute(() -> {
            sessions.add(Session.connect(reader, new Endpoint("broker:1", Service.FETCH), new Routes()));
            sessions.get(0).tell(new FetchMessages.Push());
        });
        world.run(Duration.ofMillis(staysMs));
        assertThat(first.takes(WHOLE_PUSH_LANES)).isFalse();

        reader.execute(sessions.get(0)::close);
        world.run(Duration.ofMillis(100));
        assertThat(first.takes(WHOLE_PUSH_LANES)).isTrue();
    }
}
