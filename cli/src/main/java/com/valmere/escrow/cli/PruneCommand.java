package com.valmere.escrow.cli;

import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.hub.audit.AuditEndpoint;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "prune",
        description = {
            "Deletes old history at every hub, for good. Later audits start from a checkpoint of its sums.",
            "It first audits all three hubs, and deletes nothing unless they pass. Run it from a timer."
        },
        footer = "  escrow prune --dir /tmp/chain --retention-days 400")
final class PruneCommand extends BaseCommand {
    @Mixin
    private HubOptions hubOptions;

    @Option(
            names = "--retention-days",
            paramLabel = "DAYS",
            required = true,
            converter = Converters.RetentionDays.class,
            description = "The history to keep: at least " + AuditEndpoint.MIN_RETENTION_DAYS + " days.")
    private int retentionDays;

    @Option(
            names = "--deletion-delay-days",
            paramLabel = "DAYS",
            converter = Converters.DeletionDelayDays.class,
            description =
                    "Delete only the files of checkpoints that are this old. Default: 7 with several shards and no"
                            + " repository, and otherwise 0. After a run with less, copy all shards, and discard the earlier copies.")
    private @Nullable Integer deletionDelayDays;

    @Override
    void execute() throws IOException {
        long operationCount = Audit.pruneHistory(hubOptions.createClient(), retentionDays, deletionDelayDays);
        getOutput().printf("Pruned %d operations that were older than %d days.%n", operationCount, retentionDays);
    }
}
