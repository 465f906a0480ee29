package io.weft.client.read;

import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.net.Silences;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Asks index servers questions that any of them can answer. It asks the one that answered last. If that one is slow, it
 * asks the next as well and takes the first answer, so a paused server costs one short wait.
 */
public final class IndexClient {
    private static final long FIRST_WAIT_NS = 40_000_000;

    private final Loop loop;
    private final Silences silences;
    private final Supplier<List<String>> servers;
    private final Sessions sessions;
    private final Set<Question<?>> open = new LinkedHashSet<>();
    private int favourite;
    private boolean closed;

    IndexClient(Loop loop, Silences silences, Supplier<List<String>> servers, int first) {
        this.silences = silences;
        this.loop = loop;
        this.servers = servers;
        this.sessions = new Sessions(loop, new Routes());
        this.favourite = first;
    }

    public <R> void ask(Request<R> request, long timeoutNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
        if (closed) {
            loop.execute(() -> onFailure.accept(ReadLoop.CLOSED));
            return;
        }
        Question<R> question = new Question<>(request, loop.nowNs() + timeoutNs, onReply, onFailure);
        open.add(question);
        question.askNext();
    }

    /** Asks another server first, if this one is the favourite. */
    void shun(String address) {
        List<String> known = servers.get();
        if (!known.isEmpty()
                && known.get(Math.floorMod(favourite, known.size())).equals(address)) {
            favourite++;
        }
    }

    /** Fails the open questions now, since the loop may not run for much longer, and with a failure that nobody retries. */
    void close() {
        closed = true;
        sessions.close();
        List.copyOf(open).forEach(question -> question.fail(ReadLoop.CLOSED));
    }

    private final class Question<R> {
        private final Request<R> request;
        private final long deadlineNs;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final Set<String> tried = new HashSet<>();
        private int turn = favourite;
        private long waitNs = FIRST_WAIT_NS;
        private String trouble = "no answer";

        Question(Request<R> request, long deadlineNs, Consumer<R> onReply, Consumer<Failure> onFailure) {
            this.request = request;
            this.deadlineNs = deadlineNs;
            this.onReply = onReply;
            this.onFailure = onFailure;
        }

        void askNext() {
            if (!open.contains(this)) {
                return;
            }
            long leftNs = deadlineNs - loop.nowNs();
            if (leftNs <= 0) {
                String message = "no index server answered (" + trouble + "): check the cluster with `weft status`";
                loop.execute(() -> fail(new Failure(Failure.Code.UNREACHABLE, message)));
                return;
            }
            List<String> known = servers.get();
            if (!known.isEmpty()) {
                int asked = silences.next(known, turn, tried::contains, loop.nowNs());
                turn = asked + 1;
                tried.add(known.get(asked));
                Endpoint endpoint = new Endpoint(known.get(asked), Service.INDEX);
                sessions.to(endpoint).call(request, leftNs, reply -> answer(asked, reply), this::refused);
            }
            loop.schedule(Math.min(waitNs, leftNs), this::askNext);
            waitNs = Math.min(waitNs * 3 / 2, Times.SHORT_CALL_NS);
        }

        private void answer(int asked, R reply) {
            if (open.remove(this)) {
                favourite = asked;
                onReply.accept(reply);
            }
        }

        private void refused(Failure failure) {
            trouble = failure.message();
            if (!failure.isPassing()) {
                fail(failure);
            }
        }

        private void fail(Failure failure) {
            if (open.remove(this)) {
                onFailure.accept(failure);
            }
        }
    }
}
