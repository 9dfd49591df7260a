package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;

/** Checks a history against every promise. It is a pure function of the events. */
public final class Checker {
    private static final long RECOVERY_TIMEOUT_US = 60_000_000;
    private static final int HUB_COUNT = 3;

    private Checker() {}

    public static Report checkHistory(List<Event> events) {
        var history = new History(events);

        var report = new Report();
        checkRun(history, report);
        if (Json.getText(history.getSetup(), "has_disasters").equals("true")) {
            new DisasterChecks(history, new MergedHistory(history), report).checkAll();
        } else {
            checkPromises(history, report);
        }
        if (history.hasFinanceReads()) {
            new FinanceChecks(history, report).checkAll();
        }
        countOccurrences(history, report);
        return report;
    }

    private static void checkPromises(History history, Report report) {
        var ledger = new Ledger(history);
        new OutcomeChecks(history, report).checkAll();
        new ReversalChecks(history, report).checkAll();
        new ArchiveChecks(history, report).checkAll();
        new TransferChecks(history, report).checkAll();
        new LocalBlockChecks(history).checkSales(report);
        new SpendChecks(history, ledger, report).checkAll();
        new UniquenessChecks(history, report).checkAll();
        new BlockChecks(history, report).checkAll();
        new ChargeChecks(history, report).checkAll();
        new HubReadChecks(history, ledger, report).checkAll();
        new BalanceChecks(history, ledger, report).checkAll();
        new SliceChecks(history, ledger, report).checkAll();
        new FeedChecks(history, report).checkAll();
        new ItemEditChecks(history, report).checkAll();
        if (history.hasStockRecords()) {
            new StockChecks(history, ledger, report).checkAll();
            new ShortageChecks(history, ledger, report).checkAll();
            new OrderChecks(history, report).checkAll();
        }
    }

    private static void checkRun(History history, Report report) {
        report.checkFact(
                Rule.HISTORY_IS_COMPLETE,
                history.listEvents(Kind.FINAL_HUB_STATE).size() == HUB_COUNT
                        && !history.listEvents(Kind.DRAIN).isEmpty()
                        && !history.listAccepted("sales").isEmpty(),
                () -> "the history lacks accepted sales, the final state of a hub, or the drain");
        for (Event wait : history.listEvents(Kind.WAIT)) {
            report.checkFact(
                    Rule.RECOVERY_TAKES_AT_MOST_60_S,
                    wait.isSuccess() && wait.endUs() - wait.startUs() <= RECOVERY_TIMEOUT_US,
                    wait::toString);
        }
        history.listEvents(Kind.AUDIT)
                .forEach(audit -> report.checkFact(Rule.AUDIT_PASSES, audit.isSuccess(), audit::toString));
        List<Event> exits = history.listEvents(Kind.NODE_EXIT);
        report.checkFact(Rule.NODE_DOES_NOT_EXIT, exits.isEmpty(), exits::toString);
    }

    private static void countOccurrences(History history, Report report) {
        history.listEvents(Kind.FAULT).forEach(fault -> report.countOccurrence("fault: " + fault.subject()));
        history.listEvents(Kind.WRITE).stream()
                .filter(Event::needsRetry)
                .forEach(_ -> report.countOccurrence("unknown outcome"));
        history.listEvents(Kind.ITEM_EDIT)
                .forEach(edit ->
                        report.countOccurrence(edit.isSuccess() ? "item edit: answered" : "item edit: unknown"));
        for (Operation operation : history.listOperations()) {
            if (operation.isAccepted()) {
                report.countOccurrence(
                        "accepted: " + Json.getText(operation.outcome().response(), "type"));
                if (operation.isCorrection()) {
                    report.countOccurrence("accepted: correction");
                }
                report.countOccurrence("accepted in mode: " + operation.getMode());
            } else {
                report.countOccurrence("refused: " + operation.getCode());
            }
        }
    }
}
