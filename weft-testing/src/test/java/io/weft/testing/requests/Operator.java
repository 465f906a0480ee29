package io.weft.testing.requests;

import io.weft.client.Admin;
import io.weft.client.Groups;
import io.weft.client.Publisher;
import io.weft.client.Reader;
import io.weft.client.ReaderBuilder;
import io.weft.client.Weft;
import io.weft.client.WeftException;
import io.weft.protocol.net.Endpoint;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.OneCall;
import io.weft.protocol.net.Service;
import io.weft.protocol.wire.Request;
import io.weft.testing.cluster.SimCluster;
import io.weft.testing.sim.SimMachine;
import io.weft.testing.store.AnyRaise;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A simulated cluster of three voters and two other nodes, and one client whose calls are waited for. */
final class Operator {
    static final String GROUP = "billing";

    final SimCluster cluster = new SimCluster(1, 1);
    final SimMachine machine;
    final Weft weft;
    final Admin admin;
    final Groups groups;
    private final Publisher publisher;

    Operator() {
        cluster.addNode("broker,sequencer");
        cluster.addNode("sequencer");
        AnyRaise.allowedIn(cluster).set("shards", "4").start();
        machine = cluster.clientMachine("operator");
        weft = cluster.client("operator");
        admin = weft.admin();
        groups = weft.groups();
        publisher = await(cluster.client("publisher").publisher().openAsync());
        publish(100);
    }

    <T> T await(CompletableFuture<T> call) {
        return cluster.await(call);
    }

    /** Waits for a call that must fail. */
    WeftException failure(CompletableFuture<?> call) {
        Throwable thrown = await(call.handle((reply, failure) -> failure));
        if (thrown == null) {
            throw new AssertionError("the call succeeded");
        }
        return (WeftException) (thrown instanceof WeftException ? thrown : thrown.getCause());
    }

    void run(int seconds) {
        cluster.world().run(Duration.ofSeconds(seconds));
    }

    void publish(int messages) {
        for (int i = 0; i < messages; i++) {
            publisher.publish("orders", new byte[1]);
        }
        await(publisher.flushAsync());
    }

    Reader member(UnaryOperator<ReaderBuilder> terms) {
        return await(terms.apply(weft.reader().group(GROUP)).openAsync());
    }

    /** Asks node 1 once, for what the client has no call that does not block. */
    <R> R ask(Request<R> request) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        Loop loop = machine.newLoop();
        Endpoint front = new Endpoint(cluster.machine(1).address(), Service.FRONT);
        loop.execute(() -> OneCall.send(
                loop,
                front,
                request,
                Duration.ofSeconds(10).toNanos(),
                answer::complete,
                failure -> answer.completeExceptionally(new AssertionError(failure))));
        return await(answer);
    }
}
