package io.weft.kafka;

import io.weft.client.Internals;
import io.weft.client.Log;
import io.weft.client.Weft;
import io.weft.kafka.common.Budget;
import io.weft.kafka.fetch.BlockCache;
import io.weft.kafka.fetch.FetchHandler;
import io.weft.kafka.offset.PartitionExtents;
import io.weft.kafka.produce.BusyProducers;
import io.weft.kafka.produce.IssuedIds;
import io.weft.kafka.produce.OpenQueues;
import io.weft.kafka.produce.Producer;
import io.weft.kafka.produce.Unpacker;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.memory.MemoryUse;
import io.weft.protocol.net.netty.NettyLoop;
import io.weft.protocol.quota.Direction;
import io.weft.protocol.quota.Throttle;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One loop that serves connections, with a Weft client on that same loop, so a batch never changes threads.
 *
 * @param requests holds their bytes, from when their size is read until they are answered
 * @param lookups what is read of groups, until it is encoded
 */
record Lane(
        NettyLoop loop,
        Control control,
        RequestQueue requests,
        UserGate users,
        UnreadAtClose unreadAtClose,
        FetchQuota reads,
        RequestParser parser,
        Budget lookups,
        Producer.Context producing,
        FetchHandler.Context fetching) {
    static Lane of(NettyLoop loop, KafkaListener.Options options, Control control, BlockCache cache) {
        Weft weft = Internals.inNode(List.of(loop), options.nodeAddress());
        Log log = weft.log();
        MemoryShare requests = options.memory().share(MemoryUse.KAFKA_REQUESTS);
        MemoryShare producers = options.memory().share(MemoryUse.KAFKA_PRODUCERS);
        MemoryShare fetches = options.memory().share(MemoryUse.KAFKA_FETCHES);
        RequestQueue queue = new RequestQueue(loop, new Budget(loop, requests, 2 * options.threads()));
        PartitionExtents extents = new PartitionExtents(loop, log, control.topics, options.epochs());
        return new Lane(
                loop,
                control,
                queue,
                new UserGate(loop, new Throttle(loop, options.accounts(), Direction.PUBLISH), queue::bytesPerS),
                new UnreadAtClose(loop),
                new FetchQuota(new Throttle(loop, options.accounts(), Direction.READ)),
                new RequestParser(new Budget(loop, requests, 2 * options.threads())),
                new Budget(loop, options.memory().share(MemoryUse.KAFKA_RESPONSES), options.threads()),
                new Producer.Context(
                        loop,
                        weft,
                        IssuedIds.of(weft, options.history()),
                        control.listeners,
                        control.topics,
                        extents,
                        new Unpacker(),
                        cache.produced(),
                        new Budget(loop, requests, 2 * options.threads()),
                        new BusyProducers(weft),
                        new OpenQueues(loop, producers, producers.limitBytes() / 16 * 11 / options.threads()),
                        options.shared()),
                new FetchHandler.Context(
                        loop,
                        log,
                        extents,
                        control.topics,
                        cache,
                        new Budget(loop, options.memory().share(MemoryUse.KAFKA_RESPONSES), options.threads()),
                        options.memory().share(MemoryUse.KAFKA_RECORDS).frameQueue(),
                        new Budget(loop, fetches, 2 * options.threads()),
                        new Budget(loop, fetches, 2 * options.threads()),
                        options.shared(),
                        options.epochs()));
    }

    /** Completes as the future does, on this lane. */
    <T> CompletableFuture<T> after(CompletableFuture<T> future) {
        return future.whenCompleteAsync((value, thrown) -> {}, loop::execute);
    }
}
