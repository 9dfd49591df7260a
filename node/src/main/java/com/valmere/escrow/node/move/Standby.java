package com.valmere.escrow.node.move;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.node.backup.Repositories;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.node.wire.MoveRequest;
import com.valmere.escrow.node.wire.MoveResponse;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The new process's end of a move. It copies the old process's data directory whenever the operator's command asks for that. */
public final class Standby {
    private static final Logger LOGGER = LoggerFactory.getLogger(Standby.class);
    private static final long REQUEST_TIMEOUT_MS = 30_000;

    /** A request is lost when the retiring source closes its connections. */
    private static final long RETIRE_REQUEST_TIMEOUT_MS = 500;

    private static final long RETIRE_POLL_INTERVAL_MS = 50;
    private static final long RETIRE_TIMEOUT_MS = 60_000;

    /** A pass that takes less than this leaves too little for another one to gain. */
    private static final long SHORT_PASS_MS = 1_000;

    private final NodeConfig config;
    private final NodeContext context;
    private final int generation;
    private final Path directory;
    private final Rpc<MoveRequest, MoveResponse> rpc;
    private final DirectoryCopier copier;
    private String copyId = "";
    private CompletableFuture<?> copy = CompletableFuture.completedFuture(null);
    private volatile boolean isSourceRetired;
    private volatile boolean isStopped;

    /** Call it on the event loop of {@code context}, after {@link #markDirectory}. */
    public Standby(NodeConfig config, NodeContext context, int generation) {
        this.config = config;
        this.context = context;
        this.generation = generation;
        this.directory = Path.of(config.dataDirectory());
        this.rpc = new Rpc<>(context, Channel.MOVE, MoveRequest.parser(), MoveResponse.parser());
        this.copier = new DirectoryCopier(new DataFiles(directory), request -> callSource(request, REQUEST_TIMEOUT_MS));
    }

    /** The directory may be the one that this node left in an earlier move, on which it must not vote again. */
    public static void markDirectory(Path directory, int generation) throws IOException {
        if (!MoveMarker.read(directory).equals(new MoveMarker(generation, MoveMarker.State.COPIED))) {
            new MoveMarker(generation, MoveMarker.State.COPYING).write(directory);
        }
    }

    /** Empties a data directory whose copy never finished, so that its node refills from its peers. The caller holds its lock. */
    public static void discardIncompleteCopy(Path dataDirectory) throws IOException {
        if (MoveMarker.read(dataDirectory).state() == MoveMarker.State.COPYING) {
            LOGGER.warn("deleting the incomplete copy in {}", dataDirectory);
            DataFiles files = new DataFiles(dataDirectory);
            files.deleteOtherFiles(Set.of());
            files.syncDirectories();
            MoveMarker.NONE.write(dataDirectory);
        }
    }

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/internal/move/copy", Routes.Access.ADMIN, _ -> describeCopy());
        routes.add("POST", "/internal/move/copy", Routes.Access.ADMIN, request -> {
            MoveRequests.Copy parameters = MoveRequests.parseBody(request, MoveRequests.Copy.class);
            if (!copy.isDone()) {
                throw new Problem(409, "move_conflict", "an earlier copy is still running");
            }
            copyId = UUID.randomUUID().toString();
            copy = context.loop().runInBackground(() -> copyDirectory(parameters));
            return describeCopy();
        });
    }

    /** Makes a running copy fail soon. Thread-safe. */
    public void stopCopy() {
        isStopped = true;
    }

    private CompletableFuture<HttpResponse> describeCopy() {
        Throwable failure = copy.isCompletedExceptionally() ? copy.exceptionNow() : null;
        return CompletableFuture.completedFuture(HttpResponse.ofJson(
                200,
                new MoveRequests.Status(
                        generation,
                        copyId,
                        !copy.isDone(),
                        isSourceRetired,
                        copier.getCopiedBytes(),
                        failure == null ? null : Futures.describeFailure(failure),
                        failure instanceof UnavailableException)));
    }

    private boolean copyDirectory(MoveRequests.Copy parameters) throws IOException, InterruptedException {
        if (parameters.checksRepository()) {
            checkRepository();
        }
        new MoveMarker(generation, MoveMarker.State.COPYING).write(directory);
        if (parameters.isFinal()) {
            retireSource();
            boolean isSourceTrusted = callSource(MoveRequest.newBuilder().setGetTrust(true), REQUEST_TIMEOUT_MS)
                    .getIsTrusted();
            runPass();
            // An exact copy has every vote and entry of its source, so it need not wait for both peers.
            copier.forgetCopies(path -> path.startsWith(RaftLog.DIRECTORY) || DiskTrust.isOwnPath(path));
            new DiskTrust(context.disk(), context.id()).revokeTrust();
            if (isSourceTrusted) {
                RaftReplicaFactory.trustExactCopy(context.disk(), context.id());
            }
            new MoveMarker(generation, MoveMarker.State.COPIED).write(directory);
            return true;
        }
        long previousDurationMs = Long.MAX_VALUE;
        for (long durationMs = runPass();
                durationMs > SHORT_PASS_MS && durationMs < previousDurationMs / 2;
                durationMs = runPass()) {
            previousDurationMs = durationMs;
        }
        return true;
    }

    /** Returns the pass's duration in milliseconds. */
    private long runPass() throws IOException {
        long startTimeMs = context.loop().getMonotonicTimeMs();
        long previousBytes = copier.getCopiedBytes();
        copier.runPass();
        long durationMs = context.loop().getMonotonicTimeMs() - startTimeMs;
        LOGGER.info("copied {} bytes in {} ms", copier.getCopiedBytes() - previousBytes, durationMs);
        return durationMs;
    }

    private void checkRepository() throws IOException {
        BackupLocation location = config.backup();
        if (location == null) {
            throw new IOException("its node.json names no backup repository. Install its files again, and restart it");
        }
        try {
            VerifiedRepository.open(
                    new Repositories().openRepository(location),
                    location.chainId(),
                    config.settings().shardCount());
        } catch (IOException e) {
            throw new IOException("it cannot use the repository " + location.url() + ": " + e.getMessage(), e);
        }
    }

    private void retireSource() throws InterruptedException {
        long deadlineMs = context.loop().getMonotonicTimeMs() + RETIRE_TIMEOUT_MS;
        while (true) {
            try {
                if (callSource(MoveRequest.newBuilder().setRetire(true), RETIRE_REQUEST_TIMEOUT_MS)
                        .getIsRetired()) {
                    return;
                }
            } catch (UnavailableException e) {
                LOGGER.debug("the source has not retired yet", e);
            }
            if (isStopped || context.loop().getMonotonicTimeMs() > deadlineMs) {
                throw new UnavailableException("the old process has not retired within " + RETIRE_TIMEOUT_MS + " ms");
            }
            Thread.sleep(RETIRE_POLL_INTERVAL_MS);
        }
    }

    private MoveResponse callSource(MoveRequest.Builder request, long timeoutMs) {
        MoveRequest message = request.setGeneration(generation).build();
        // The event loop, and with it the call's own timeout, ends when the process changes its role.
        CompletableFuture<MoveResponse> call = CompletableFuture.supplyAsync(
                        () -> rpc.call(context.id(), message, timeoutMs), context.loop())
                .thenCompose(Function.identity())
                .orTimeout(isStopped ? 0 : 2 * timeoutMs, TimeUnit.MILLISECONDS);
        try {
            MoveResponse response = call.join();
            isSourceRetired = response.getIsRetired();
            return response;
        } catch (CompletionException e) {
            throw new UnavailableException("the old process failed: " + Futures.describeFailure(e));
        }
    }
}
