package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.records.ExternalActions;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.Report;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;

/** Merges what a salvage knows of a store whose log the shard cannot continue. */
public record FinalReports(ReportMerger merger) {
    /**
     * Merges the staged reports and {@code finalReport}, and restarts the session in {@code epoch}. The intents of {@code
     * finalReport} were accepted; staged ones are dropped, because no till learned their result.
     *
     * @param keepsSlices whether a log that is not merged yet may have spent the store's slices
     * @param rejectedIssues the issues to cancel, unless {@code keepsSlices}
     * @return the defect of an invalid {@code finalReport}, which changes nothing
     */
    public Optional<String> mergeFinalReport(
            Session session, Report finalReport, long epoch, boolean keepsSlices, List<CardIssue> rejectedIssues) {
        Optional<String> defect = ReportValidator.findDefect(finalReport, session, merger.table(), true);
        if (defect.isPresent()) {
            return defect;
        }
        finalReport.getIntentsList().forEach(intent -> merger.intents().replayIntent(intent, session));
        session.getReportCursor().stageReport(finalReport);
        session.getReportCursor().getUndoLog().removeAll();
        session.getFragments().setReports(List.of());
        SumApplier applier = new SumApplier(merger.parts(), session, true);
        ExternalActions actions = merger.records().actions;
        LongSet countedKeys = new LongOpenHashSet();
        for (Report report : session.takeStagedReports()) {
            KeySumsReader.forEach(report.getSums(), sum -> {
                if (sum.countTotal > 0 || !sum.differences.isEmpty()) {
                    countedKeys.add(sum.key);
                }
            });
            applier.applyWithoutGrants(report, ReportMerger.isDeferredClaim(report));
            report.getIntentsList().forEach(intent -> merger.intents().applyIfBlock(intent, session));
            report.getSupplierChargesList().stream()
                    .filter(charge -> !actions.hasVersion1Charge(session.getStore(), charge.getPosition()))
                    .forEach(charge -> actions.addChargeOnce(session.getStore(), charge));
        }
        applier.recordBacklog();
        session.setAwaitsReset(false);
        merger.sessionCommands().restartSession(session, epoch, countedKeys);
        merger.intents().getBlocks().sendEarlierBlocks(session);
        if (!keepsSlices) {
            merger.sessionCommands()
                    .dropSlices(session, true)
                    .forEach(key -> merger.parts().refills().deferRefill(key, session));
            rejectedIssues.forEach(issue -> merger.intents().cancelIssue(issue, session));
            merger.restores().recordRebuild(session);
        }
        stageOverdrafts(session, applier);
        if (session.isRetired()) {
            // No new store will send the report that opens the claims.
            merger.mergeStagedReports(
                    session, Report.newBuilder().setEpoch(epoch).build());
        }
        return defect;
    }

    /**
     * Defers the claims for the debits of {@code applier} to the new store's first report, by staging each overdrawn key's spending as
     * an overdraft with an equal credit. Other stores that are rebuilt meanwhile may bring the missing credits.
     */
    private void stageOverdrafts(Session session, SumApplier applier) {
        Long2LongMap debitsByKey = new Long2LongOpenHashMap();
        applier.forEachDebit((key, spent, writtenOff) -> {
            debitsByKey.put(key, Math.max(0, Quantities.add(debitsByKey.get(key), spent)));
            if (writtenOff > 0 && merger.table().get(key) instanceof Item item && item.getPool() < 0) {
                merger.parts().stock().getDecreases().add(item, session, writtenOff, 0);
            }
        });
        KeySumsBuilder overdrafts = new KeySumsBuilder();
        debitsByKey.forEach((key, debits) -> {
            if (debits > 0 && merger.table().get(key).getPool() < 0) {
                overdrafts.addOverdraft(key, debits);
                overdrafts.addCredited(key, debits);
                overdrafts.addUnsold(key, Keys.isItem(key) ? debits : 0);
            }
        });
        session.getReportCursor()
                .stageReport(Report.newBuilder()
                        .setStartPosition(session.getCursor())
                        .setEndPosition(session.getCursor())
                        .setSums(overdrafts.build())
                        .build());
    }
}
