package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** The promises of docs/recovery.md, for a run in which every acknowledged operation stays on some disk. */
record DisasterChecks(History history, MergedHistory merged, Report report) {
    /** An audit can also fail because it is not settled, which is no finding. */
    private static final Pattern FINDING = Pattern.compile("salvage|quorum");

    void checkAll() {
        history.listEvents(Kind.REPAIR)
                .forEach(repair -> report.checkFact(Rule.RUNBOOK_SUCCEEDS, repair.isSuccess(), repair::toString));
        history.listEvents(Kind.REPAIR_ATTEMPT).forEach(_ -> report.countOccurrence("repeated command"));
        for (Event audit : history.listEvents(Kind.AUDIT_BEFORE_REPAIR)) {
            report.checkFact(
                    Rule.AUDIT_FAILS_UNTIL_REPAIR,
                    !audit.isSuccess()
                            && FINDING.matcher(Json.getText(audit.response(), "output"))
                                    .find(),
                    audit::toString);
        }
        if (history.listEvents(Kind.FINAL_HUB_STATE).isEmpty()) {
            return;
        }
        checkOperations();
        checkFeed();
        checkBlocks();
        History linear = merged.createLinearHistory();
        checkSignups(linear);
        var ledger = new Ledger(linear);
        new BalanceChecks(linear, ledger, report).checkAll();
        new BlockChecks(linear, report).checkFinalState();
        new ChargeChecks(linear, report).checkAll();
        new SliceChecks(linear, ledger, report).checkAll();
        var stockChecks = new StockChecks(linear, ledger, report);
        stockChecks.checkFinalState();
        StockRecord.replayHistory(linear).forEach(stockChecks::checkFinalRecord);
    }

    private void checkOperations() {
        Set<JsonNode> explainedRows = new HashSet<>();
        for (MergedHistory.Request request : merged.listRequests()) {
            if (request.isAcknowledged() || request.hasUnknownOutcome()) {
                List<JsonNode> rows = merged.listRows(request);
                explainedRows.addAll(rows);
                report.checkFact(
                        Rule.SURVIVING_OPERATION_IS_MERGED_ONCE,
                        rows.size() == 1 || (rows.isEmpty() && !request.isAcknowledged()),
                        () -> "the hubs have " + rows + " for " + request);
                if (request.isAcknowledged()
                        && rows.stream()
                                .anyMatch(row -> request.attempts().stream()
                                        .noneMatch(attempt -> attempt.response()
                                                .path("position")
                                                .equals(row.path("position"))))) {
                    report.countOccurrence("acknowledged and salvaged");
                }
            }
        }
        for (JsonNode row : history.listFinalEntries("operations")) {
            report.checkFact(
                    Rule.LEDGER_HAS_ONLY_ACCEPTED_OPERATIONS,
                    explainedRows.contains(row)
                            || Identity.parse(row).isOfStore()
                            || Identity.parse(row).till().equals(Identity.SALVAGE_TILL),
                    () -> "no branch can have accepted " + row);
        }
    }

    private void checkFeed() {
        Map<Identity, List<JsonNode>> entriesByIdentity = listConsumedEntries().stream()
                .filter(entry -> Json.getText(entry, "type").equals("operation"))
                .collect(groupingBy(entry -> Identity.parse(entry.path("data"))));
        for (MergedHistory.Request request : merged.listRequests()) {
            if (!merged.listRows(request).isEmpty()) {
                List<JsonNode> entries = entriesByIdentity.getOrDefault(request.getIdentity(), List.of()).stream()
                        .filter(entry -> request.matchesRow(entry.path("data")))
                        .toList();
                report.checkFact(
                        Rule.FEED_HAS_ENTRY_ONCE,
                        entries.size() == 1,
                        () -> "the feed has " + entries + " for " + merged.listRows(request));
            }
        }
    }

    /**
     * After a 409 {@code ledger_restored}, and only then, a consumer skips each {@code id} that it has. A restore does not
     * explain an entry that arrives twice at one position with no such answer in between.
     */
    private List<JsonNode> listConsumedEntries() {
        List<JsonNode> entries = new ArrayList<>();
        Set<JsonNode> ids = new HashSet<>();
        Set<JsonNode> entriesSinceRestore = new HashSet<>();
        boolean isRestored = false;
        for (Event page : history.listEvents(Kind.FEED_READ)) {
            if (Json.getText(page.response(), "code").equals("ledger_restored")) {
                isRestored = true;
                entriesSinceRestore.clear();
            }
            for (JsonNode entry : Json.getList(page.response(), "entries")) {
                boolean isExactRepeat = !entriesSinceRestore.add(entry);
                if (ids.add(entry.path("id")) || !isRestored || isExactRepeat) {
                    entries.add(entry);
                }
            }
        }
        return entries;
    }

    /** A disaster run never lifts a block. */
    private void checkBlocks() {
        for (Event block : history.listSuccesses(Kind.ITEM_EDIT)) {
            report.checkFact(
                    Rule.BLOCK_SURVIVES_RESTORE,
                    history.listFinalEntries("items").stream()
                            .anyMatch(item -> Key.parse(item).equals(Key.parseItemPath(block.subject()))
                                    && item.path("blocked").asBoolean()),
                    () -> "the hubs lack " + block);
        }
    }

    private void checkSignups(History linear) {
        Set<Key> accounts =
                history.listFinalEntries("balances").stream().map(Key::parse).collect(toSet());
        Set<Key> duplicates = history.listFinalEntries("discrepancies").stream()
                .filter(entry -> Json.getText(entry, "kind").equals("duplicate_signup"))
                .map(Key::parse)
                .collect(toSet());
        linear.listAccepted("accounts").stream()
                .collect(groupingBy(signup -> Key.parse(signup.getBody())))
                .forEach((account, signups) -> report.checkFact(
                        Rule.SIGNUP_IS_UNIQUE,
                        accounts.contains(account) && (signups.size() == 1 || duplicates.contains(account)),
                        () -> "exists=%b and listed=%b after %s"
                                .formatted(accounts.contains(account), duplicates.contains(account), signups)));
    }
}
