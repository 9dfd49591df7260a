package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/** Prints a salvage's progress, and keeps what must fail the command once all else is merged. Thread-safe. */
final class SalvageFindings {
    private final Consumer<String> progressListener;
    private final Set<String> unverifiedLogs = new ConcurrentSkipListSet<>();
    private final Set<Integer> incompleteStores = new ConcurrentSkipListSet<>();
    private final Set<String> damagedLogs = new ConcurrentSkipListSet<>();
    private final Set<String> refusals = new ConcurrentSkipListSet<>();
    private final Set<String> pendingLineFindings = new ConcurrentSkipListSet<>();

    SalvageFindings(Consumer<String> progressListener) {
        this.progressListener = progressListener;
    }

    void printLine(int store, String text) {
        progressListener.accept("Store " + store + ": " + text + ".");
    }

    void printTotal(int store, String logName, SalvagedPage total) {
        printCount(store, total.salvagedCount(), "operations salvaged from " + logName);
        printCount(
                store,
                total.reusedIdentityCount(),
                "of them under an identity that a till also used for another request");
        printCount(
                store,
                total.unlistedCount(),
                "operations of " + logName + " left out, because the list of unconfirmed operations is full");
        refusals.addAll(total.refusals());
        total.duplicateIssues()
                .forEach(issue -> printLine(
                        store,
                        "two gift cards of " + issue.amount() + " each, ****"
                                + String.join(" and ****", issue.codeSuffixes()) + ", are valid for till "
                                + issue.till() + ", sequence " + issue.sequence()));
    }

    void addUnverifiedLog(String logName) {
        unverifiedLogs.add(logName);
    }

    void addMissingRange(int store, MissingRanges.Range range) {
        printLine(
                store,
                "neither the hubs nor any log has the positions after " + range.afterPosition() + ", through "
                        + range.lastPosition());
        incompleteStores.add(store);
    }

    void addDamagedLog(String logName) {
        damagedLogs.add(logName);
    }

    void addPendingLines(String finding) {
        progressListener.accept("Found: " + finding + ".");
        pendingLineFindings.add(finding);
    }

    void requireNone() {
        if (!refusals.isEmpty()) {
            throw new CommandException(String.join(". ", refusals) + ". All other operations are merged.");
        }
        if (!incompleteStores.isEmpty()) {
            throw new CommandException(
                    "the stores " + incompleteStores
                            + " have positions that neither the hubs nor any log has, so the operations there are missing."
                            + " All other operations are merged. Give an older disk of each store to 'escrow store salvage --from', or count its stock.");
        }
        if (!unverifiedLogs.isEmpty()) {
            throw new CommandException(
                    "the hubs cannot tell whether they have some operations of " + String.join(", ", unverifiedLogs)
                            + ", so those are not booked. All other operations are merged. Decide each with 'escrow store salvage --confirm' or '--reject'.");
        }
        if (!damagedLogs.isEmpty()) {
            throw new CommandException(
                    "these logs are damaged: " + String.join(", ", damagedLogs)
                            + ". All that is readable in them is merged. Give the stores' other disks to --from, or compare the history with the tills' receipts.");
        }
        if (!pendingLineFindings.isEmpty()) {
            throw new CommandException(String.join(". ", pendingLineFindings) + ". All other operations are merged.");
        }
    }

    private void printCount(int store, long count, String subject) {
        if (count > 0) {
            printLine(store, count + " " + subject);
        }
    }
}
