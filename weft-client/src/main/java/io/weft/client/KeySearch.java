package io.weft.client;

import io.weft.protocol.feed.Slots;
import io.weft.protocol.wire.Failure;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** One read of a topic for some {@link KeyQuery}s of one kind. It reads only their keys' slots, and for a single key uses the archive's index. */
final class KeySearch {
    private final List<KeyQuery> queries;
    private final Map<ByteBuffer, List<Finding>> byKey = new LinkedHashMap<>();
    private Runnable cancel = () -> {};

    private static final class Finding {
        final KeyQuery query;
        OptionalLong position = OptionalLong.empty();

        Finding(KeyQuery query) {
            this.query = query;
        }
    }

    KeySearch(List<KeyQuery> queries) {
        this.queries = queries;
    }

    boolean isSharedBy(KeyQuery.Kind kind) {
        return kind.mayShare() && queries.get(0).kind().equals(kind);
    }

    void start(Weft weft, Consumer<KeyQuery> askAgain, Runnable onEnded) {
        KeyQuery first = queries.get(0);
        BitSet slots = new BitSet();
        long from = first.from();
        long to = first.to();
        for (KeyQuery query : queries) {
            byKey.computeIfAbsent(ByteBuffer.wrap(query.key()), key -> new ArrayList<>(1))
                    .add(new Finding(query));
            slots.set(Message.slotOf(query.key()));
            from = Math.min(from, query.from());
            to = Math.max(to, query.to());
        }
        TopicScan scan = new TopicScan(weft, first.topic(), Slots.where(slots::get), from, to);
        if (first.kind().asStored()) {
            scan.readAsStored();
        } else {
            scan.readReplacements();
            if (byKey.size() == 1) {
                scan.readOnly(first.key());
            }
        }
        cancel = scan.start(
                this::onMessage,
                weft.homeLoop().loop()::afterTurn,
                () -> {
                    onEnded.run();
                    byKey.values()
                            .forEach(findings -> findings.forEach(
                                    each -> each.query.onFound().accept(each.position)));
                },
                cause -> {
                    onEnded.run();
                    if (queries.size() > 1 && cause.code() == Failure.Code.TRIMMED) {
                        // What is gone may concern only some of them.
                        queries.forEach(query -> askAgain.accept(query.alone()));
                    } else {
                        queries.forEach(query -> query.onFailure().accept(cause));
                    }
                });
    }

    /** Returns whether it has ended. */
    boolean endIfUnwanted() {
        boolean unwanted = queries.stream().noneMatch(KeyQuery::isWanted);
        if (unwanted) {
            cancel.run();
        }
        return unwanted;
    }

    private void onMessage(MessageView message) {
        for (Finding finding : byKey.getOrDefault(message.key(), List.of())) {
            if (finding.query.matches(message)) {
                finding.position = OptionalLong.of(message.position());
            }
        }
    }
}
