package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.concurrent.CompletableFuture;

/** Freezes the node's ledger replica once it has all that its shard had committed. Confined to the event loop. */
public record CurrentViews(NodeContext context, LedgerClient ledger, LedgerCapture capture) {
    private static final long CATCH_UP_POLL_INTERVAL_MS = 50;
    private static final int MAX_CATCH_UP_POLL_COUNT = 100;

    /** The caller closes the view with {@link LedgerCapture#closeView}. */
    public CompletableFuture<LedgerView> captureView() {
        LedgerQuery anyQuery = LedgerQuery.newBuilder()
                .setListSessions(Page.getDefaultInstance())
                .build();
        return ledger.query(context.id().group(), anyQuery, false)
                .thenCompose(result -> captureViewSince(result.getLedgerIndex(), MAX_CATCH_UP_POLL_COUNT));
    }

    private CompletableFuture<LedgerView> captureViewSince(long ledgerIndex, int remainingPollCount) {
        return capture.captureView().thenCompose(view -> {
            if (view.getLedgerIndex() >= ledgerIndex) {
                return CompletableFuture.completedFuture(view);
            }
            capture.closeView(view);
            if (remainingPollCount == 0) {
                throw new UnavailableException("its ledger replica is still catching up");
            }
            return Futures.createTimer(context.loop(), CATCH_UP_POLL_INTERVAL_MS)
                    .thenCompose(_ -> captureViewSince(ledgerIndex, remainingPollCount - 1));
        });
    }
}
