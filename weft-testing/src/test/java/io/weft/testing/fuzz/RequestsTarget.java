package io.weft.testing.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.Weft;
import io.weft.protocol.batch.Batches;
import io.weft.protocol.batch.Compression;
import io.weft.protocol.net.Connection;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.FrameType;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.publish.OpenPublisher;
import io.weft.protocol.publish.Submissions;
import io.weft.protocol.record.Records;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import io.weft.protocol.wire.Wire;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.formats.WireTypes;
import io.weft.testing.sim.SimMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A client sends a simulated cluster any run of messages, well framed and with odd values in them. No node may stop, and
 * another client must still be able to publish, and to read the whole log.
 */
final class RequestsTarget implements Target {
    private static final int MAX_STEPS = 60;
    private static final Map<String, Service> SERVICES = Map.of(
            "io.weft.protocol.front", Service.FRONT,
            "io.weft.protocol.admin", Service.FRONT,
            "io.weft.protocol.publish", Service.FRONT,
            "io.weft.protocol.group", Service.FRONT,
            "io.weft.protocol.index", Service.INDEX,
            "io.weft.protocol.feed", Service.FEED,
            "io.weft.protocol.segment", Service.FETCH);
    private static final List<Class<?>> MESSAGES = WireTypes.ALL.stream()
            .filter(type -> type.isRecord() && SERVICES.containsKey(type.getPackageName()))
            .filter(type ->
                    Request.class.isAssignableFrom(type) || SERVICES.get(type.getPackageName()) != Service.FRONT)
            .toList();

    private record User(long id, boolean admin) implements Principal {
        @Override
        public boolean may(Right right, String name) {
            return mayAll(right);
        }

        @Override
        public boolean mayAll(Right right) {
            return admin || right != Right.ADMIN;
        }
    }

    @Override
    public void run(byte[] input) {
        Choices choices = new Choices(input);
        SimCluster cluster = new SimCluster(1, 1).start();
        cluster.world().network().expectMalformedFrames();
        Weft honest = cluster.client("honest");
        Publisher publisher = cluster.await(honest.publisher().openAsync());
        cluster.await(publisher.publish("a", new byte[10]));
        choices.learn(publisher.id());

        SimMachine machine = cluster.clientMachine("odd");
        machine.actAs(new User(7, choices.below(4) == 3));
        Sender sender = new Sender(cluster, machine.newLoop(), choices);
        for (int step = 0; step < MAX_STEPS && choices.hasMore(); step++) {
            sender.loop.execute(step == 0 ? sender::open : sender::sendAnything);
            cluster.world().run(Duration.ofMillis(step == 0 ? 100 : choices.below(16)));
        }
        cluster.world().run(Duration.ofSeconds(3));

        long last = cluster.await(publisher.publish("a", new byte[10]));
        Reader reader = cluster.await(honest.reader().fromStart().openAsync());
        cluster.world().runUntil("the log is read", Duration.ofSeconds(30), () -> {
            reader.poll(Duration.ZERO);
            return reader.position() > last;
        });
        assertThat(cluster.machines()).allMatch(SimMachine::isRunning);
    }

    private static final class Sender {
        private final SimCluster cluster;
        private final Loop loop;
        private final Choices choices;
        private final Sessions sessions;
        private long publisher;
        private long sequence;

        Sender(SimCluster cluster, Loop loop, Choices choices) {
            this.cluster = cluster;
            this.loop = loop;
            this.choices = choices;
            Routes routes = new Routes();
            for (FrameType type : List.of(FrameType.OUTCOMES, FrameType.EPOCHS, FrameType.BYTES, FrameType.CHUNK)) {
                routes.onFrame(type, (session, body) -> {});
            }
            sessions = new Sessions(loop, routes);
        }

        void open() {
            send(OpenPublisher.class, new Choices(new byte[0]));
        }

        void sendAnything() {
            switch (choices.below(8)) {
                case 0 -> sendBatch();
                case 1 -> sendQuestion();
                case 2 -> sendFetch();
                default -> send(choices.among(MESSAGES), choices);
            }
        }

        private void send(Class<?> type, Choices values) {
            Object message;
            try {
                message = values.value(type);
            } catch (ReflectiveOperationException refused) {
                return;
            }
            Session session = session(choices.below(3) == 2 ? Service.FRONT : SERVICES.get(type.getPackageName()));
            if (message instanceof Request<?> request) {
                session.call(request, Duration.ofSeconds(1).toNanos(), this::onReply, failure -> {});
            } else if (type.isAnnotationPresent(Tag.class)) {
                session.tell((Record) message);
            } else {
                // No service knows this record, so it goes under a tag that none has.
                ByteBuf frame = session.connection().frame(FrameType.NOTICE, 64);
                Wire.write(frame.writeInt(type.getSimpleName().hashCode()), type, message);
                session.connection().send(frame);
            }
        }

        private void onReply(Object reply) {
            if (reply instanceof OpenPublisher.Opened opened) {
                publisher = opened.publisher();
                sequence = 0;
                choices.learn(publisher);
            }
        }

        private void sendBatch() {
            ByteBuf batch = Unpooled.wrappedBuffer(BatchesTarget.sample(choices.among(List.of(Compression.values()))));
            int length = batch.readableBytes();
            if (choices.below(2) == 1) {
                batch.setByte(choices.below(length), choices.below(256));
            }
            Batches.stamp(batch, 0, mostly(publisher), mostly(sequence));
            sequence += choices.below(4) == 3 ? 0 : Batches.messages(batch, 0);
            Connection broker = session(Service.BROKER).connection();
            ByteBuf frame = broker.frame(FrameType.BATCHES, length);
            Submissions.writeBatchPrefix(frame, mostly(0), length, new Records().crc(batch, 0, length));
            broker.send(frame.writeBytes(batch));
        }

        private void sendQuestion() {
            Connection broker = session(Service.BROKER).connection();
            ByteBuf frame = broker.frame(FrameType.BATCHES, Submissions.QUESTION_BYTES);
            long asked = mostly(sequence - 3 * choices.below(3));
            byte kind = (byte) choices.below(5);
            if (kind == Submissions.WANT) {
                Submissions.writeWant(frame, (int) mostly(0), (int) mostly(1), (int) mostly(100), (int) mostly(1));
            } else {
                Submissions.writeQuestion(frame, kind, mostly(0), mostly(publisher), asked, (int) mostly(3));
            }
            broker.send(frame);
        }

        private void sendFetch() {
            Connection store = session(Service.FETCH).connection();
            ByteBuf frame = store.frame(FrameType.FETCH, 20).writeInt(0);
            frame.writeLong(choices.below(2) == 0 ? choices.below(128) : choices.number());
            store.send(frame.writeInt((int) choices.number()).writeInt((int) choices.number()));
        }

        private long mostly(long right) {
            return choices.below(6) == 5 ? choices.number() : right;
        }

        private Session session(Service service) {
            return sessions.to(
                    new Endpoint(cluster.machine(choices.below(4) == 3 ? 2 : 1).address(), service));
        }
    }
}
