package com.valmere.escrow.historychecker;

import com.valmere.escrow.historychecker.checker.Checker;
import com.valmere.escrow.historychecker.checker.Report;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.nemesis.DisasterNemesis;
import com.valmere.escrow.historychecker.nemesis.LocalChain;
import com.valmere.escrow.historychecker.nemesis.Nemesis;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Recorder;
import com.valmere.escrow.historychecker.recorder.RecordingClient;
import com.valmere.escrow.historychecker.recorder.SupplierServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;

/** A run with the nemesis on a new local chain. The supplier listens on {@code basePort}, and the chain above it. */
public record LocalRun(
        Path launcher,
        int storeCount,
        int shardCount,
        int basePort,
        int tillsPerStore,
        long pauseMs,
        Duration duration,
        int backlogSaleCount,
        boolean hasMoves) {

    /** Keeps the history in the output directory, and the chain's data and logs too if the run fails. */
    public Report recordAndCheck(long seed, Path outputDirectory) throws IOException, GeneralSecurityException {
        return recordAndCheck(seed, outputDirectory, false);
    }

    Report recordAndCheck(long seed, Path outputDirectory, boolean hasDisasters)
            throws IOException, GeneralSecurityException {
        Files.createDirectories(outputDirectory);
        Path historyPath = outputDirectory.resolve("history.jsonl");
        var chain = new LocalChain(launcher, outputDirectory.toAbsolutePath().resolve("chain"));
        var shutdownHook = new Thread(chain::close);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        var supplierAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), basePort);
        try (var history = new HistoryFile(historyPath);
                var supplier = new SupplierServer(supplierAddress, history, seed);
                var client = new RecordingClient(history, SSLContext.getDefault());
                chain) {
            Deployment deployment = chain.startChain(storeCount, shardCount, basePort + 1, supplier.getPort());
            var recorder = new Recorder(deployment, client, seed, hasDisasters);
            var nemesis = new Nemesis(chain, deployment, client, seed);
            var disasters = new DisasterNemesis(chain, deployment, client, recorder, seed);
            recorder.recordSetup();
            recorder.recordLoad(tillsPerStore, pauseMs, () -> {
                if (hasDisasters) {
                    disasters.injectDisasters(duration);
                } else if (backlogSaleCount == 0
                        || nemesis.injectBacklog(backlogSaleCount, recorder::recordBacklog, recorder::waitForMerge)) {
                    nemesis.injectFaults(duration, hasMoves, recorder::waitForMerge);
                }
            });
            recorder.recordFinalState(hasDisasters ? disasters::rejectUnconfirmedOperations : () -> {});
            chain.runAudit().appendTo(history, Kind.AUDIT, "audit");
            recorder.recordDrain();
        } catch (IllegalStateException | CompletionException e) {
            // What was recorded may explain the failure, and an incomplete history never passes.
            System.err.println("seed " + seed + " did not finish: " + e);
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
        Report report = Checker.checkHistory(HistoryFile.readEvents(historyPath));
        if (report.isPassed()) {
            chain.deleteFiles();
        }
        return report;
    }
}
