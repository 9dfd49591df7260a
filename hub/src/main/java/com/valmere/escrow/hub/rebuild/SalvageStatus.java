package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.UnconfirmedOperation;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the hubs have of one store's log, as the API returns it.
 *
 * @param lastOperationPosition the position of the last archived operation, or 0
 * @param sessions in shard order
 * @param stampPositions the positions at which a log's events tell which branch it is on
 * @param uploadedPositions how far the store had uploaded each of its ended generations
 * @param pendingSkus the skus of the history's pending delivery lines; empty unless the store is retired
 * @param salvagedLogIds the entries of the store's restart points that every shard has
 * @param uncertainSkus the items whose stock record a salvage could not decide, and that the store has not counted since
 * @param gapSums the first few keys on which the balances include operations that the history lacks
 */
public record SalvageStatus(
        long archivedPosition,
        long lastOperationPosition,
        long lastOperationTimeMs,
        List<ShardSession> sessions,
        List<Long> stampPositions,
        List<Long> uploadedPositions,
        List<String> pendingSkus,
        List<String> salvagedLogIds,
        List<Unconfirmed> unconfirmedOperations,
        List<String> uncertainSkus,
        List<GapSum> gapSums) {
    /**
     * {@code cursorFingerprint} and {@code cursorChainHash} are 0 if the shard does not know them of its event at {@code cursor}.
     *
     * @param incompleteCatalogSize the shard's number of items; null unless it may have lost some
     */
    public record ShardSession(
            long epoch,
            long cursor,
            int cursorFingerprint,
            long cursorChainHash,
            long appliedDirective,
            long lastDirective,
            boolean isRetiring,
            @Nullable Integer incompleteCatalogSize) {
        static ShardSession of(MergedBranches shard) {
            SessionView session = shard.getSession();
            return new ShardSession(
                    session.getEpoch(),
                    session.getCursor(),
                    shard.getCursorEvent().getFingerprint(),
                    shard.getCursorEvent().getChainHash(),
                    session.getAppliedDirective(),
                    session.getLastDirective(),
                    session.getIsRetiring(),
                    shard.hasIncompleteCatalogSize() ? shard.getIncompleteCatalogSize() : null);
        }
    }

    /** An {@link UnconfirmedOperation} without its block. */
    public record Unconfirmed(long id, Identity identity, UnconfirmedOperation.Reason reason, String source) {
        static Unconfirmed of(UnconfirmedOperation operation) {
            return new Unconfirmed(
                    operation.getId(),
                    new Identity(operation.getTill(), operation.getSequence()),
                    operation.getReason(),
                    operation.getSource());
        }

        public boolean lacksIdentity() {
            return reason == UnconfirmedOperation.Reason.REASON_UNREADABLE_FILE;
        }

        /** Returns whether it is a gift-card issue that only a shard knows. */
        public boolean lacksRequest() {
            return source.equals(UnconfirmedOperations.LEDGER_SOURCE);
        }

        public boolean wasAccepted() {
            return reason == UnconfirmedOperation.Reason.REASON_PRUNED_HISTORY
                    || reason == UnconfirmedOperation.Reason.REASON_SEALED_GAP;
        }

        public String describe() {
            String operation = "till " + identity.till() + ", sequence " + identity.sequence() + ", of " + source;
            return switch (reason) {
                case REASON_NO_OUTCOME, UNRECOGNIZED -> operation + ", whose outcome no log has";
                case REASON_PRUNED_HISTORY -> operation + ", whose comparison needs pruned history";
                case REASON_SEALED_GAP ->
                    operation
                            + ", which the balances may already include whatever its receipt says; if in doubt, reject it and count its items";
                case REASON_DISCARDED_ARCHIVE -> operation + ", which only a discarded archive had";
                case REASON_UNREADABLE_FILE -> "the unreadable truncated requests of " + source;
            };
        }
    }

    /** @param name the kind of the key, and its sku, account or hexadecimal value */
    public record GapSum(String name, long balanceChange) {}

    public long getHomeCursor(int store) {
        return sessions.get(Keys.getHomeShard(store, sessions.size()) - 1).cursor();
    }

    /** Returns how far the store had uploaded the ended generation of {@code position}, or 0. */
    public long findUploadedPosition(long position) {
        return uploadedPositions.stream()
                .filter(uploaded -> Generations.isSameGeneration(uploaded, position))
                .findAny()
                .orElse(0L);
    }
}
