package io.weft.core.access;

import io.weft.core.api.FrontRoutes;
import io.weft.core.api.PendingChange;
import io.weft.core.api.RequestLimiter;
import io.weft.core.context.Agent;
import io.weft.core.context.Cluster;
import io.weft.protocol.admin.AccessMessages;
import io.weft.protocol.admin.AccessMessages.AddUser;
import io.weft.protocol.admin.AccessMessages.ListUsers;
import io.weft.protocol.admin.AccessMessages.RevokeUser;
import io.weft.protocol.admin.AccessMessages.Rights;
import io.weft.protocol.admin.AccessMessages.User;
import io.weft.protocol.admin.AccessMessages.Users;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import io.weft.protocol.time.Times;
import io.weft.protocol.wire.Done;
import io.weft.protocol.wire.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the {@link UserTable}, and the clients that it has admitted.
 *
 * <p>Credentials that the copy lacks are denied only after the root has been asked since they arrived, so a new token works
 * at once on every node. While anyone is admitted the copy is refreshed twice a second, and the connections of a revoked
 * user end then. With nobody admitted it is not kept up, and not believed. A node that cannot reach the root goes on with
 * its copy for 15 s, and then ends its users' connections. Too many undecided clients are refused as unavailable.
 *
 * <p>Every node keeps all users, so the one that is asked to add a user refuses if its own memory would not hold them.
 */
public final class Authenticator {
    /** From when the root was asked. A revocation that this node has missed is older than that by no more. */
    private static final long TRUST_NS = 15_000_000_000L;

    private static final int MAX_WAITING = 50_000;
    private static final String WITHOUT_ROOT =
            ". Users are kept by the root. While that has no leader, `weft status`, `weft admin start-without` and `weft admin recover` work with a node's certificate in place of a token: --tls-cert node-1.pem --tls-key node-1.key";

    private static final Failure UNKNOWN = new Failure(
            Failure.Code.DENIED, "the token or certificate is not known here, or was revoked. See `weft tokens list`");

    private static final Failure REVOKED =
            new Failure(Failure.Code.DENIED, "the credentials were revoked. Ask for new ones");

    // What a user takes on the heap, here and in the root together.
    private static final int USER_BYTES = 1024;
    private static final int NAME_BYTES = 128;

    private final Loop loop;
    private final MemoryShare memory;
    private final Set<Visit> admitted = new LinkedHashSet<>();
    private Map<String, UserPrincipal> byProof = Map.of();
    private List<Question> waiting = new ArrayList<>();
    private @Nullable Cluster cluster;
    private long version = -1;
    private boolean keptUp;
    private long confirmedNs;
    private boolean asking;

    /** Waits for the answer to a request that the root has yet to be sent. */
    private interface Question {
        /** {@code doubt} is null if the copy is now at least as new as the question. */
        void decide(@Nullable Failure doubt);
    }

    /** One connection of a client. */
    private static final class Visit {
        final String proof;
        final Consumer<Principal> onAdmitted;
        final Consumer<Failure> onRefused;

        @Nullable
        UserPrincipal principal;

        boolean gone;

        Visit(String proof, Consumer<Principal> onAdmitted, Consumer<Failure> onRefused) {
            this.proof = proof;
            this.onAdmitted = onAdmitted;
            this.onRefused = onRefused;
        }
    }

    /** Also routes the requests that manage users. */
    public Authenticator(Agent agent, FrontRoutes front, MemoryShare memory) {
        this.loop = front.loop();
        this.memory = memory;
        front.onChange(AddUser.class, this::add);
        front.forwardAdmin(RevokeUser.class, request -> request);
        front.onRequest(
                ListUsers.class, new RequestLimiter<ListUsers, Users>(1, FrontRoutes.asAdmin(request -> request)));
        agent.onJoined(loop, joined -> {
            cluster = joined;
            loop.every(Times.SLOW_TICK_NS, () -> {
                if (isStale()) {
                    dismiss(visit -> true, cannotCheck("it has not heard from the root for 15 s" + WITHOUT_ROOT));
                }
                keptUp &= !admitted.isEmpty();
                if (keptUp) {
                    ask(joined);
                }
            });
        });
    }

    /**
     * Decides on a client, from any thread. {@code onRefused} can also follow {@code onAdmitted}, at a revocation.
     *
     * @param certificateName the common name in a certificate that the cluster's CA signed. It counts if there is no token
     * @return what to run when the connection has ended
     */
    public Runnable check(
            String token, String certificateName, Consumer<Principal> onAdmitted, Consumer<Failure> onRefused) {
        String proof = proof(token.isEmpty() ? "" : AccessMessages.hash(token), certificateName);
        Visit visit = new Visit(proof, onAdmitted, onRefused);
        loop.execute(() -> arrive(visit));
        return () -> loop.execute(() -> {
            visit.gone = true;
            admitted.remove(visit);
        });
    }

