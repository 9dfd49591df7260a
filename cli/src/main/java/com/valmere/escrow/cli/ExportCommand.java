package com.valmere.escrow.cli;

import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.exporting.CsvExport;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Writes the ledger's balances to a CSV file that is safe to open in a spreadsheet.",
            "Text that looks like a formula or a number, such as a barcode, gets a leading apostrophe. Each row is"
                    + " current when it is read; the file is not a snapshot of one instant."
        },
        footer = {
            "  escrow export products --dir /tmp/chain products.csv",
            "  escrow export stock --dir /tmp/chain stock.csv",
            "  escrow export accounts --dir /tmp/chain --raw points.csv"
        })
final class ExportCommand extends BaseCommand {
    @Parameters(index = "0", paramLabel = "products|stock|accounts|gift-cards", description = "The balances to export.")
    private CsvExport.Subject subject;

    @Parameters(index = "1", paramLabel = "FILE", description = "The CSV file. It appears only when it is complete.")
    private Path file;

    @Mixin
    private HubOptions hubOptions;

    @Option(names = "--raw", description = "For programs: write text unchanged, and no byte-order mark.")
    private boolean isRaw;

    @Override
    void execute() throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw createUsageError(file + " exists, and is not a regular file.");
        }
        if (!Files.isDirectory(file.toAbsolutePath().resolveSibling(""))) {
            throw createUsageError("The directory of " + file + " does not exist.");
        }
        HubClient hubs = hubOptions.createClient();
        Path partialFile = file.resolveSibling(file.getFileName() + ".partial");
        try {
            long rowCount;
            try (ProgressBar bar = ProgressBars.create("Exporting", ProgressBars.UNKNOWN_TOTAL, " MB", 1_000_000);
                    Writer output = new ProgressBarWrappedWriter(Files.newBufferedWriter(partialFile), bar)) {
                rowCount = CsvExport.exportBalances(hubs, subject, output, !isRaw);
            }
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
            getOutput().printf("Exported %d rows to %s.%n", rowCount, file);
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }
}
