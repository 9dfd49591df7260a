package com.valmere.escrow.cli;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.api.HubClient;
import com.valmere.escrow.cluster.importing.CsvFile;
import com.valmere.escrow.cluster.importing.CsvImport;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description = {
            "Loads a CSV file, and returns when connected stores hold their slices.",
            "A file with an invalid row changes nothing. Items and accounts that exist stay as they are, so an"
                    + " import is safe to repeat."
        },
        footer = {
            "  escrow import products --dir /tmp/chain products.csv",
            "  escrow import accounts --dir /tmp/chain --dry-run accounts.csv",
            "  escrow import demand --url https://hub1:7100 --ca-file ca.pem \\",
            "      --token-file admin.token demand.csv"
        })
final class ImportCommand extends BaseCommand {
    private record Report(boolean isDryRun, int rowCount, int duplicateCount, long appliedCount, long skippedCount) {}

    @Parameters(
            index = "0",
            paramLabel = "products|accounts|demand",
            description = {
                "products: sku,name,unit,stock",
                "accounts: account,points,home_store",
                "demand: store,sku,units_per_day"
            })
    private CsvImport.Subject subject;

    @Parameters(index = "1", paramLabel = "FILE", description = "The CSV file, or - for standard input.")
    private Path file;

    @Mixin
    private HubOptions hubOptions;

    @Option(
            names = "--dry-run",
            description = "Only validate the file. With --dir or --url, also check each home_store at the hubs.")
    private boolean isDryRun;

    @Option(
            names = "--preview",
            paramLabel = "N",
            description = "Also print the first N rows as they were read, one JSON object a line.")
    private int previewRowCount;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "The encoding of a file without a byte-order mark, such as windows-1252. Default: UTF-8.")
    private Charset charset = StandardCharsets.UTF_8;

    @Option(names = "--json", description = "Print the counts as a JSON object.")
    private boolean isJson;

    @Override
    void execute() throws IOException {
        HubClient hubs = isDryRun && !hubOptions.isGiven() ? null : hubOptions.createClient();
        CsvImport rows = readFile(hubs == null ? _ -> true : listStoreNumbers(hubs)::contains);
        rows.streamRows()
                .limit(Math.max(0, previewRowCount))
                .forEach(row -> getOutput().println(Json.MAPPER.writeValueAsString(row)));
        CsvImport.Result result = hubs == null || isDryRun ? new CsvImport.Result(0, 0) : uploadRows(rows, hubs);
        Report report = new Report(
                isDryRun, rows.getRowCount(), rows.getDuplicateCount(), result.appliedCount(), result.skippedCount());
        if (isJson) {
            printJson(report);
        } else {
            printReport(report);
        }
    }

    private static Set<Integer> listStoreNumbers(HubClient hubs) {
        return hubs.listStores().stream().map(HubClient.Store::store).collect(Collectors.toSet());
    }

    private CsvImport readFile(IntPredicate isKnownStore) throws IOException {
        boolean isStandardInput = file.toString().equals("-");
        if (Files.isDirectory(file)) {
            throw new CommandException(file + " is a directory. Name a CSV file.");
        }
        long sizeBytes = Files.isRegularFile(file) ? Files.size(file) : ProgressBars.UNKNOWN_TOTAL;
        try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
                ProgressBar bar = ProgressBars.create("Checking", sizeBytes, " MB", 1_000_000)) {
            String name = isStandardInput ? "standard input" : file.toString();
            return CsvImport.readFile(
                    subject, new CsvFile(name, new ProgressBarWrappedInputStream(input, bar), charset), isKnownStore);
        }
    }

    private static CsvImport.Result uploadRows(CsvImport rows, HubClient hubs) {
        try (ProgressBar bar = ProgressBars.create("Importing", rows.getRowCount(), " rows", 1)) {
            return rows.uploadRows(hubs, bar::stepBy);
        }
    }

    private static String formatRows(long rowCount) {
        return rowCount + (rowCount == 1 ? " row" : " rows");
    }

    private void printReport(Report report) {
        if (report.isDryRun) {
            getOutput()
                    .printf(
                            "The file is valid: %s of %s. Nothing was imported.%n",
                            formatRows(report.rowCount), subject);
            if (subject == CsvImport.Subject.ACCOUNTS && !hubOptions.isGiven()) {
                getOutput().println("To check each home_store too, add --dir or --url.");
            }
        } else {
            getOutput().printf("Imported %s of %s.%n", formatRows(report.appliedCount), subject);
        }
        if (report.skippedCount > 0) {
            String reason = subject == CsvImport.Subject.DEMAND
                    ? "with an unknown item or store"
                    : "imported before; the values at the hubs are unchanged";
            getOutput().printf("Skipped %s %s.%n", formatRows(report.skippedCount), reason);
        }
        if (report.duplicateCount > 0) {
            getOutput().printf("Skipped %s repeated within the file.%n", formatRows(report.duplicateCount));
        }
    }
}
