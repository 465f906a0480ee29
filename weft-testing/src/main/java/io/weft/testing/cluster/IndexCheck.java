package io.weft.testing.cluster;

import io.weft.client.Message;
import io.weft.client.Reader;
import io.weft.client.TrimmedException;
import io.weft.client.Weft;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.topic.Topic;
import io.weft.protocol.topicindex.AskIndexers;
import io.weft.protocol.topicindex.AskIndexers.Owners;
import io.weft.protocol.topicindex.AskPlaces;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.topicindex.Lookup;
import io.weft.protocol.topicindex.Place;
import io.weft.protocol.topicindex.TopicIndexClient;
import io.weft.protocol.wire.Failure;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads the whole log into an {@link IndexModel}, asks the topic index random questions meanwhile, and in the end holds every
 * answer against the model. Nothing may be trimmed before it has been {@link #position read} or {@linkplain #add added}.
 */
public final class IndexCheck {
    private static final Duration PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(120);
    private static final int LAST_QUESTIONS = 30;

    private final SimCluster cluster;
    private final SimWorld world;
    private final SplittableRandom random;
    private final Weft weft;
    private final Reader reader;
    private final Loop loop;
    private final TopicIndexClient client;
    private final IndexModel model = new IndexModel();
    private final Map<Long, Topic> topicsByVersion = new HashMap<>();
    private final Set<String> names = new TreeSet<>();
    private final List<Answered> answered = new ArrayList<>();
    private long modelled;
    private boolean running = true;

    private record Answered(long atLeast, Question question, Answer answer) {}

    public IndexCheck(SimCluster cluster) {
        String name = "index-check-" + cluster.world().nowNs();
        this.cluster = cluster;
        this.world = cluster.world();
        this.random = new SplittableRandom(world.seed());
        this.weft = cluster.client(name);
        this.reader = cluster.await(weft.reader().openAsync());
        this.loop = cluster.clientMachine(name).newLoop();
        this.client = new TopicIndexClient(loop, this::findIndexers);
        poll();
    }

    /** How far it has read. */
    public long position() {
        return reader.position();
    }

    /** Answers are checked only for the versions of topics that it knows: those at the end, and those at each call of this. */
    public void noteTopics() {
        cluster.await(weft.admin().topics().records(List.copyOf(names)))
                .forEach(topic -> topicsByVersion.put(topic.version(), topic));
    }

    /** Asks for fresh places in one topic, which must be answered. They are checked in the end too. */
    public Answer ask(String topic, Lookup... lookups) {
        names.add(topic);
        return cluster.await(ask(AskPlaces.FRESH, List.of(new Question(topic, List.of(lookups)))))
                .get(0);
    }

    /** Ends the reading and the random questions. */
    public IndexCheck stop() {
        running = false;
        return this;
    }

    /** Call it once the faults are healed and the load has stopped. It returns how many places it has checked. */
    public int finish() {
        long end = cluster.status().end();
        world.runUntil("the index's check has read up to " + end, PATIENCE, () -> position() >= end);
        stop();
        for (int i = 0; i < LAST_QUESTIONS && model.any(random) != null; i++) {
            cluster.await(ask(AskPlaces.FRESH, List.of(anyQuestion(), anyQuestion())));
        }
        noteTopics();
        return answered.stream().mapToInt(this::check).sum();
    }

    private int check(Answered each) {
        Answer answer = each.answer;
        if (answer.through() < each.atLeast) {
            throw new AssertionError("seed " + world.seed() + ": the index has answered too early: " + each);
        }
        Topic topic = topicsByVersion.get(answer.topicVersion());
        for (int i = 0; topic != null && i < each.question.lookups().size(); i++) {
            Lookup lookup = each.question.lookups().get(i);
            Place expected = IndexModel.promised(model.place(topic, lookup, answer), topic, lookup, answer);
            Place given = IndexModel.promised(answer.places().get(i), topic, lookup, answer);
            if (!given.equals(expected)) {
                throw new AssertionError("seed " + world.seed() + ": the index gives " + given + " and not " + expected
                        + " for " + lookup + " in " + topic + ", as part of " + answer);
            }
        }
        return topic == null ? 0 : answer.places().size();
    }

    /** Takes a message from a reader of the whole log. It may have had it before. */
    public void add(Message message) {
        if (message.position() >= modelled) {
            modelled = message.position() + 1;
            model.add(message);
            names.add(message.topic());
        }
    }

    private void poll() {
        try {
            for (List<Message> got = reader.poll(Duration.ZERO); !got.isEmpty(); got = reader.poll(Duration.ZERO)) {
                got.forEach(this::add);
            }
        } catch (TrimmedException e) {
            if (e.start() > modelled) {
                throw e;
            }
            reader.seek(e.start());
        }
        if (model.any(random) != null && random.nextInt(4) == 0) {
            ask(random.nextBoolean() ? AskPlaces.FRESH : position(), List.of(anyQuestion()));
        }
        world.after(PAUSE, () -> {
            if (running) {
                poll();
            }
        });
    }

    private CompletableFuture<List<Answer>> ask(long atLeast, List<Question> questions) {
        long read = position();
        CompletableFuture<List<Answer>> answers = new CompletableFuture<>();
        loop.execute(() -> client.ask(
                atLeast,
                questions,
                PATIENCE.toNanos(),
                given -> {
                    for (int i = 0; i < given.size(); i++) {
                        answered.add(new Answered(read, questions.get(i), given.get(i)));
                    }
                    answers.complete(given);
                },
                failure -> answers.completeExceptionally(
                        new AssertionError("seed " + world.seed() + ": the index has failed: " + failure))));
        return answers;
    }

    /** About what lies near one message. */
    private Question anyQuestion() {
        Message near = Objects.requireNonNull(model.any(random));
        List<Lookup> lookups = new ArrayList<>();
        for (int left = 1 + random.nextInt(6); left > 0; left--) {
            int partition = near.routing() % (1 + random.nextInt(8));
            int orWhole = random.nextInt(4) == 0 ? Lookup.WHOLE_TOPIC : partition;
            long position = near.position() + random.nextInt(2) * random.nextInt(-3, 4);
            int modulus = 2 + random.nextInt(8);
            lookups.add(
                    switch (random.nextInt(7)) {
                        case 0 -> Lookup.start(orWhole);
                        case 1 -> Lookup.end(orWhole);
                        case 2 -> Lookup.atPosition(orWhole, position);
                        case 3 ->
                            Lookup.inSlots(Slots.where(slot -> slot % modulus == near.slot() % modulus), position);
                        case 4 -> Lookup.atOffset(partition, near.position() >> random.nextInt(8));
                        case 5 -> Lookup.atTime(orWhole, near.timestamp(), random.nextLong(near.position() + 1));
                        default -> Lookup.keeping(orWhole, random.nextLong(1L << random.nextInt(20)));
                    });
        }
        return new Question(near.topic(), lookups);
    }

    private void findIndexers(Consumer<Owners> onFound, Consumer<Failure> onFailure) {
        List<SimMachine> machines = cluster.machines();
        Endpoint any =
                new Endpoint(machines.get(random.nextInt(machines.size())).address(), Service.FRONT);
        OneCall.send(
                loop,
                any,
                new AskIndexers(),
                10 * PAUSE.toNanos(),
                onFound,
                failure -> onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, failure.message())));
    }
}
