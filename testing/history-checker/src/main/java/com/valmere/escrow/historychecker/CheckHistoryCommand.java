package com.valmere.escrow.historychecker;

import com.valmere.escrow.historychecker.checker.Checker;
import com.valmere.escrow.historychecker.checker.Report;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Recorder;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.SupplierServer;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code check-history} command. It exits with 1 if a promise is violated or a run cannot finish. */
@Command(
        name = "check-history",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = CommandLine.ScopeType.INHERIT,
        description = "Records what clients send and receive during faults, and checks it against the promises.")
public final class CheckHistoryCommand {
    static final class LoadOptions {
        @Option(names = "--out", required = true, description = "The output directory.")
        Path outputDirectory;

        @Option(names = "--seed", description = "The first seed. The default is the time.")
        long seed = Instant.now().getEpochSecond();

        @Option(names = "--duration-s", description = "The duration of the load in one run.")
        long durationSeconds = 300;

        @Option(names = "--tills", description = "The number of concurrent tills in each store.")
        int tillsPerStore = 4;

        @Option(names = "--pause-ms", description = "A till's pause between operations.")
        long pauseMs = 30;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CheckHistoryCommand()).execute(arguments));
    }

    @Command(name = "local", description = "For each seed, creates a chain on loopback, injects faults and checks.")
    int runLocal(
            @Mixin LoadOptions load,
            @Option(names = "--runs", defaultValue = "1", description = "The number of seeds.") int runCount,
            @Option(names = "--stores", defaultValue = "3", description = "The number of stores.") int storeCount,
            @Option(names = "--shards", defaultValue = "2", description = "The number of shards.") int shardCount,
            @Option(names = "--base-port", defaultValue = "28000", description = "The first port.") int basePort,
            @Option(
                            names = "--backlog-sales",
                            defaultValue = "0",
                            description = "Starts with a cut in which one store accepts this many sales.")
                    int backlogSaleCount,
            @Option(
                            names = "--disasters",
                            description =
                                    "Injects restores, rollbacks and losses of disks, and follows their runbooks.")
                    boolean hasDisasters,
            @Option(
                            names = "--moves",
                            description = "Also moves replicas of shards to other hosts, and interrupts that.")
                    boolean hasMoves,
            @Option(
                            names = "--escrow",
                            defaultValue = "${sys:escrow.launcher:-escrow}",
                            description = "The product's launcher.")
                    Path launcher)
            throws IOException, GeneralSecurityException {
        if (hasDisasters && (storeCount < 2 || backlogSaleCount > 0 || hasMoves)) {
            System.err.println("--disasters requires --stores of at least 2, and no --backlog-sales or --moves");
            return CommandLine.ExitCode.USAGE;
        }
        var run = new LocalRun(
                launcher,
                storeCount,
                shardCount,
                basePort,
                load.tillsPerStore,
                load.pauseMs,
                Duration.ofSeconds(load.durationSeconds),
                backlogSaleCount,
                hasMoves);
        var total = new Report();
        for (long seed = load.seed; seed < load.seed + runCount; seed++) {
            Report report = run.recordAndCheck(seed, load.outputDirectory.resolve("seed-" + seed), hasDisasters);
            System.out.println("seed " + seed + ": " + report.formatVerdict());
            total.addReport("seed " + seed, report);
        }
        return printReport(total);
    }

    @Command(name = "remote", description = "Records against a running deployment, injects no faults, and checks.")
    int runRemote(
            @Mixin LoadOptions load,
            @Option(
                            names = "--deployment",
                            required = true,
                            description =
                                    "The directory of 'escrow init', or a file like the output of 'escrow cluster status --json'.")
                    Path source,
            @Option(
                            names = "--ca-file",
                            description = "The certificate authority. The default is the directory's ca.pem.")
                    @Nullable
                    Path authorityFile,
            @Option(
                            names = "--supplier-host",
                            defaultValue = "127.0.0.1",
                            description = "The supplier's listen address.")
                    String supplierHost,
            @Option(
                            names = "--supplier-port",
                            required = true,
                            description = "The port of the deployment's --supplier-url.")
                    int supplierPort)
            throws IOException, GeneralSecurityException {
        boolean isDirectory = Files.isDirectory(source);
        Deployment deployment =
                isDirectory ? Deployment.readDirectory(source) : Deployment.parseStatus(Json.MAPPER.readTree(source));
        Path trustedFile = authorityFile == null && isDirectory ? source.resolve("ca.pem") : authorityFile;
        SSLContext sslContext =
                trustedFile == null ? SSLContext.getDefault() : Deployment.createSslContext(trustedFile);
        Path historyPath = Files.createDirectories(load.outputDirectory).resolve("history.jsonl");
        try (var history = new HistoryFile(historyPath);
                var supplier =
                        new SupplierServer(new InetSocketAddress(supplierHost, supplierPort), history, load.seed);
                var client = new RecordingClient(history, sslContext)) {
            var recorder = new Recorder(deployment, client, load.seed, false);
            recorder.recordSetup();
            System.out.printf(
                    "The load runs for %d s, and the supplier listens on port %d. End every fault before the load ends.%n",
                    load.durationSeconds, supplier.getPort());
            recorder.recordLoad(load.tillsPerStore, load.pauseMs, () -> Tasks.sleepMs(load.durationSeconds * 1000));
            recorder.recordFinalState();
            recorder.recordDrain();
        }
        return checkFiles(List.of(historyPath));
    }

    @Command(name = "check", description = "Checks recorded histories, and prints their total counts.")
    int checkFiles(@Parameters(arity = "1..*", paramLabel = "FILE") List<Path> files) throws IOException {
        var total = new Report();
        for (Path file : files) {
            total.addReport(file.toString(), Checker.checkHistory(HistoryFile.readEvents(file)));
        }
        return printReport(total);
    }

    private static int printReport(Report report) {
        System.out.println(report.formatReport());
        return report.isPassed() ? 0 : 1;
    }
}
