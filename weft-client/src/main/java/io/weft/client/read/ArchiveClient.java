package io.weft.client.read;

import io.weft.client.context.Call;
import io.weft.protocol.net.Backoff;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.net.Silences;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Asks the {@code ARCHIVE} service of the index servers, for one loop. Like questions go to the same server, whose cache has their files. */
public final class ArchiveClient {
    private final Loop loop;
    private final Silences silences;
    private final Supplier<List<String>> servers;
    private final Sessions sessions;

    /** Rises whenever a server fails. */
    private int turn;

    private boolean closed;

    /** Decides when an attempt begins, if at all, and gives it a task to run at its end. */
    interface Gate {
        void pass(Consumer<Runnable> attempt);
    }

    ArchiveClient(Loop loop, Silences silences, Supplier<List<String>> servers) {
        this.silences = silences;
        this.loop = loop;
        this.servers = servers;
        this.sessions = new Sessions(loop, new Routes());
    }

    /** It tries one server after another for a while, with ever more patience. {@code affinity} is any number that picks the first. */
    public <R> Call<R> call(Request<R> request, int affinity) {
        return call(request, affinity, attempt -> attempt.accept(() -> {}));
    }

    <R> Call<R> call(Request<R> request, int affinity, Gate gate) {
        return (onReply, onFailure) -> new Question<>(request, affinity, gate, onReply, onFailure).ask();
    }

    /** Whether a server has just said that its reads wait for their turn, as under a quota. */
    boolean isKeptWaiting() {
        return sessions.isKeptWaiting();
    }

    void close() {
        closed = true;
        sessions.close();
    }

    private final class Question<R> {
        private final Request<R> request;
        private final int affinity;
        private final Gate gate;
        private final Consumer<R> onReply;
        private final Consumer<Failure> onFailure;
        private final Backoff pause = new Backoff(ChunkSource.TICK_NS / 4, 10 * ChunkSource.TICK_NS);

        /** It moves on by the time spent at the gate. */
        private long startNs = loop.nowNs();

        Question(Request<R> request, int affinity, Gate gate, Consumer<R> onReply, Consumer<Failure> onFailure) {
            this.request = request;
            this.affinity = affinity;
            this.gate = gate;
            this.onReply = onReply;
            this.onFailure = onFailure;
        }

        void ask() {
            long arrivedNs = loop.nowNs();
            gate.pass(atEnd -> {
                startNs += loop.nowNs() - arrivedNs;
                attempt(atEnd);
            });
        }

        private void attempt(Runnable atEnd) {
            List<String> known = closed ? List.of() : servers.get();
            int asked = turn;
            if (known.isEmpty()) {
                atEnd.run();
                loop.execute(() -> retry(
                        asked,
                        closed
                                ? ReadLoop.CLOSED
                                : new Failure(
                                        Failure.Code.UNREACHABLE,
                                        "no broker is up: check the cluster with `weft status`")));
                return;
            }
            int first = Math.floorMod((long) affinity + asked, known.size());
            Endpoint server =
                    new Endpoint(known.get(silences.next(known, first, any -> false, loop.nowNs())), Service.ARCHIVE);
            sessions.to(server)
                    .waitingItsTurn()
                    .call(
                            request,
                            Times.RELAYED_CALL_NS + loop.nowNs() - startNs,
                            reply -> {
                                atEnd.run();
                                onReply.accept(reply);
                            },
                            failure -> {
                                atEnd.run();
                                retry(asked, failure);
                            });
        }

        private void retry(int asked, Failure failure) {
            turn = failure.isPassing() && turn == asked ? asked + 1 : turn;
            if (failure.isPassing() && loop.nowNs() - startNs < ReadLoop.TIMEOUT_NS) {
                loop.schedule(pause.nextNs(), this::ask);
            } else {
                onFailure.accept(failure);
            }
        }
    }
}
