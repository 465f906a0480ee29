package io.weft.protocol.topicindex;

import io.weft.protocol.batch.Topics;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.SharedQuestion;
import io.weft.protocol.time.Times;
import io.weft.protocol.topicindex.AskIndexers.Owners;
import io.weft.protocol.topicindex.AskPlaces.Answer;
import io.weft.protocol.topicindex.AskPlaces.Question;
import io.weft.protocol.wire.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One loop's questions to the topic index. It divides them among the indexers, and asks again after passing failures. While
 * an answer is overdue it keeps asking where the indexers are, so a silent one is left as soon as it has been replaced.
 */
public final class TopicIndexClient {
    private static final Failure NO_INDEXER =
            new Failure(Failure.Code.UNAVAILABLE, "the topic has no indexer now: try again, or check `weft status`");
    private static final Failure TOO_MANY =
            new Failure(Failure.Code.INVALID, "ask for at most " + AskPlaces.MAX_LOOKUPS + " places in one topic");
    private static final Failure CLOSED = new Failure(Failure.Code.INVALID, "the client of the index has been closed");

    private final Loop loop;
    private final SharedQuestion<Optional<Failure>> lookUpOwners;
    private final Map<String, Session> sessions = new LinkedHashMap<>();
    private Owners owners = new Owners(List.of());
    private boolean closed;

    /** Says where the indexers are, in exactly one of two callbacks. */
    public interface Directory {
        void find(Consumer<Owners> onFound, Consumer<Failure> onFailure);
    }

    public TopicIndexClient(Loop loop, Directory directory) {
        this.loop = loop;
        this.lookUpOwners = new SharedQuestion<>(onDone -> directory.find(
                found -> {
                    learn(found);
                    loop.execute(() -> onDone.accept(Optional.empty()));
                },
                failure -> loop.execute(() -> onDone.accept(Optional.of(failure)))));
    }

    /**
     * Exactly one callback follows, in a later task, with one answer for each question.
     *
     * @param atLeast as in {@link AskPlaces}
     */
    public void ask(
            long atLeast,
            List<Question> questions,
            long timeoutNs,
            Consumer<List<Answer>> onAnswers,
            Consumer<Failure> onFailure) {
        if (questions.isEmpty()) {
            loop.execute(() -> onAnswers.accept(List.of()));
        } else if (questions.stream().anyMatch(question -> question.lookups().size() > AskPlaces.MAX_LOOKUPS)) {
            loop.execute(() -> onFailure.accept(TOO_MANY));
        } else {
            new Call(atLeast, questions, loop.nowNs() + timeoutNs, onAnswers, onFailure).start();
        }
    }

    /** Fails the open questions, and all later ones. */
    public void close() {
        closed = true;
        learn(new Owners(List.of()));
    }

    private void learn(Owners found) {
        owners = closed ? new Owners(List.of()) : found;
        List<String> addresses =
                owners.owners().stream().map(AskIndexers.Owner::address).toList();
        sessions.entrySet().removeIf(entry -> {
            boolean deposed = !addresses.contains(entry.getKey());
            if (deposed) {
                entry.getValue().close();
            }
            return deposed;
        });
    }

    private Session sessionTo(String address) {
        return sessions.compute(
                address,
                (key, last) -> last != null && last.isOpen()
                        ? last
                        : Session.connect(loop, new Endpoint(address, Service.TOPIC_INDEX), new Routes()));
    }

    /** It has one request at a time under way to each indexer. */
    private final class Call {
        private final long atLeast;
        private final List<Question> questions;
        private final long deadlineNs;
        private final Consumer<List<Answer>> onAnswers;
        private final Consumer<Failure> onFailure;
        private final List<Answer> answers;
        private final Backoff backoff = new Backoff(Times.FIRST_RETRY_NS, Times.TICK_NS);
        private Loop.@Nullable Timer watch;
        private int unanswered;
        private boolean ended;

        Call(
                long atLeast,
                List<Question> questions,
                long deadlineNs,
                Consumer<List<Answer>> onAnswers,
                Consumer<Failure> onFailure) {
            this.atLeast = atLeast;
            this.questions = questions;
            this.deadlineNs = deadlineNs;
            this.onAnswers = onAnswers;
            this.onFailure = onFailure;
            this.answers = new ArrayList<>(Collections.nCopies(questions.size(), null));
            this.unanswered = questions.size();
        }

        void start() {
            watch = loop.every(Times.TICK_NS, () -> {
                if (lookUpOwners.waiting() == 0) {
                    lookUpOwners.ask(ignored -> {});
                }
            });
            List<Integer> all = IntStream.range(0, questions.size()).boxed().toList();
            if (owners.owners().isEmpty()) {
                route(all);
            } else {
                divide(all);
            }
        }

        private void route(List<Integer> numbers) {
            lookUpOwners.ask(failure -> failure.ifPresentOrElse(cause -> retry(numbers, cause), () -> divide(numbers)));
        }

        private void divide(List<Integer> numbers) {
            Map<String, ArrayDeque<Integer>> byAddress = new LinkedHashMap<>();
            for (int number : numbers) {
                String address = owners.addressOf(
                        Topics.bucket(Topics.id(questions.get(number).topic())));
                byAddress.computeIfAbsent(address, key -> new ArrayDeque<>()).add(number);
            }
            byAddress.forEach(this::send);
        }

        private void send(String address, ArrayDeque<Integer> waiting) {
            if (ended || waiting.isEmpty()) {
                return;
            }
            if (address.isEmpty() || closed) {
                loop.execute(() -> retry(List.copyOf(waiting), NO_INDEXER));
                return;
            }
            List<Question> asked = firstRequest(waiting);
            sessionTo(address)
                    .call(
                            new AskPlaces(atLeast, asked),
                            Math.max(0, deadlineNs - loop.nowNs()),
                            reply -> {
                                reply.answers().forEach(answer -> answers.set(waiting.remove(), answer));
                                unanswered -= reply.answers().size();
                                if (unanswered == 0 && end()) {
                                    onAnswers.accept(answers);
                                }
                                send(address, waiting);
                            },
                            failure -> retry(List.copyOf(waiting), failure));
        }

        private List<Question> firstRequest(ArrayDeque<Integer> waiting) {
            List<Question> asked = new ArrayList<>();
            int lookups = 0;
            for (int number : waiting) {
                lookups += questions.get(number).lookups().size();
                if (lookups > AskPlaces.MAX_LOOKUPS || asked.size() == AskPlaces.MAX_QUESTIONS) {
                    break;
                }
                asked.add(questions.get(number));
            }
            return asked;
        }

        private void retry(List<Integer> numbers, Failure failure) {
            long pauseNs = backoff.nextNs(loop.random());
            if (!ended && !closed && failure.isPassing() && loop.nowNs() + pauseNs < deadlineNs) {
                loop.schedule(pauseNs, () -> route(numbers));
            } else if (end()) {
                onFailure.accept(closed ? CLOSED : failure);
            }
        }

        private boolean end() {
            boolean wasOpen = !ended;
            ended = true;
            if (watch != null) {
                watch.cancel();
            }
            return wasOpen;
        }
    }
}
