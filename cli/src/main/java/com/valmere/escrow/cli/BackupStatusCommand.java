package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.backup.DeploymentBackup;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
        name = "status",
        description = "Shows how far each shard is backed up. Exits 1 if one is not, or if a restore is unfinished.",
        footer = "  escrow backup status --dir chain")
final class BackupStatusCommand extends BaseCommand {
    /** Many times the interval between two uploads. */
    static final long MAX_LAG_MS = 10_000;

    private static final String ROW_FORMAT = "%-6s %-13s %-13s %-8s %s%n";

    @Mixin
    private HubOptions hubOptions;

    @Option(names = "--json", description = "Print the answer of GET /v1/backup.")
    private boolean isJson;

    @Override
    void execute() throws IOException {
        JsonNode status = hubOptions.createClient().api().getJson(BackupCommand.PATH);
        if (isJson) {
            printJson(status);
        } else {
            printTable(status);
        }
        List<String> problems = new ArrayList<>();
        if (!status.required("is_enabled").asBoolean()) {
            problems.add("the backup is not enabled. Run 'escrow backup enable'.");
        }
        for (JsonNode shard : status.required("shards")) {
            findProblem(shard).ifPresent(problem -> problems.add("shard " + shard.required("shard") + " " + problem));
        }
        Path directory = hubOptions.getDirectory();
        if (directory != null) {
            DeploymentBackup.findOtherRepository(new DeploymentDirectory(directory), status)
                    .ifPresent(problems::add);
        }
        if (!problems.isEmpty()) {
            throw new CommandException(String.join("\n", problems));
        }
    }

    private void printTable(JsonNode status) {
        getOutput().printf(ROW_FORMAT, "SHARD", "LEDGER_INDEX", "BACKED_UP", "LAG_MS", "URL");
        for (JsonNode shard : status.required("shards")) {
            getOutput()
                    .printf(
                            ROW_FORMAT,
                            shard.required("shard"),
                            shard.required("ledger_index"),
                            shard.required("backed_up_index"),
                            getLagMs(shard),
                            Objects.requireNonNullElse(shard.path("url").stringValue(null), "-"));
        }
    }

    private static Optional<String> findProblem(JsonNode shard) {
        if (shard.required("is_superseded").asBoolean()) {
            return Optional.of("is older than its repository, and serves nothing. Restore the hubs.");
        }
        if (shard.hasNonNull("error")) {
            return Optional.of("cannot upload: " + shard.required("error").asString());
        }
        if (getLagMs(shard) >= MAX_LAG_MS) {
            return Optional.of("has writes that have waited " + getLagMs(shard) + " ms for their upload.");
        }
        if (!shard.required("stores_awaiting_reset").isEmpty()) {
            return Optional.of("was restored, and waits for the stores " + shard.required("stores_awaiting_reset")
                    + ". Reconnect, salvage, rebuild or retire them.");
        }
        return shard.required("awaits_finish_restore").asBoolean()
                ? Optional.of("was restored from an old copy, and waits for 'escrow backup finish-restore'.")
                : Optional.empty();
    }

    private static long getLagMs(JsonNode shard) {
        return Math.max(
                shard.required("lag_ms").asLong(),
                shard.required("history_lag_ms").asLong());
    }
}
