package io.weft.client;

import io.weft.client.context.Call;
import io.weft.client.read.ArchiveSource;
import io.weft.client.read.AssignedSlots;
import io.weft.client.read.ReadChunk;
import io.weft.protocol.archive.ArchiveMessages.Archived;
import io.weft.protocol.archive.ArchiveMessages.ReadArchive;
import io.weft.protocol.archive.ArchiveMessages.Wanted;
import io.weft.protocol.feed.Filter;
import io.weft.protocol.feed.Slots;
import io.weft.protocol.net.Principal;
import io.weft.protocol.wire.Failure;
import io.weft.protocol.wire.MalformedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/**
 * Not for applications: how the Kafka listener reads one partition's archived messages, with their offsets.
 *
 * @hidden
 */
public record KafkaArchive(Log log, String topic, int partition) {
    /**
     * Shows the next messages of a range, on the client's loop. It gives the position up to which those are all, which is {@code from} if
     * the log is to be read instead.
     */
    public CompletableFuture<Long> read(long from, long to, int maxBytes, ObjLongConsumer<MessageView> viewer) {
        Wanted wanted =
                new Wanted(new Filter(List.of(topic), Slots.ALL), Principal.UNKNOWN_SCOPE, false, partition, List.of());
        Call<Archived> call =
                log.home.archive().call(new ReadArchive(wanted, from, to, maxBytes, 2 * maxBytes), topic.hashCode());
        return Weft.start(
                log.home.loop(),
                (onEnd, onFailure) -> call.start(
                        answer -> {
                            try {
                                show(ArchiveSource.decode(from, answer), answer.offsets(), viewer);
                                onEnd.accept(answer.end());
                            } catch (MalformedException e) {
                                onFailure.accept(new Failure(Failure.Code.UNAVAILABLE, e.toString()));
                            }
                        },
                        onFailure));
    }

    private static void show(ReadChunk chunk, long[] offsets, ObjLongConsumer<MessageView> viewer) {
        Cursor cursor = new Cursor(new AssignedSlots(Slots.ALL));
        cursor.reset(chunk.firstPosition());
        cursor.begin(chunk);
        for (int message = 0; cursor.find(); cursor.pass()) {
            viewer.accept(cursor, offsets[message++]);
        }
    }
}
