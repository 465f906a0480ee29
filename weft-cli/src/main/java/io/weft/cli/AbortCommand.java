package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Weft;
import io.weft.protocol.transaction.TransactionMessages;
import io.weft.protocol.transaction.TransactionMessages.OpenTransaction;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "abort", description = "Aborts a transactor's open transaction. Its program can begin another.")
final class AbortCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "NAME", description = "The transactor's name, as `weft transactions` shows it.")
    private String name = "";

    @Override
    public Integer call() {
        UsageException.require(TransactionMessages.isValidName(name), TransactionMessages.NAME_RULE);
        try (Weft weft = server.connect()) {
            OpenTransaction aborted = weft.admin()
                    .transactions()
                    .abort(name)
                    .join()
                    .orElseThrow(() -> new IllegalStateException(
                            "the transactor '" + name + "' has no open transaction: see `weft transactions`"));
            System.err.println("Aborted the transaction of " + Output.printable(name) + ", with " + aborted.messages()
                    + " messages.");
        }
        return 0;
    }
}
