package com.valmere.escrow.hub.routing;

import static com.valmere.escrow.protocol.FormatVersion.V1;
import static com.valmere.escrow.protocol.FormatVersion.V2;
import static com.valmere.escrow.protocol.FormatVersion.V3;

import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerRequest;
import com.valmere.escrow.hub.wire.LedgerSettings;

/**
 * The format version that each request needs. A node of an earlier release halts at a command whose kind it does not know,
 * and ignores a field that it does not know.
 */
final class RequestVersions {
    private RequestVersions() {}

    static int getMinVersion(LedgerCommand command) {
        return switch (command.getKindCase()) {
            case IMPORT_STOCK, STAGE_SALVAGE, RECORD_RESTORE -> V2;
            case APPEND_MERGE_RECORDS ->
                command.getAppendMergeRecords().getRecordsList().stream()
                                .anyMatch(record -> record.hasRefusedTills()
                                        || record.hasPendingLines()
                                        || record.hasSalvagedRange())
                        ? V3
                        : V2;
            case REBUILD_STORE -> command.getRebuildStore().hasFragment() ? V3 : V1;
            case BOOK_GAPS -> command.getBookGaps().hasFragment() ? V3 : V1;
            case ADD_IMPORT_DEPENDENCIES, PUT_MISSING_RANGE, RAISE_HUB_CHANGE_COUNT, CLAIM_SKUS, LOAD_CHARGES -> V3;
            case IMPORT_ITEMS -> command.getImportItems().getUpdatesNames() ? V2 : V1;
            case UPDATE_SETTINGS -> {
                LedgerSettings changes = command.getUpdateSettings();
                yield changes.hasFoundLimit() || changes.hasShardMemoryLimitBytes() ? V2 : V1;
            }
            case MERGE_REPORT,
                    EXPIRE_SESSION,
                    ALLOW_RECLAIM,
                    TICK,
                    IMPORT_ACCOUNTS,
                    IMPORT_DEMAND,
                    PUT_ITEM,
                    ADJUST_ITEM,
                    OPEN_STORE,
                    RETIRE_STORE,
                    UPDATE_ACTION,
                    ISSUE_FENCING_TOKEN,
                    FENCE_STORE,
                    ADD_CHECKPOINT_PART -> V1;
            // A later release has a kind that this one cannot apply.
            case KIND_NOT_SET -> Integer.MAX_VALUE;
        };
    }

    /** Wraps {@code request} if a node that does not check {@link #getMinVersion} must refuse it. */
    static LedgerRequest wrapIfVersioned(LedgerRequest request) {
        boolean isVersioned = (request.hasCommand() && getMinVersion(request.getCommand()) > V1)
                || request.getCurrentQuery().hasActionIsResolved()
                || request.getStaleQuery().hasActionIsResolved();
        return isVersioned
                ? LedgerRequest.newBuilder().setVersionedRequest(request).build()
                : request;
    }
}
