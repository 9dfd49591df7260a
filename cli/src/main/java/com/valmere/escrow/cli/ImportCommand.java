package com.valmere.escrow.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.importing.ChainKeys;
import com.valmere.escrow.admin.importing.CsvFile;
import com.valmere.escrow.admin.importing.CsvImport;
import com.valmere.escrow.hub.api.ImportCounts;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
            "A file with an invalid row changes nothing. Items, accounts, cards and counted stock that exist stay as they are,"
                    + " so an import is safe to repeat.",
            "An import of stock skips the stores that are retired or not upgraded, names them, and exits 1."
        },
        footer = {
            "  escrow import products --dir /tmp/chain products.csv",
            "  escrow import stock --dir /tmp/chain stock.csv",
            "  escrow import accounts --dir /tmp/chain --dry-run accounts.csv",
            "  escrow import gift-cards --dir /tmp/chain cards.csv",
            "  escrow import demand --url https://hub1:7100 --ca-file ca.pem \\",
            "      --token-file admin.token demand.csv"
        })
final class ImportCommand extends BaseCommand {
    private static final String REPETITION_NOTE = "; the hubs keep the first values";

    private record Report(
            boolean isDryRun,
            int rowCount,
            int duplicateCount,
            @JsonUnwrapped ImportCounts counts) {}

    @Parameters(
            index = "0",
            paramLabel = "products|stock|accounts|gift-cards|demand",
            description = {
                "products: sku,name,unit,stock",
                "stock: store,sku,stock",
                "accounts: account,points,home_store",
                "gift-cards: code,balance",
                "demand: store,sku,units_per_day"
            })
    private CsvImport.Subject subject;

    @Parameters(index = "1", paramLabel = "FILE", description = "The CSV file, or - for standard input.")
    private Path file;

    @Mixin
    private HubOptions hubOptions;

    @Option(
            names = "--dry-run",
            description = "Only validate the file. With --dir or --url, also check its stores and items at the hubs.")
    private boolean isDryRun;

    @Option(names = "--update", description = "For products: also change the names of existing items.")
    private boolean updatesNames;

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
        if (updatesNames && subject != CsvImport.Subject.PRODUCTS) {
            throw createUsageError("--update applies only to products, not to " + subject + ".");
        }
        HubClient hubs = isDryRun && !hubOptions.isGiven() ? null : hubOptions.createClient();
        try (CsvImport rows = new CsvImport(subject, hubs == null ? ChainKeys.ANY : loadChainKeys(hubs))) {
            readFile(rows);
            rows.listFirstRows(previewRowCount)
                    .forEach(row -> getOutput().println(Json.MAPPER.writeValueAsString(row)));
            ImportCounts counts = hubs == null || isDryRun ? ImportCounts.ZERO : uploadRows(rows, hubs);
            Report report = new Report(isDryRun, rows.getRowCount(), rows.getDuplicateCount(), counts);
            if (isJson) {
                printJson(report);
            } else {
                printReport(report);
            }
            checkSkippedStores(counts.skippedStores());
        }
    }

    private ChainKeys loadChainKeys(HubClient hubs) throws IOException {
        if (subject != CsvImport.Subject.GIFT_CARDS) {
            return ChainKeys.fetchKeys(hubs, subject);
        }
        Path directory = hubOptions.getDirectory();
        if (directory == null) {
            throw createUsageError("gift-cards needs --dir, because only secrets.json can turn a code into its key.");
        }
        return ChainKeys.ofGiftCardSecret(
                new DeploymentDirectory(directory).readSecrets().giftCardSecret());
    }

    private static void checkSkippedStores(List<Integer> stores) {
        if (!stores.isEmpty()) {
            throw new CommandException("skipped the rows of " + (stores.size() == 1 ? "store " : "stores ")
                    + stores.stream().map(String::valueOf).collect(Collectors.joining(", "))
                    + ": retired, being rebuilt, or not upgraded yet. A row replaces the store's record, so import"
                    + " the stock that the store has when that has changed. A retired store takes only rows of 0, once it"
                    + " has reported its last operations or 'escrow store retire --lost' has run.");
        }
    }

    private void readFile(CsvImport rows) throws IOException {
        boolean isStandardInput = file.toString().equals("-");
        if (Files.isDirectory(file)) {
            throw new CommandException(file + " is a directory. Name a CSV file.");
        }
        long sizeBytes = Files.isRegularFile(file) ? Files.size(file) : ProgressBars.UNKNOWN_TOTAL;
        try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
                ProgressBar bar = ProgressBars.create("Checking", sizeBytes, " MB", 1_000_000)) {
            String name = isStandardInput ? "standard input" : file.toString();
            rows.readFile(new CsvFile(name, new ProgressBarWrappedInputStream(input, bar), charset));
        }
    }

    private ImportCounts uploadRows(CsvImport rows, HubClient hubs) {
        try (ProgressBar bar = ProgressBars.create("Importing", rows.getRowCount(), " rows", 1)) {
            return rows.uploadRows(hubs, updatesNames, bar::stepBy);
        }
    }

    private static String formatRows(long rowCount) {
        return rowCount + (rowCount == 1 ? " row" : " rows");
    }

    private void printCounts(ImportCounts counts) {
        getOutput().printf("Imported %s of %s.%n", formatRows(counts.appliedCount()), subject);
        if (counts.updatedCount() > 0) {
            getOutput().printf("Updated the name in %s.%n", formatRows(counts.updatedCount()));
        }
        if (counts.skippedCount() > 0) {
            String reason = switch (subject) {
                case GIFT_CARDS -> "issued or imported before" + REPETITION_NOTE;
                case PRODUCTS, ACCOUNTS -> "imported before" + REPETITION_NOTE;
                case STOCK -> "counted or imported before" + REPETITION_NOTE;
                case DEMAND -> "with an unknown item or store";
            };
            getOutput().printf("Skipped %s %s.%n", formatRows(counts.skippedCount()), reason);
        }
        if (counts.differingCount() > 0) {
            getOutput()
                    .printf(
                            "%s differed from the hubs in %s. A count or an adjustment changes stock.%n",
                            formatRows(counts.differingCount()),
                            updatesNames
                                    ? "unit or imported stock"
                                    : "name, unit or imported stock. --update changes names");
        }
    }

    private void printReport(Report report) {
        if (report.isDryRun) {
            getOutput()
                    .printf(
                            "The file is valid: %s of %s. Nothing was imported.%n",
                            formatRows(report.rowCount), subject);
            if (subject == CsvImport.Subject.ACCOUNTS && !hubOptions.isGiven()) {
                getOutput().println("To check each home_store too, add --dir or --url.");
            } else if (subject == CsvImport.Subject.STOCK && !hubOptions.isGiven()) {
                getOutput().println("To check each store and sku too, add --dir or --url.");
            }
        } else {
            printCounts(report.counts);
        }
        if (report.duplicateCount > 0) {
            getOutput().printf("Skipped %s repeated within the file.%n", formatRows(report.duplicateCount));
        }
    }
}
