package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.LedgerRequest;
import com.valmere.escrow.hub.wire.LedgerResponse;
import com.valmere.escrow.hub.wire.LinkList;
import com.valmere.escrow.hub.wire.ReplicaTotals;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Serves the requests of a {@link LedgerRouter} from this node's replica. Confined to the node's event loop. */
public final class LedgerServer {
    static final LedgerResponse NOT_LEADER =
            LedgerResponse.newBuilder().setNotLeader(Tick.getDefaultInstance()).build();

    private final Ledger ledger;
    private final Replica<?> replica;
    private final CommandSubmitter submitter;
    private final OutputGate outputGate;
    private final ItemImportPacer itemImports;
    private final Supplier<LinkList.Builder> links;
    private final LongSupplier allowanceChangeIndex;
    private CompletableFuture<?> handover = CompletableFuture.completedFuture(null);

    public LedgerServer(
            NodeContext context,
            Ledger ledger,
            Replica<?> replica,
            CommandSubmitter submitter,
            OutputGate outputGate,
            Supplier<LinkList.Builder> links,
            LongSupplier allowanceChangeIndex) {
        this.outputGate = outputGate;
        this.ledger = ledger;
        this.replica = replica;
        this.submitter = submitter;
        this.itemImports = new ItemImportPacer(context);
        this.links = links;
        this.allowanceChangeIndex = allowanceChangeIndex;
    }

    /** A router repeats a refused command, but must fail one that was waiting for the log when the leader changed. */
    void refuseRequestsDuring(CompletableFuture<?> newHandover) {
        handover = newHandover;
    }

    CompletableFuture<LedgerResponse> handleRequest(LedgerRequest request) {
        boolean needsLeader = !request.hasStaleQuery() && !request.hasGetTotals() && !request.hasGetBackedUpIndex();
        if (needsLeader && (!replica.isLeader() || !handover.isDone())) {
            return CompletableFuture.completedFuture(NOT_LEADER);
        }
        if (!isServedWhileSuperseded(request) && ledger.isSuperseded()) {
            return CompletableFuture.completedFuture(LedgerResponse.newBuilder()
                    .setSuperseded(Tick.getDefaultInstance())
                    .build());
        }
        if (request.hasCurrentQuery() && !outputGate.awaitFence().isDone()) {
            return outputGate.awaitFence().thenCompose(_ -> handleRequest(request));
        }
        return switch (request.getKindCase()) {
            case COMMAND -> submitCommand(request.getCommand());
            case AWAIT_BACKUP -> replica.awaitReadBarrier().thenCompose(_ -> outputGate.awaitAppliedIndex());
            case GET_BACKED_UP_INDEX ->
                canServeStaleQuery(replica)
                        ? outputGate.getBackedUpIndex(request.getGetBackedUpIndex())
                        : CompletableFuture.failedFuture(new UnavailableException("the replica is catching up"));
            case GET_BACKUP_PROGRESS -> replica.awaitReadBarrier().thenApply(_ -> outputGate.getProgress());
            case CURRENT_QUERY -> replica.awaitReadBarrier().thenApply(_ -> runQuery(request.getCurrentQuery()));
            case STALE_QUERY ->
                canServeStaleQuery(replica)
                        ? CompletableFuture.completedFuture(request.getStaleQuery())
                                .thenApply(this::runQuery)
                        : CompletableFuture.failedFuture(new UnavailableException("the replica is catching up"));
            case LIST_LINKS -> replica.awaitReadBarrier().thenApply(_ -> listLinks());

            case GET_TOTALS -> CompletableFuture.completedFuture(getTotals(request.getGetTotals()));
            case KIND_NOT_SET -> CompletableFuture.failedFuture(new UnavailableException("unknown ledger request"));
        };
    }

    /** An operator must be able to see the state, and to end it. */
    private static boolean isServedWhileSuperseded(LedgerRequest request) {
        return request.hasGetBackupProgress()
                || request.getCurrentQuery().hasGetBackup()
                || request.getStaleQuery().hasGetBackup()
                || request.getCommand().hasConfigureBackup()
                || request.getCommand().hasBeginIncarnation();
    }

    /** A replica that is catching up defers to the leader. One without a quorum cannot catch up, and serves what it has. */
    public static boolean canServeStaleQuery(Replica<?> replica) {
        return replica.isReady() || (!replica.hasQuorum() && replica.hasUsableState());
    }

    private CompletableFuture<LedgerResponse> submitCommand(LedgerCommand command) {
        Supplier<CompletableFuture<LedgerResponse>> submission =
                () -> submitter.submit(command).thenCompose(result -> outputGate.releaseResult(command, result));
        return command.hasImportItems() ? itemImports.submitInTurn(submission) : submission.get();
    }

    private LedgerResponse listLinks() {
        LinkList.Builder list = links.get()
                .setLedgerIndex(ledger.getAppliedIndex())
                .setAllowanceChangeIndex(allowanceChangeIndex.getAsLong());
        return LedgerResponse.newBuilder().setLinks(list).build();
    }

    private LedgerResponse getTotals(long ledgerIndex) {
        ReplicaTotals totals =
                replica.isReady() ? ledger.findTotals(ledgerIndex == 0 ? ledger.getAppliedIndex() : ledgerIndex) : null;
        return totals == null
                ? LedgerResponse.getDefaultInstance()
                : LedgerResponse.newBuilder().setTotals(totals).build();
    }

    private LedgerResponse runQuery(LedgerQuery query) {
        return LedgerResponse.newBuilder().setQueryResult(ledger.query(query)).build();
    }
}
