package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Json;
import java.util.Comparator;
import java.util.List;

/** A store sells no item between its own block and the removal, and refuses one only then. */
record LocalBlockChecks(History history) {
    void checkSales(Report report) {
        List<Operation> events = history.listAccepted("item-blocks");
        for (Operation sale : history.listAccepted("sales")) {
            selectEvents(events, sale).stream()
                    .filter(event -> event.getPosition() < sale.getPosition())
                    .max(Comparator.comparingLong(Operation::getPosition))
                    .ifPresent(event -> report.checkFact(
                            Rule.STORE_OBEYS_LOCAL_BLOCK, !isBlock(event), () -> sale + " follows " + event));
        }
    }

    /** Returns whether a block was sent before the answer to {@code sale}, and not removed before {@code sale} was sent. */
    boolean mayBeBlocked(Operation sale) {
        List<Operation> events = selectEvents(history.listAccepted("item-blocks"), sale);
        long removalPosition = events.stream()
                .filter(event -> !isBlock(event) && event.getAnsweredUs() < sale.sentUs())
                .mapToLong(Operation::getPosition)
                .reduce(0, Math::max);
        return events.stream()
                .anyMatch(event -> isBlock(event)
                        && event.sentUs() < sale.getAnsweredUs()
                        && event.getPosition() > removalPosition);
    }

    /** The recorder sells such an item in a sale of one line. */
    private static List<Operation> selectEvents(List<Operation> events, Operation sale) {
        return events.stream()
                .filter(event -> event.identity().store() == sale.identity().store()
                        && Json.getList(event.getBody(), "skus")
                                .contains(sale.getBody().path("lines").path(0).path("sku")))
                .toList();
    }

    private static boolean isBlock(Operation event) {
        return event.getBody().path("blocked").asBoolean(false);
    }
}
