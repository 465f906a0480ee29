package io.weft.cli;

import io.weft.cli.common.Output;
import io.weft.cli.common.ServerOptions;
import io.weft.cli.common.UsageException;
import io.weft.client.Weft;
import io.weft.core.settings.SettingsAgent;
import io.weft.protocol.admin.SettingsMessages.ClusterSetting;
import io.weft.protocol.admin.SettingsMessages.SettingText;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "settings",
        description = "Shows the settings that belong to the whole cluster, or changes them at once on every node.")
final class ClusterSettingsCommand implements Callable<Integer> {
    @Mixin
    private ServerOptions server = new ServerOptions();

    @Parameters(
            paramLabel = "KEY=VALUE",
            description = "Such as retention.time=7d. retention.bytes.NODE gives one broker a limit of its own.")
    private Map<String, String> changes = new LinkedHashMap<>();

    @Option(names = "--json", description = "Prints JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        try {
            changes.forEach((key, value) -> SettingsAgent.check(new SettingText(key, value)));
        } catch (IllegalArgumentException e) {
            throw new UsageException(String.valueOf(e.getMessage()));
        }
        List<ClusterSetting> settings;
        try (Weft weft = changes.isEmpty() ? server.connectAsAdmin() : server.connect()) {
            settings =
                    (changes.isEmpty() ? weft.admin().settings() : weft.admin().changeSettings(changes)).join();
        }
        if (json) {
            Output.json(settings);
        } else {
            Output.table(
                    "KEY VALUE FROM NOTE",
                    settings.stream().map(ClusterSettingsCommand::cells).toList());
        }
        return 0;
    }

    private static List<?> cells(ClusterSetting setting) {
        String ignored = setting.ignoredFiles().stream().map(String::valueOf).collect(Collectors.joining(","));
        return List.of(
                setting.key(),
                setting.value(),
                setting.byAdmin() ? "admin" : "files",
                ignored.isEmpty() ? "" : "the files of nodes " + ignored + " differ, to no effect");
    }
}
