package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Fingerprint;

/** The shard's permanent records: compensations, discrepancies, the feed, and the outbox. */
public final class Records {
    public final RecordFile file;
    public final RecordIds ids;
    public final RecordIds compensationIds;
    public final RecordIds feedIds;
    public final RecordList<Compensation> compensations;
    public final RecordList<FeedEntry> feedEntries;
    public final RecordList<LedgerDiscrepancy> discrepancies;
    public final ExternalActions actions;

    private final LedgerClock clock;
    private final Settings settings;

    public Records(RecordFile file, RecordIds ids, ExternalActions actions, LedgerClock clock, Settings settings) {
        this.file = file;
        this.ids = ids;
        this.compensationIds = ids.createSibling();
        this.feedIds = ids.createSibling();
        this.actions = actions;
        this.clock = clock;
        this.settings = settings;
        compensations = new RecordList<>(file, "compensations", Compensation.parser());
        feedEntries = new RecordList<>(file, "feed", FeedEntry.parser());
        discrepancies = new RecordList<>(file, "discrepancies", LedgerDiscrepancy.parser());
    }

    public Compensation addCompensation(Compensation.Builder builder) {
        Compensation compensation = builder.setId(compensationIds.getId(compensations.getSize()))
                .setRecordedAtMs(clock.getWallTimeMs())
                .build();
        appendCompensation(compensation);
        return compensation;
    }

    /** Adds {@code lost} with its id and time, and returns true, unless the list has it. */
    public boolean restoreCompensation(Compensation lost) {
        RecordTable<Compensation> restored = new RecordTable<>(file, "restored-compensations", Compensation.parser());
        String key = lost.getId() + "/" + lost.getStore() + "/" + lost.getRecordedAtMs();
        Compensation listed = compensations.readRange(compensationIds.getIndexAfter(lost.getId() - 1), 1).stream()
                .filter(compensation -> compensation.getId() == lost.getId())
                .findAny()
                .orElse(null);
        if ((listed != null && listed.getRecordedAtMs() == lost.getRecordedAtMs()) || restored.find(key) != null) {
            return false;
        }
        long listId = compensationIds.getId(compensations.getSize());
        // A ledger that ran from old disks before its restore may have used the id again.
        boolean keepsId = compensationIds.isSkipped(lost.getId());
        Compensation compensation = keepsId
                ? lost.toBuilder().setListId(listId).build()
                : lost.toBuilder().setId(listId).build();
        restored.put(key, compensation);
        appendCompensation(compensation);
        return true;
    }

    private void appendCompensation(Compensation compensation) {
        compensations.add(compensation);
        addFeedEntry(FeedEntry.newBuilder().setCompensation(compensation));
        if (settings.getValues().getSendsCompensationNotices()) {
            actions.addAction(ExternalAction.newBuilder()
                    .setStore(compensation.getStore())
                    .setCompensationNotice(compensation));
        }
    }

    public void addDiscrepancy(LedgerDiscrepancy.Builder discrepancy) {
        discrepancies.add(discrepancy.setRecordedAtMs(clock.getWallTimeMs()).build());
    }

    /** Idempotent, because an interrupted salvage repeats its page. */
    public void addDuplicateIssue(int store, DuplicateIssue issue) {
        RecordTable<DuplicateIssue> listedIssues = new RecordTable<>(file, "duplicate-issues", DuplicateIssue.parser());
        String key = store + "/" + issue.getSequence() + "/" + String.join("/", issue.getCodeSuffixesList()) + "/"
                + issue.getTill();
        if (listedIssues.find(key) == null) {
            listedIssues.put(key, issue);
            addDiscrepancy(LedgerDiscrepancy.newBuilder().setStore(store).setDuplicateIssue(issue));
        }
    }

    public void addFeedEntry(FeedEntry.Builder entry) {
        Adjustment adjustment = entry.getAdjustment();
        if (!adjustment.getIdempotencyKey().isEmpty()) {
            entry.setContentHash(new Fingerprint()
                    .addText(adjustment.getSku())
                    .addText(adjustment.getIdempotencyKey())
                    .addLong(adjustment.getQuantity())
                    .getValue());
        }
        feedEntries.add(entry.setId(feedIds.getId(feedEntries.getSize()))
                .setLedgerIndex(clock.getLedgerIndex())
                .setRecordedAtMs(clock.getWallTimeMs())
                .build());
    }

    public void addImport(FeedEntry.AppliedImport.Subject subject, int rowCount, long totalQuantity) {
        addImport(subject, rowCount, totalQuantity, 0);
    }

    /** @param contentHash a hash of the applied rows, or 0 if one ledger can apply the same rows twice */
    public void addImport(FeedEntry.AppliedImport.Subject subject, int rowCount, long totalQuantity, long contentHash) {
        if (rowCount > 0) {
            addFeedEntry(FeedEntry.newBuilder()
                    .setContentHash(contentHash)
                    .setAppliedImport(FeedEntry.AppliedImport.newBuilder()
                            .setSubject(subject)
                            .setRowCount(rowCount)
                            .setTotalQuantity(totalQuantity)));
        }
    }

    /**
     * Keeps new records from taking the ids of those that a restore has lost. A reader can have seen a lost compensation or action after
     * any restore, and a lost feed entry only if {@code isLossy}.
     */
    public void skipLostIds(long incarnation, boolean isLossy) {
        compensationIds.skipLostIds(compensations.getSize(), incarnation);
        actions.skipLostIds(incarnation);
        if (isLossy) {
            feedIds.skipLostIds(feedEntries.getSize(), incarnation);
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        image.setRecordFile(file.captureImage())
                .setCompensationPageCount(compensations.getPageCount())
                .addAllCompensations(compensations.getTail())
                .addAllCompensationIdSkips(compensationIds.getSkips())
                .setDiscrepancyPageCount(discrepancies.getPageCount())
                .addAllDiscrepancies(discrepancies.getTail())
                .addAllFeedIdSkips(feedIds.getSkips())
                .setFeedPageCount(feedEntries.getPageCount())
                .addAllFeedEntries(feedEntries.getTail());
        actions.saveTo(image);
    }

    public void restoreFrom(LedgerImage image) {
        compensations.restore(image.getCompensationPageCount(), image.getCompensationsList());
        compensationIds.restoreSkips(image.getCompensationIdSkipsList());
        feedIds.restoreSkips(image.getFeedIdSkipsList());
        feedEntries.restore(image.getFeedPageCount(), image.getFeedEntriesList());
        discrepancies.restore(image.getDiscrepancyPageCount(), image.getDiscrepanciesList());
        actions.restoreFrom(image);
    }
}
