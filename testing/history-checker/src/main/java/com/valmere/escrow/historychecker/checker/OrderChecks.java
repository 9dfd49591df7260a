package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A local sale fits its store's record, and a replacement is one void and one sale. {@link StockRecord} covers counts. */
record OrderChecks(History history, Report report) {
    void checkAll() {
        StockRecord.replayHistory(history).forEach(this::checkLocalSales);
        history.listEvents(Kind.FINAL_HUB_STATE)
                .forEach(state -> checkReplacements(Json.getList(state.response(), "operations")));
        for (Operation sale : history.listAccepted("sales")) {
            if (sale.isOrder()) {
                report.countOccurrence("accepted: order");
            }
            if (sale.isReplacement()) {
                report.countOccurrence("accepted: replacement");
                report.checkFact(
                        Rule.SALE_IS_REVERSED_ONCE,
                        history.findAcceptedSale(sale.getOriginal())
                                .filter(Operation::isOrder)
                                .isPresent(),
                        () -> sale + " replaces no order");
            }
        }
    }

    private void checkLocalSales(StockRecord record) {
        for (StockRecord.Change change : record.changes()) {
            Operation sale = change.operation();
            if (sale.sumUncoveredLines(record.key()) > 0
                    || (sale.isLocalOnly()
                            && sale.sumLines(record.key()) > history.sumReplacedLines(sale, record.key()))) {
                report.checkFact(
                        Rule.STOCK_RECORD_MATCHES_HISTORY,
                        change.state().stock() >= 0,
                        () -> "a local sale or an uncovered transfer exceeds the record: " + change);
            }
        }
    }

    private void checkReplacements(List<JsonNode> rows) {
        JsonNode voidedOrder = MissingNode.getInstance();
        for (JsonNode row : rows) {
            JsonNode expected = voidedOrder;
            if ((row.has("replaces") && Json.getText(row, "type").equals("sale")) || !expected.isMissingNode()) {
                report.checkFact(
                        Rule.LEDGER_HAS_OPERATION_ONCE,
                        row.path("replaces").equals(expected),
                        () -> row + " follows a replacement's void of " + expected);
            }
            voidedOrder = Identity.parse(row).till().equals(Identity.REPLACEMENT_TILL)
                    ? row.path("original")
                    : MissingNode.getInstance();
        }
    }
}
