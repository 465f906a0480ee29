package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Weft;
import io.weft.core.host.Setting;
import io.weft.core.quota.QuotaKeys;
import io.weft.protocol.admin.QuotaMessages.QuotaLimit;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "quota",
        description =
                "Shows or sets what a user may publish and read in the whole cluster, and how many topics it may create.")
final class QuotaCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(
            index = "0",
            paramLabel = "USER",
            description = "A user, or '*' for each one who has no value of its own.")
    private String user = "";

    @Parameters(
            index = "1..*",
            paramLabel = "KEY=VALUE",
            description =
                    "publish.rate and read.rate in bytes a second, such as 10MB, and topics. Each also takes unlimited or default.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Option(names = "--json", description = "Prints JSON, with null for no limit.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        changes.forEach((key, value) -> UsageException.checked(() -> QuotaKeys.parse(new SettingText(key, value))));
        List<QuotaLimit> limits;
        try (Weft weft = server.connect()) {
            limits = (changes.isEmpty()
                            ? weft.admin().quota(user)
                            : weft.admin().changeQuota(user, changes))
                    .join()
                    .limits();
        }
        if (json) {
            Map<String, @Nullable Long> values = new LinkedHashMap<>();
            limits.forEach(limit -> values.put(limit.key(), limit.value() == Setting.UNLIMITED ? null : limit.value()));
            Output.json(values);
        } else {
            Output.table(
                    "KEY VALUE SET_FOR",
                    limits.stream().map(QuotaCommand::cells).toList());
        }
        return 0;
    }

    private static List<?> cells(QuotaLimit limit) {
        return List.of(
                limit.key(),
                limit.value() == Setting.UNLIMITED ? "unlimited" : String.valueOf(limit.value()),
                limit.setFor());
    }
}
