package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.PendingDirective;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDirectives;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.Arrays;

/** Describes a session to its store. */
record Replies(Shard shard) {
    /** Returns the state of {@code session}, with the directives after {@code afterDirective} until they reach a size. */
    Reply.Builder createReply(Session session, long afterDirective, int maxDirectiveBytes) {
        DirectiveQueue directives = session.getDirectives();
        Reply.Builder reply = Reply.newBuilder()
                .setStore(session.getStore())
                .setFormatVersion(FormatVersion.CURRENT)
                .setIncarnation(shard.restores.getIncarnation())
                .setEpoch(session.getEpoch())
                .setMode(session.getMode())
                .setLocalBlockHash(session.getLocalBlocks().hash())
                .setCursor(session.getCursor())
                .setCursorHash(session.getReportCursor().getHash())
                .setCursorFingerprint((int) session.getReportCursor().getHash())
                .setMergedPosition(session.getMergedPosition())
                .setAppliedDirective(directives.getAppliedNumber())
                .setLedgerIndex(shard.clock.getLedgerIndex());
        shard.backup.findPublishedChange().ifPresent(reply::setRepositoryChange);
        reply.setIsMemoryLow(shard.shardQuota.isMemoryLow(session));
        if (session.awaitsReset()) {
            reply.setResetRequest(shard.resets.createRequest(session));
        }
        if (!session.getFragments().getReports().isEmpty()) {
            reply.setStagedFragment(session.getFragments().getLastFragment());
        }
        RestartPoint restartPoint = shard.rebuilds.findRestartPoint(session);
        if (restartPoint != null) {
            reply.setRestartPoint(restartPoint);
        }
        if (session.hasStockRecords() && !session.awaitsReset()) {
            directives.findPendingBlock().ifPresent(reply::setPendingBlock);
        }
        for (long key : directives.listPendingBalanceBlocks()) {
            if (BalanceBlocks.isPermanentlyBlocked(shard.table.get(key))) {
                reply.addPendingBalanceBlocks(key);
            }
        }
        if (session.getMode() == SessionMode.SESSION_MODE_CONNECTED) {
            reply.setAwaitedDirective(directives.getAwaitedNumber()).setDefersSettlement(defersSettlement(directives));
        }
        if (session.isLive()) {
            addDirectives(reply, session, afterDirective, maxDirectiveBytes);
        }
        long stampMs = shard.stock.getLastAdjustmentStamp();
        if (stampMs != 0 && FormatFeature.COUNT_DIFFERENCES.isSupportedBy(session.getFormatVersion())) {
            reply.getDirectivesBuilderList().forEach(directive -> directive.setAdjustmentStampMs(stampMs));
        }
        long reconnectionIndex = shard.restores.getReconnections().getUnbackedIndex();
        if (reconnectionIndex != 0 && FormatFeature.RECONNECTION_WITNESSES.isSupportedBy(session.getFormatVersion())) {
            reply.getDirectivesBuilderList().forEach(directive -> directive.setReconnectionIndex(reconnectionIndex));
        }
        if (reply.getDirectivesCount() > 0
                && shard.backup.isEnabled()
                && FormatFeature.DURABLE_BACKED_UP_INDEX.isSupportedBy(session.getFormatVersion())) {
            reply.getDirectivesBuilder(reply.getDirectivesCount() - 1)
                    .setBackedUpIndex(shard.backup.getBackedUpIndex());
        }
        return reply;
    }

    private boolean defersSettlement(DirectiveQueue directives) {
        return shard.restores.awaitsSettlement()
                || (shard.restores.getIncarnation() != 0
                        && directives.getPending().stream()
                                .anyMatch(pending -> pending.getDirective()
                                                .getCompensations()
                                                .getSettledPosition()
                                        != 0));
    }

    private void addDirectives(Reply.Builder reply, Session session, long afterDirective, int maxDirectiveBytes) {
        int sizeBytes = 0;
        boolean hasBalanceBlock = false;
        for (PendingDirective pending : session.getDirectives().getPending()) {
            // Blocks beyond the limit of pending_balance_blocks must not share a large message with the catalog.
            if (sizeBytes >= maxDirectiveBytes
                    || (hasBalanceBlock && pending.getDirective().hasCatalogPage())) {
                return;
            }
            if (pending.getDirective().getNumber() > afterDirective) {
                Directive directive = fillDirective(pending, session);
                if (FormatFeature.SESSION_RESETS.isSupportedBy(session.getFormatVersion())) {
                    directive = directive.toBuilder()
                            .setIssuedAtMs(pending.getIssuedAtMs())
                            .build();
                }
                reply.addDirectives(directive);
                sizeBytes += directive.getSerializedSize();
                hasBalanceBlock |= directive.hasBlockBalances();
            }
        }
    }

    private Directive fillDirective(PendingDirective pending, Session session) {
        Directive directive = pending.getDirective();
        return switch (directive.getKindCase()) {
            case FOUND_LIMITS -> shard.foundLimits.fillDirective(directive, pending.getFoundLimitCount());
            case CATALOG_PAGE -> shard.catalog.fillDirective(directive, pending.getCatalogPageSize(), session);
            default -> addUnlocatedCaps(directive, session);
        };
    }

    /** A slice can include other stores' goods, which a cut-off store may sell, but not write off. */
    private Directive addUnlocatedCaps(Directive directive, Session session) {
        if (!FormatFeature.UNLOCATED_CAPS.isSupportedBy(session.getFormatVersion())) {
            return directive;
        }
        KeyQuantities changes = SliceDirectives.getSliceChanges(directive);
        long[] caps = new long[changes.getKeysCount()];
        Arrays.setAll(caps, i -> encodeUnlocatedCap(changes.getKeys(i), session));
        if (Arrays.stream(caps).allMatch(cap -> cap == 0)) {
            return directive;
        }
        Directive.Builder filled = directive.toBuilder();
        Arrays.stream(caps).forEach(filled::addUnlocatedCaps);
        return filled.build();
    }

    /** Returns an element of {@code Directive.unlocated_caps}. */
    private long encodeUnlocatedCap(long key, Session session) {
        if (!Keys.isItem(key)
                || !(shard.table.get(key) instanceof Item item)
                || item.getLocated() == 0
                || item.isCountedBy(session)) {
            return 0;
        }
        long unlocated = shard.stock.getUnusedUnlocated(item, session);
        return item.getHeld(session) > item.getStock(session) + unlocated ? unlocated + 1 : 0;
    }
}