    /**
     * Goes on only if a copy that is newer than this call would let a client read no more than its connection may.
     * Only a certificate can have come back with more rights. Call it on the front's loop.
     */
    public void confirmReadRights(Principal client, Runnable onCurrent, Consumer<Failure> onRefused) {
        if (!(client instanceof UserPrincipal admittedAs)
                || !admittedAs.user().tokenHash().isEmpty()
                || client.mayAll(Principal.Right.READ)) {
            onCurrent.run();
            return;
        }
        askAbout(doubt -> {
            if (doubt != null) {
                onRefused.accept(doubt);
            } else if (client.equals(byProof.get(proof("", admittedAs.user().name())))) {
                onCurrent.run();
            } else {
                onRefused.accept(REVOKED);
            }
        });
    }

    private void add(Cluster joined, AddUser request, PendingChange<Done> change) {
        refresh(
                joined,
                () -> {
                    User user = request.user();
                    boolean isRepeat = byProof.containsKey(proof(user.tokenHash(), user.name()));
                    if (!isRepeat && memory.usedBytes() + bytes(user) > memory.limitBytes()) {
                        change.fail(memory.refusal(Failure.Code.FULL, "revoke some, or use prefixes such as orders.*"));
                    } else {
                        change.submit(request);
                    }
                },
                change::fail);
    }

    private static long bytes(User user) {
        Rights rights = user.rights();
        return USER_BYTES
                + Stream.of(rights.publish(), rights.read(), rights.groups())
                        .flatMap(List::stream)
                        .mapToLong(name -> NAME_BYTES + 2L * name.length())
                        .sum();
    }

    private static String proof(String tokenHash, String name) {
        return tokenHash.isEmpty() ? "certificate " + name : "token " + tokenHash;
    }

    private void arrive(Visit visit) {
        if (!admit(visit)) {
            askAbout(doubt -> {
                if (!admit(visit)) {
                    visit.onRefused.accept(doubt == null ? UNKNOWN : doubt);
                }
            });
        }
    }

    private void askAbout(Question question) {
        if (cluster == null || waiting.size() >= MAX_WAITING) {
            question.decide(
                    cannotCheck(cluster == null ? "it has not joined its cluster" + WITHOUT_ROOT : "it is busy"));
            return;
        }
        waiting.add(question);
        ask(cluster);
    }

    private boolean admit(Visit visit) {
        UserPrincipal principal = keptUp && !isStale() ? byProof.get(visit.proof) : null;
        if (principal != null && !visit.gone) {
            visit.principal = principal;
            admitted.add(visit);
            visit.onAdmitted.accept(principal);
        }
        return principal != null;
    }

    private boolean isStale() {
        return loop.nowNs() - confirmedNs > TRUST_NS;
    }

    private void ask(Cluster joined) {
        if (asking) {
            return;
        }
        asking = true;
        List<Question> asked = waiting;
        waiting = new ArrayList<>();
        long askedNs = loop.nowNs();
        refresh(
                joined,
                () -> {
                    keptUp = true;
                    confirmedNs = askedNs;
                    decide(joined, asked, isStale() ? cannotCheck("the root answers too slowly") : null);
                },
                failure -> decide(joined, asked, cannotCheck(failure.message() + WITHOUT_ROOT)));
    }

    private void decide(Cluster joined, List<Question> asked, @Nullable Failure doubt) {
        asked.forEach(question -> question.decide(doubt));
        // The pause bounds how often wrong credentials can make a node ask the root.
        loop.schedule(Times.URGENT_RETRY_NS, () -> {
            asking = false;
            if (!waiting.isEmpty()) {
                ask(joined);
            }
        });
    }

    /** A reply may be overtaken by that of a later question. */
    private void refresh(Cluster joined, Runnable onDone, Consumer<Failure> onFailure) {
        long known = version;
        joined.askRoot(
                new ListUsers(known),
                users -> {
                    if (users.version() != known && (version == known || users.version() > version)) {
                        adopt(users);
                    }
                    onDone.run();
                },
                onFailure);
    }

    private void adopt(Users users) {
        memory.take(users.users().stream().mapToLong(Authenticator::bytes).sum() - memory.usedBytes());
        version = users.version();
        byProof = new HashMap<>();
        for (User user : users.users()) {
            byProof.put(proof(user.tokenHash(), user.name()), new UserPrincipal(user));
        }
        dismiss(visit -> !Objects.equals(byProof.get(visit.proof), visit.principal), REVOKED);
    }

    private void dismiss(Predicate<Visit> chosen, Failure why) {
        for (Visit visit : admitted.stream().filter(chosen).toList()) {
            admitted.remove(visit);
            visit.onRefused.accept(why);
        }
    }

    private static Failure cannotCheck(String reason) {
        return new Failure(Failure.Code.UNAVAILABLE, "this node cannot check credentials now: " + reason);
    }
}
