package io.weft.core.archive;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.weft.core.context.Cluster;
import io.weft.core.host.NodeSettings.Role;
import io.weft.core.host.Steps;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Principal;
import io.weft.protocol.net.Reply;
import io.weft.protocol.net.Routes;
import io.weft.protocol.net.Service;
import io.weft.protocol.net.Sessions;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.Request;
import io.weft.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Reads objects through other nodes while this node's own way to the store fails, or leads to another store. It belongs to one loop.
 *
 * <p>An object counts as missing if a store lacks it that has given others, or if most of the nodes that were asked say so.
 */
public final class RelayedReads {
    private static final int MOST_PEERS = 4;
    private static final int PIECE_BYTES = 1 << 20;
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{1,64}/[0-9a-f]{12}-[0-9a-z.-]{1,256}");

    private final Cluster cluster;
    private final Sessions sessions;
    private final Function<ReadObject, CompletableFuture<ByteBuf>> own;

    /** The node that has answered since the own store last did. */
    private @Nullable Endpoint detour;

    private boolean isProbing;
    private boolean hasFoundAny;

    /** One node's request to another's {@code ARCHIVE} service, which answers from its own store alone. */
    @Tag(0xBAC4B030)
    record ReadObject(String name, long offset, int length) implements Request<Piece> {
        @Override
        public int release() {
            return 5;
        }
    }

    /** It is short if the object ends before. */
    record Piece(byte[] bytes) {}

    RelayedReads(Cluster cluster, Function<ReadObject, CompletableFuture<ByteBuf>> own) {
        this.cluster = cluster;
        this.sessions = new Sessions(cluster.loop(), new Routes());
        this.own = own;
    }

    /** Whether a node with these roles has the {@code ARCHIVE} service. */
    public static boolean isServedBy(Collection<Role> roles) {
        return !Collections.disjoint(roles, Set.of(Role.BROKER, Role.RELAY, Role.SEQUENCER));
    }

    void serve(Routes routes) {
        routes.onRequest(ReadObject.class, (ReadObject read, Reply<Piece> reply) -> {
            if (reply.session().connection().principal() != Principal.TRUSTED) {
                reply.fail(Failure.Code.DENIED, "only nodes may read the archive's objects");
            } else if (!NAME.matcher(read.name).matches()
                    || read.offset < 0
                    || read.length < 1
                    || read.length > PIECE_BYTES) {
                reply.fail(Failure.Code.INVALID, "that is no piece of an archive's object");
            } else {
                readOwn(read).whenComplete((bytes, thrown) -> {
                    if (thrown != null) {
                        reply.fail(Steps.cause(thrown));
                    } else {
                        reply.send(new Piece(ByteBufUtil.getBytes(bytes)));
                        bytes.release();
                    }
                });
            }
        });
    }

    /** As {@link io.weft.core.host.FileStore#get}. */
    CompletableFuture<ByteBuf> get(ReadObject read) {
        if (detour == null) {
            return readAnywhere(read);
        }
        CompletableFuture<ByteBuf> relayed = readThrough(detour, read);
        probe(read.name);
        return relayed.exceptionallyCompose(thrown -> {
            detour = null;
            return readAnywhere(read);
        });
    }

    private void probe(String name) {
        if (!isProbing) {
            isProbing = true;
            readOwn(new ReadObject(name, 0, 1))
                    .thenAccept(ByteBuf::release)
                    .whenComplete(
                            (done, thrown) -> cluster.loop().schedule(Times.LONG_RETRY_NS, () -> isProbing = false));
        }
    }

    private CompletableFuture<ByteBuf> readOwn(ReadObject read) {
        return own.apply(read).thenApply(bytes -> {
            hasFoundAny = true;
            detour = null;
            return bytes;
        });
    }

    private CompletableFuture<ByteBuf> readAnywhere(ReadObject read) {
        return readOwn(read)
                .exceptionallyCompose(thrown -> hasFoundAny && isMissing(Steps.cause(thrown))
                        ? failedFuture(thrown)
                        : askInTurn(peers().iterator(), read, new ArrayList<>(List.of(Steps.cause(thrown)))));
    }

    private CompletableFuture<ByteBuf> askInTurn(Iterator<Endpoint> peers, ReadObject read, List<Failure> failures) {
        if (!peers.hasNext()) {
            boolean isGone = failures.stream().filter(RelayedReads::isMissing).count() * 2 > failures.size();
            failures.removeIf(failure -> isMissing(failure) != isGone);
            return failedFuture(new Steps.Stopped(failures.get(0)));
        }
        Endpoint peer = peers.next();
        return readThrough(peer, read)
                .thenApply(bytes -> {
                    if (detour == null) {
                        LoggerFactory.getLogger(RelayedReads.class)
                                .warn(
                                        "Reading the archive through another node, since here: {}",
                                        failures.get(0).message());
                    }
                    detour = peer;
                    return bytes;
                })
                .exceptionallyCompose(thrown -> {
                    failures.add(Steps.cause(thrown));
                    return askInTurn(peers, read, failures);
                });
    }

    private List<Endpoint> peers() {
        List<Endpoint> all = cluster.view().members().values().stream()
                .filter(member -> member.up() && member.id() != cluster.self().id() && isServedBy(member.roles()))
                .map(member -> new Endpoint(member.address(), Service.ARCHIVE))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.rotate(all, cluster.loop().random().nextInt());
        return all.subList(0, Math.min(MOST_PEERS, all.size()));
    }

    private CompletableFuture<ByteBuf> readThrough(Endpoint peer, ReadObject read) {
        ByteBuf whole = Unpooled.buffer();
        return Steps.repeat(cluster.loop(), () -> {
                    int length = Math.min(PIECE_BYTES, read.length - whole.writerIndex());
                    CompletableFuture<Piece> answer = new CompletableFuture<>();
                    sessions.to(peer)
                            .call(
                                    new ReadObject(read.name, read.offset + whole.writerIndex(), length),
                                    Times.LONG_CALL_NS,
                                    answer::complete,
                                    Steps.failing(answer));
                    return answer.thenApply(piece ->
                            whole.writeBytes(piece.bytes).writerIndex() < read.length && piece.bytes.length == length);
                })
                .thenApply(done -> whole);
    }

    private static boolean isMissing(Failure failure) {
        return failure.code() == Failure.Code.NOT_FOUND;
    }
}
