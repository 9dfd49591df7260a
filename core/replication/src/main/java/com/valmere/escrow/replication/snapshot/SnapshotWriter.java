package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Captures one snapshot at a time on the event loop, and writes it in the background. */
public final class SnapshotWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotWriter.class);

    private final NodeContext context;
    private final SnapshotStore store;
    private final StateMachine<?> stateMachine;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    public SnapshotWriter(NodeContext context, SnapshotStore store, StateMachine<?> stateMachine) {
        this.context = context;
        this.store = store;
        this.stateMachine = stateMachine;
    }

    public boolean isIdle() {
        return lastWrite.isDone();
    }

    /** Runs {@code task} in a later loop task, once the snapshot that is being written now has been closed. */
    public void runAfterWrite(Runnable task) {
        lastWrite.whenComplete((_, _) -> context.loop().execute(task));
    }

    /** Snapshots the state machine, which has applied entry {@code index}. Completes when the snapshot is durable. */
    public CompletableFuture<?> writeSnapshot(long index, int term, List<EntryRange> lineage) {
        SnapshotManifest header = SnapshotManifest.newBuilder()
                .setIndex(index)
                .setTerm(term)
                .addAllLineage(lineage)
                .build();
        long startTimeMs = context.loop().getMonotonicTimeMs();
        Snapshot snapshot = stateMachine.captureSnapshot();
        long captureTimeMs = context.loop().getMonotonicTimeMs() - startTimeMs;
        SnapshotManifest previous = store.getManifest();
        StateFileVerifier verifier = stateMachine.getFileVerifier();
        long imageId = context.random().nextLong();
        lastWrite = context.loop()
                .runInBackground(() -> store.writeSnapshot(snapshot, verifier, previous, header, imageId))
                .whenComplete((_, _) -> IoTask.runOrHalt(context.loop(), snapshot::close))
                .thenCompose(written -> {
                    LOGGER.info(
                            "{} wrote snapshot {}: captured in {} ms, durable after {} ms, image of {} bytes",
                            context.id(),
                            index,
                            captureTimeMs,
                            context.loop().getMonotonicTimeMs() - startTimeMs,
                            written.getImage().getSizeBytes());
                    return adoptSnapshot(written);
                });
        return lastWrite;
    }

    private CompletableFuture<SnapshotManifest> adoptSnapshot(SnapshotManifest written) {
        store.adoptManifest(written);
        IoTask.runOrHalt(context.loop(), stateMachine::onSnapshotDurable);
        return context.loop().runInBackground(() -> {
            store.deleteOtherImages(written);
            return written;
        });
    }
}
