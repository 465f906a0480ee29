package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.client.Weft;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        description =
                "Lists the open transactions, oldest first, with the segments that each keeps from being trimmed.")
final class TransactionsCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    record Row(String name, int ageMs, int timeoutMs, int batches, int messages, long bytes, int pinnedSegments) {
        static Row of(OpenTransaction open) {
            return new Row(
                    open.id().transactor(),
                    open.ageMs(),
                    open.timeoutMs(),
                    open.batches(),
                    open.messages(),
                    open.bytes(),
                    open.pinnedSegments());
        }

        List<?> cells() {
            return List.of(name, ageMs, timeoutMs, batches, messages, bytes, pinnedSegments);
        }
    }

    @Override
    public Integer call() throws IOException {
        List<Row> rows;
        try (Weft weft = server.connect()) {
            rows = weft.admin().transactions().list().join().stream()
                    .map(Row::of)
                    .toList();
        }
        if (json) {
            Output.json(rows);
        } else {
            Output.table(
                    "NAME AGE_MS TIMEOUT_MS BATCHES MESSAGES BYTES PINNED_SEGMENTS",
                    rows.stream().map(Row::cells).toList());
        }
        return 0;
    }
}
