package io.weft.node.http;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.core.Node;
import io.weft.core.api.FrontRoutes;
import io.weft.core.context.Cluster;
import io.weft.core.view.Member;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Session;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The groups' streams that this node serves. It brings each commit to its stream, here or on another node. */
final class Members {
    private static final Failure LEFT = new Failure(
            Failure.Code.FENCED,
            "the stream that gave this receipt has ended, so its keys have left it: join again, and commit while the stream is open");

    private final Loop loop;
    private final int nodeId;
    private final Node node;
    private final Supplier<Weft> weft;
    private final Sessions others;
    private final Map<Long, GroupStream> streams = new HashMap<>();

    /** Those that are open, or joining or leaving, and when each will have left. */
    private final Map<Exchange, CompletableFuture<?>> present = new LinkedHashMap<>();

    private boolean isStopping;

    /** From the node that a user has sent a commit to, which has checked the right to the group. It may be repeated. */
    @Tag(0x3D6B90E7)
    record CommitReceipt(String group, long user, MemberReceipt receipt, boolean wantsMore) implements Request<Done> {
        @Override
        public int release() {
            return 6;
        }
    }

    Members(Loop loop, int nodeId, Node node, Supplier<Weft> weft) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.node = node;
        this.weft = weft;
        this.others = new Sessions(loop, new Routes());
        node.front().onRequest(CommitReceipt.class, this::onForwarded);
    }

    int nodeId() {
        return nodeId;
    }

    void admit(Exchange exchange, CompletableFuture<?> left) {
        if (isStopping) {
            throw stopping();
        }
        present.put(exchange, left);
        left.thenRun(() -> present.remove(exchange));
    }

    /** Ends each stream, so that its keys need not wait for the session timeout. */
    CompletableFuture<?> leaveAll() {
        isStopping = true;
        CompletableFuture<?> left = CompletableFuture.allOf(present.values().toArray(CompletableFuture<?>[]::new));
        for (Exchange exchange : List.copyOf(present.keySet())) {
            exchange.fail(stopping());
            exchange.channel().close();
        }
        return left;
    }

    private static ApiException stopping() {
        return Problem.UNAVAILABLE.because("this node is stopping: join at another");
    }

    /** The number is random, so that no stream of a later run of this node has it. */
    long add(GroupStream stream) {
        long number = loop.random().nextLong(Long.MAX_VALUE);
        streams.put(number, stream);
        return number;
    }

    void remove(long number) {
        streams.remove(number);
    }

    CompletableFuture<String> commit(Principal caller, String group, MemberReceipt receipt, boolean wantsMore) {
        GroupStream.requireGroup(caller, group);
        CommitReceipt commit = new CommitReceipt(group, caller.id(), receipt, wantsMore);
        return (receipt.node() == nodeId ? commitHere(commit) : forward(commit)).handle((done, thrown) -> {
            if (thrown != null) {
                throw ApiException.ofChange(thrown);
            }
            return "{}";
        });
    }

    private CompletableFuture<?> commitHere(CommitReceipt commit) {
        GroupStream stream = streams.get(commit.receipt().stream());
        if (stream == null) {
            return failedFuture(new WeftException(LEFT));
        } else if (!stream.isOf(commit.group(), commit.user())) {
            return failedFuture(
                    new WeftException(Failure.Code.INVALID, "that receipt is of another group, or of another user"));
        }
        return stream.commit(commit.receipt(), commit.wantsMore());
    }

    /** Only the group can say that a member whose node does not answer has lost its keys. */
    private CompletableFuture<?> forward(CommitReceipt commit) {
        CompletableFuture<Done> answer = new CompletableFuture<>();
        Member home = node.view().members().get(commit.receipt().node());
        if (home == null || !home.up()) {
            return failIfLeft(commit, new Failure(Failure.Code.UNREACHABLE, "it is down"));
        }
        Session session = others.to(new Endpoint(home.address(), Service.FRONT));
        session.call(commit, Times.LONG_CALL_NS, answer::complete, failure -> {
            if (failure.code() == Failure.Code.UNREACHABLE) {
                session.close();
                failIfLeft(commit, failure).exceptionally(answer::completeExceptionally);
            } else {
                answer.completeExceptionally(new WeftException(failure));
            }
        });
        return answer;
    }

    /** It fails in any case. */
    private CompletableFuture<Boolean> failIfLeft(CommitReceipt commit, Failure silence) {
        return weft.get().groups().describeAsync(commit.group()).handle((group, thrown) -> {
            boolean hasLeft = thrown == null
                    ? group.members().stream()
                            .noneMatch(member -> member.id() == commit.receipt().member())
                    : ApiException.codeOf(thrown) == Failure.Code.NOT_FOUND;
            throw hasLeft
                    ? new WeftException(LEFT)
                    : new WeftException(
                            Failure.Code.UNREACHABLE,
                            "node " + commit.receipt().node() + " serves this member, and does not answer ("
                                    + silence.message() + "): repeat the commit");
        });
    }

    private void onForwarded(Cluster cluster, CommitReceipt commit, Reply<Done> reply) {
        if (!FrontRoutes.isAdmin(reply)) {
            return;
        }
        CompletableFuture.completedFuture(commit)
                .thenComposeAsync(this::commitHere, loop)
                .whenCompleteAsync(
                        (done, thrown) -> {
                            if (thrown == null) {
                                reply.send(new Done());
                            } else {
                                // Only silence is to count as unreachable.
                                Failure.Code code = ApiException.codeOf(thrown);
                                reply.fail(
                                        code == null || code == Failure.Code.UNREACHABLE
                                                ? Failure.Code.UNAVAILABLE
                                                : code,
                                        String.valueOf(
                                                ApiException.unwrap(thrown).getMessage()));
                            }
                        },
                        cluster.loop());
    }
}
