package io.weft.testing.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.weft.core.host.Disk;
import io.weft.core.host.Host;
import io.weft.core.host.Settings;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimWorldTest {
    private final SimWorld world = new SimWorld(1);
    private final SimMachine server = world.machine("server:1");
    private final SimMachine client = world.machine("client:1");
    private final List<String> answers = new ArrayList<>();
    private Session session;

    @Tag(0x04C294B9)
    record Shout(String text) implements Request<String> {}

    @BeforeEach
    void connect() {
        SimHost host = server.start(new Settings(Map.of()));
        Routes routes = new Routes().onRequest(Shout.class, (shout, reply) -> reply.send(shout.text() + "!"));
        host.serve(Service.FRONT, List.of(new Host.Lane(host.newLoop("front"), routes)));
        session = Session.connect(client.newLoop(), new Endpoint("server:1", Service.FRONT), new Routes());
        world.run(ofMillis(10));
    }

    private void shout(String text) {
        session.call(new Shout(text), ofSeconds(1).toNanos(), answers::add, failure -> answers.add(failure.message()));
        world.run(ofMillis(100));
    }

    @Test
    void aConnectionWaitsOutAPartitionAndAPauseAndKeepsItsOrder() {
        world.network().cut(server, client);
        shout("a");
        server.pause();
        shout("b");
        assertThat(answers).isEmpty();
        world.network().heal();
        shout("c");
        assertThat(answers).containsExactly("a!");
        server.resume();
        world.run(ofMillis(10));
        assertThat(answers).containsExactly("a!", "b!", "c!");
    }

    @Test
    void aKillIsHeardAtOnce() {
        server.kill();
        shout("a");
        assertThat(answers).containsExactly("connection reset");
    }

    @Test
    void aPowerCutIsSilent() {
        server.cutPower();
        shout("a");
        world.run(ofSeconds(1));
        assertThat(answers).containsExactly("no answer to Shout in time");
    }

    @Test
    void aPowerCutKeepsWhatWasSyncedAndMayDropTheRest() throws IOException {
        Set<Long> sizes = new HashSet<>();
        for (int trial = 0; trial < 50; trial++) {
            server.disk().wipe();
            Disk folder = server.disk().folder("data");
            Disk.File file = folder.open("file");
            file.write(0, Unpooled.copyLong(7));
            file.sync();
            folder.syncFolder();
            file.write(8, Unpooled.copyLong(9));
            server.cutPower();
            var read = Unpooled.buffer();
            folder.open("file").read(0, read, 16);
            assertThat(read.getLong(0)).isEqualTo(7);
            sizes.add((long) read.readableBytes());
        }
        assertThat(sizes).contains(8L, 16L);
    }
}
