package io.weft.node.http;

import io.weft.core.host.Host;
import io.weft.core.store.DiskLoops;
import io.weft.node.http.MessageParser.Line;
import io.weft.protocol.net.Loop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses large bodies beside the API's loop, where that would be most of the work. A parser's messages count in no share of memory, so
 * it takes its next body only once the loop has taken them over.
 */
final class Parsers {
    /** A smaller body is parsed in about the time that handing it over takes. */
    private static final int LARGE_BYTES = 4 << 10;

    private static final int MOST_THREADS = 4;

    /** What the bodies' share must have for each parser, which is several times what the largest body can become. */
    private static final int SHARE_FOR_A_THREAD_BYTES = 64 << 20;

    private final DiskLoops threads;

    Parsers(Host host, Loop loop, long shareBytes) {
        long fitting = Math.min(Runtime.getRuntime().availableProcessors() / 2, shareBytes / SHARE_FOR_A_THREAD_BYTES);
        threads = new DiskLoops(host, loop, "http-parse", (int) Math.max(1, Math.min(MOST_THREADS, fitting)));
    }

    /** The result comes on the API's loop. */
    CompletableFuture<List<Line>> parse(int bodyBytes, Supplier<List<Line>> parser) {
        Parse parse = new Parse(parser);
        if (bodyBytes < LARGE_BYTES) {
            DiskLoops.runHere(parse);
        } else {
            threads.submit(parse);
        }
        return parse.taken.thenCompose(taken -> parse.lines);
    }

    private static final class Parse implements DiskLoops.Job {
        private final Supplier<List<Line>> parser;
        private final CompletableFuture<List<Line>> lines = new CompletableFuture<>();
        private final CompletableFuture<Boolean> taken = new CompletableFuture<>();

        Parse(Supplier<List<Line>> parser) {
            this.parser = parser;
        }

        @Override
        public void run() {
            lines.completeAsync(parser, Runnable::run);
        }

        @Override
        public void onDone(@Nullable IOException failure) {
            taken.complete(true);
        }
    }
}
