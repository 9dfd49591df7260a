package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Supersedes a shard on disks from before a change of its repository, if the later repository is at the URL of the earlier one, or at
 * that of {@code node.json}. Confined to the event loop.
 */
final class SuccessorFinder {
    private final NodeContext context;
    private final BackupSettings settings;
    private final Ledger ledger;
    private final Function<LedgerCommand, CompletableFuture<CommandResult>> submitter;
    private final Set<BackupLocation> runningLocations = new HashSet<>();
    private @Nullable CompletableFuture<Void> firstSearch;
    private boolean hasReadDefaultLocation;

    SuccessorFinder(
            NodeContext context,
            BackupSettings settings,
            Ledger ledger,
            Function<LedgerCommand, CompletableFuture<CommandResult>> submitter) {
        this.context = context;
        this.settings = settings;
        this.ledger = ledger;
        this.submitter = submitter;
    }

    /** Completes once this process's first search has ended or timed out. Never fails. */
    CompletableFuture<Void> awaitFirstSearch() {
        return firstSearch == null ? CompletableFuture.completedFuture(null) : firstSearch;
    }

    /** Reads each location that {@code uploader} has not opened. */
    void searchLocations(LogUploader uploader) {
        BackupConfiguration configuration = uploader.getConfiguration();
        BackupLocation location = settings.findLocation(configuration);
        if (location == null || configuration.getRepositoryId() == 0) {
            return;
        }
        List<CompletableFuture<Void>> searches = new ArrayList<>();
        if (uploader.findRepository() == null) {
            searches.add(searchLocation(location, configuration.getRepositoryId()));
        }
        BackupLocation defaultLocation = settings.defaultLocation();
        if (defaultLocation != null && !hasReadDefaultLocation && !defaultLocation.equals(location)) {
            searches.add(searchLocation(defaultLocation, 0));
        }
        if (firstSearch == null) {
            firstSearch = Futures.awaitOrElse(
                            context.loop(),
                            Futures.awaitAll(searches.stream()),
                            LogUploader.FENCE_TIMEOUT_MS,
                            List.of())
                    .thenAccept(_ -> {});
        }
    }

    /** @param fencingRepositoryId the repository whose log the uploader compares at {@code location}, or 0 */
    private CompletableFuture<Void> searchLocation(BackupLocation location, long fencingRepositoryId) {
        if (!runningLocations.add(location)) {
            return CompletableFuture.completedFuture(null);
        }
        return settings.connector()
                .runTask(context.loop(), () -> readLastChange(location, fencingRepositoryId))
                .thenCompose(this::submitIfLacking)
                .handle((_, failure) -> {
                    runningLocations.remove(location);
                    hasReadDefaultLocation |= failure == null && location.equals(settings.defaultLocation());
                    return null;
                });
    }

    /** Blocking. */
    private RepositoryChange readLastChange(BackupLocation location, long fencingRepositoryId) throws IOException {
        VerifiedRepository repository = VerifiedRepository.open(
                settings.connector().openRepository(location), location.chainId(), context.shardCount());
        return repository.repositoryId() == fencingRepositoryId
                ? RepositoryChange.getDefaultInstance()
                : new ShardObjects(repository, context.id().group()).readLastChange();
    }

    private CompletableFuture<CommandResult> submitIfLacking(RepositoryChange change) {
        return ledger.lacksRepositoryChange(change)
                ? submitter.apply(LedgerCommand.newBuilder()
                        .setCompareRepositoryChange(change)
                        .build())
                : CompletableFuture.completedFuture(CommandResult.getDefaultInstance());
    }
}
