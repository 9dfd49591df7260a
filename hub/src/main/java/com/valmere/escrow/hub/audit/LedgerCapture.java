package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.ledger.LedgerView;
import java.util.concurrent.CompletableFuture;

/** Freezes the node's own ledger replica for an audit. */
public interface LedgerCapture {
    CompletableFuture<LedgerView> captureView();

    void closeView(LedgerView view);
}
