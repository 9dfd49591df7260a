package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.admin.audit.AuditReport;
import com.valmere.escrow.admin.audit.SalvageResidue;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.hub.audit.HubAudit;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "audit",
        description = {
            "Recomputes every balance from the archived history, and compares it with each hub.",
            "With --dir, it also compares each store's slices and stock records with the hubs'.",
            "Exits 1 on a difference, if a hub or a store node does not answer, or if a salvage has left something undecided."
                    + " The chain may keep selling; the slices of a store that is selling or cut off are skipped, and the store is named."
        },
        footer = {
            "  escrow audit --dir /tmp/chain",
            "  escrow audit --url https://hub1:7100 --ca-file ca.pem \\",
            "      --token-file admin.token --json"
        })
final class AuditCommand extends BaseCommand {
    private static final int MAX_PRINTED_LINE_COUNT = 30;

    @Mixin
    private HubOptions hubOptions;

    @Option(
            names = "--timeout-s",
            paramLabel = "SECONDS",
            description = "How long to repeat the audit while something is not settled. Default: ${DEFAULT-VALUE}.")
    private long timeoutSeconds = Audit.DEFAULT_TIMEOUT.toSeconds();

    @Option(
            names = "--book-gaps",
            description = "First attribute the differences to the lost operations of a sealed gap, if there is one.")
    private boolean booksGaps;

    @Option(names = "--strict", description = "Refuse to run without --dir, because no store's log is then examined.")
    private boolean isStrict;

    @Option(names = "--accept-uncertain", description = "Exit 0 despite unconfirmed operations and uncertain items.")
    private boolean acceptsUncertain;

    @Option(names = "--json", description = "Print the whole report as a JSON object.")
    private boolean isJson;

    @Override
    void execute() throws IOException {
        AuditReport report = runAudit();
        if (isJson) {
            printJson(report);
        } else {
            printReport(report);
        }
        if (report.hubs().stream().allMatch(hub -> hub.error() == null) && lacksExpectedBackup()) {
            getErrorOutput()
                    .println("Warning: the hubs have no backup, so losing all three loses acknowledged writes."
                            + " Run 'escrow backup enable'.");
        }
        switch (report.verdict()) {
            case PASSED -> {}
            case UNCERTAIN -> {
                if (!acceptsUncertain) {
                    throw new CommandException(
                            "the audit found no difference, but a salvage has left operations or counts undecided. Confirm or reject"
                                    + " those operations and count those items, or add --accept-uncertain.");
                }
            }
            case DIFFERENT -> throw new CommandException("the audit found differences.");
            case INCOMPLETE ->
                throw new CommandException(
                        "the audit found no difference, but is incomplete. " + describeRemedy(report));
        }
    }

    /** Only {@code --no-backup} saves the setting {@link BackupSetting#NONE}; a migrated deployment has no setting. */
    private boolean lacksExpectedBackup() throws IOException {
        Path directory = hubOptions.getDirectory();
        if (directory != null
                && new DeploymentDirectory(directory).findBackupSetting().equals(Optional.of(BackupSetting.NONE))) {
            return false;
        }
        return !hubOptions
                .createClient()
                .api()
                .getJson(BackupCommand.PATH)
                .required("is_enabled")
                .asBoolean();
    }

    private static String describeRemedy(AuditReport report) {
        boolean mayLackNodes = !report.unexaminedNodes().isEmpty()
                || report.hubs().stream().anyMatch(hub -> hub.error() != null || hub.pendingGiftCardCount() > 0);
        return mayLackNodes
                ? "Start the stopped nodes, reconnect the stores that it names, and run it again."
                        + " A destroyed store needs 'escrow store rebuild' or 'escrow store retire --lost'."
                : "Resolve what it lists as not verified, and run it again.";
    }

    private AuditReport runAudit() throws IOException {
        if (isStrict && hubOptions.getDirectory() == null) {
            throw new CommandException("--strict needs --dir, which has the addresses of the stores.");
        }
        Duration timeout = Duration.ofSeconds(timeoutSeconds);
        HubClient hubs = hubOptions.createClient();
        if (booksGaps) {
            Audit.recordGapAdjustments(hubs);
        }
        Path directory = hubOptions.getDirectory();
        if (directory == null) {
            return Audit.auditHubs(hubs, timeout);
        }
        try (DeploymentClient deployment = new DeploymentClient(new DeploymentDirectory(directory))) {
            return Audit.auditChain(deployment, timeout);
        }
    }

    private void printReport(AuditReport report) {
        for (HubAudit hub : report.hubs()) {
            if (hub.error() == null) {
                getOutput()
                        .printf(
                                "Hub %d: compared %d items, %d accounts and %d gift cards with %d operations.%n",
                                hub.hub(),
                                hub.itemCount(),
                                hub.accountCount(),
                                hub.giftCardCount(),
                                hub.operationCount());
            }
        }
        if (report.comparedStoreCount() > 0) {
            getOutput().printf("Compared the slices of %d stores.%n", report.comparedStoreCount());
        }
        printLines(getOutput(), "Slices not compared", report.skippedStores());
        if (hubOptions.getDirectory() == null) {
            getOutput().println("No store's log was examined; that needs --dir.");
        }
        printLines(getOutput(), "Logs not examined", report.unexaminedNodes());
        printResidue(
                getOutput(),
                new SalvageResidue(report.uncertainOperations(), report.uncertainItems(), report.gapSums()));
        printLines(getOutput(), "Not verified", report.unverified());
        printLines(getOutput(), "Differences", report.differences());
        if (report.isPassed()) {
            getOutput().println("Audit passed: no differences.");
        } else if (report.verdict() == AuditReport.Verdict.UNCERTAIN && acceptsUncertain) {
            getOutput().println("No differences. NOT VERIFIED: the effect of the operations listed above.");
        }
    }

    static void printResidue(PrintWriter output, SalvageResidue residue) {
        printLines(output, "The balances include these sums of operations that the history lacks", residue.gapSums());
        printLines(
                output,
                "These operations are not booked. Decide each with 'escrow store salvage --confirm' or '--reject'",
                residue.unconfirmedOperations());
        printLines(
                output,
                "No log shows whether a count of these items reflects a salvaged operation, so count them again",
                residue.uncertainItems());
    }

    private static void printLines(PrintWriter output, String title, List<String> lines) {
        if (lines.isEmpty()) {
            return;
        }
        output.println(title + ":");
        lines.stream().limit(MAX_PRINTED_LINE_COUNT).forEach(line -> output.println("  " + line));
        if (lines.size() > MAX_PRINTED_LINE_COUNT) {
            output.printf("  and %d more; 'escrow audit --json' prints all.%n", lines.size() - MAX_PRINTED_LINE_COUNT);
        }
    }
}
