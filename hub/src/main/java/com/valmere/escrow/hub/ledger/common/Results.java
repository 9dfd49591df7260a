package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.CommandResult;

/** Builds the results of commands. */
public final class Results {
    private Results() {}

    public static CommandResult.Builder of(CommandResult.Status status) {
        return CommandResult.newBuilder().setStatus(status);
    }

    public static CommandResult.Builder ofOk() {
        return of(CommandResult.Status.STATUS_OK);
    }

    public static CommandResult.Builder ofConflict(String detail) {
        return of(CommandResult.Status.STATUS_CONFLICT).setDetail(detail);
    }

    public static CommandResult.Builder ofImport(int rowCount, int appliedCount) {
        return ofOk().setAppliedCount(appliedCount).setSkippedCount(rowCount - appliedCount);
    }

    public static CommandResult.Builder ofUnavailable(String detail) {
        return of(CommandResult.Status.STATUS_UNAVAILABLE).setDetail(detail);
    }
}
