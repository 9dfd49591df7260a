package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.link.ReportSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An emulated store's end of one session. It has one report in flight, which takes one position, and sends it again
 * when the answer to a later probe shows it lost. Confined to the store's event loop.
 */
final class EmulatedSession {
    private final int store;
    private final int shard;
    private final ArrayDeque<KeySums> backlogParts = new ArrayDeque<>();
    private final List<Borrow> borrows = new ArrayList<>();
    private KeySumsBuilder sums = new KeySumsBuilder();
    private SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;
    private long epoch;
    private long cursor;
    private long appliedDirective;
    private int catalogSize;
    private @Nullable Report unmergedReport;
    private boolean isLost;
    private boolean isDue;

    EmulatedSession(int store, int shard) {
        this.store = store;
        this.shard = shard;
    }

    boolean isLive() {
        return mode != SessionMode.SESSION_MODE_PARTITIONED;
    }

    boolean isConnected() {
        return mode == SessionMode.SESSION_MODE_CONNECTED;
    }

    KeySumsBuilder getSums() {
        if (sums.getKeyCount() >= ReportSettings.DEFAULT.maxKeyCount()) {
            finishBacklogPart();
        }
        return sums;
    }

    /** Makes the sums so far a partial report. */
    void finishBacklogPart() {
        backlogParts.add(takeSums());
    }

    void addBorrow(long key, long quantity) {
        borrows.add(Borrow.newBuilder().setKey(key).setQuantity(quantity).build());
    }

    void enterPartitionedMode() {
        mode = SessionMode.SESSION_MODE_PARTITIONED;
    }

    /** Returns whether {@link #createReport} should not wait for the next report interval. */
    boolean isDue() {
        return isLost || (isDue && unmergedReport == null);
    }

    /** Returns the next report, the lost one, or a probe. */
    Report createReport(long nowMs) {
        Report.Builder report;
        if (unmergedReport == null) {
            report = createNextReport();
        } else if (isLost) {
            report = unmergedReport.toBuilder();
        } else {
            return createEmptyReport(cursor + 1)
                    .setIsPartial(true)
                    .setEpoch(epoch)
                    .setSendTimeMs(nowMs)
                    .build();
        }
        if (!isLive() && !report.getIsPartial()) {
            mode = SessionMode.SESSION_MODE_RECOVERY;
            epoch++;
        }
        isLost = false;
        unmergedReport = report.setEpoch(epoch)
                .setAppliedDirective(appliedDirective)
                .setCatalogSize(catalogSize)
                .setSendTimeMs(nowMs)
                .build();
        return unmergedReport;
    }

    void handleReply(Reply reply, Consumer<Directive> directiveConsumer) {
        if (unmergedReport != null && reply.getCursor() > cursor) {
            cursor = reply.getCursor();
            isDue |= unmergedReport.getIsPartial();
            isLost = false;
            unmergedReport = null;
        } else if (unmergedReport != null && reply.hasRenewalTimeMs()) {
            isLost |= reply.getRenewalTimeMs() > unmergedReport.getSendTimeMs();
        }
        if (!isLive() || reply.getEpoch() != epoch) {
            return;
        }
        mode = reply.getMode();
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == appliedDirective + 1) {
                appliedDirective++;
                catalogSize += directive.getCatalogPage().getSkusCount();
                isDue = true;
                directiveConsumer.accept(directive);
            }
        }
    }

    private Report.Builder createNextReport() {
        Report.Builder report = createEmptyReport(cursor).setEndPosition(cursor + 1);
        isDue = false;
        if (!backlogParts.isEmpty()) {
            return report.setIsPartial(true).setSums(backlogParts.remove());
        }
        report.setSums(takeSums()).addAllBorrows(borrows);
        borrows.clear();
        return report;
    }

    private Report.Builder createEmptyReport(long position) {
        return Report.newBuilder()
                .setStore(store)
                .setShard(shard)
                .setStartPosition(position)
                .setEndPosition(position)
                .setDirectoryIndex(Long.MAX_VALUE);
    }

    private KeySums takeSums() {
        KeySums result = sums.build();
        sums = new KeySumsBuilder();
        return result;
    }
}
