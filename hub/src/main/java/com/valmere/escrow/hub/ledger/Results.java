package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.CommandResult;

/** Builds the results of commands. */
final class Results {
    private Results() {}

    static CommandResult.Builder of(CommandResult.Status status) {
        return CommandResult.newBuilder().setStatus(status);
    }

    static CommandResult.Builder ofOk() {
        return of(CommandResult.Status.STATUS_OK);
    }

    static CommandResult.Builder ofConflict(String detail) {
        return of(CommandResult.Status.STATUS_CONFLICT).setDetail(detail);
    }

    static CommandResult.Builder ofImport(int rowCount, int appliedCount) {
        return ofOk().setAppliedCount(appliedCount).setSkippedCount(rowCount - appliedCount);
    }
}
