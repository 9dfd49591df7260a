package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.StringNode;

/**
 * An abandoned PUT never overwrites a later one, and connected stores obey a block. An item has one writer, which
 * closes each PUT's connection before it sends the next, so the item's PUTs have a total order.
 */
record ItemEditChecks(History history, Report report) {
    /** A PUT that is answered sooner has been applied by every connected store. */
    private static final long PROPAGATION_TIMEOUT_US = 3_000_000;

    void checkAll() {
        Map<Key, List<Event>> editsByKey = history.listEvents(Kind.ITEM_EDIT).stream()
                .collect(groupingBy(edit -> Key.parseItemPath(edit.subject())));
        editsByKey.forEach((key, edits) -> {
            List<Event> reads = Stream.concat(edits.stream(), history.listEvents(Kind.HUB_BALANCE_READ).stream())
                    .filter(read ->
                            read.isSuccess() && Key.parse(read.response()).equals(key))
                    .sorted(Comparator.comparingLong(Event::endUs))
                    .toList();
            checkField("name", StringNode.valueOf(key.name()), edits, reads);
            checkField("blocked", BooleanNode.FALSE, edits, reads);
        });
        for (Operation operation : history.listOperations()) {
            if (operation.isIn("sales")) {
                checkSale(
                        operation,
                        editsByKey.getOrDefault(
                                Key.parse(operation.getBody().path("lines").path(0)), List.of()));
            }
        }
    }

    /**
     * A read shows a write that was sent before it ended, and is no older than any write that had been acknowledged or
     * read before it began. Index -1 stands for the imported value.
     */
    private void checkField(String field, JsonNode importedValue, List<Event> edits, List<Event> reads) {
        List<Event> writes =
                edits.stream().filter(edit -> edit.request().has(field)).toList();
        NavigableMap<Long, Integer> oldestIndexByTimeUs = new TreeMap<>(Map.of(Long.MIN_VALUE, -1));
        for (Event read : reads) {
            int oldestIndex = Math.max(
                    oldestIndexByTimeUs.lowerEntry(read.startUs()).getValue(),
                    read.kind() == Kind.ITEM_EDIT ? writes.indexOf(read) : -1);
            OptionalInt shownIndex = IntStream.range(oldestIndex, writes.size())
                    .takeWhile(index -> index < 0 || writes.get(index).startUs() < read.endUs())
                    .filter(index -> read.response()
                            .path(field)
                            .equals(
                                    index < 0
                                            ? importedValue
                                            : writes.get(index).request().get(field)))
                    .findFirst();
            report.checkFact(
                    Rule.LATER_EDIT_WINS,
                    shownIndex.isPresent(),
                    () -> "%s of %s is not from %s or a later PUT"
                            .formatted(field, read, oldestIndex < 0 ? "the import" : writes.get(oldestIndex)));
            oldestIndexByTimeUs.put(
                    read.endUs(),
                    Math.max(
                            shownIndex.orElse(oldestIndex),
                            oldestIndexByTimeUs.lastEntry().getValue()));
        }
    }

    private void checkSale(Operation sale, List<Event> edits) {
        List<Event> earlierEdits = edits.stream()
                .filter(edit -> edit.startUs() < sale.getAnsweredUs())
                .toList();
        boolean isRefusedAsBlocked = sale.getCode().equals("item_blocked");
        if (isRefusedAsBlocked) {
            report.checkFact(
                    Rule.REFUSAL_HAS_CAUSE,
                    earlierEdits.stream().anyMatch(ItemEditChecks::isBlock)
                            || new LocalBlockChecks(history).mayBeBlocked(sale),
                    () -> "no block precedes " + sale);
        }
        if (earlierEdits.isEmpty() || !sale.getMode().equals("connected")) {
            return;
        }
        Event edit = earlierEdits.getLast();
        if (edit.isSuccess()
                && edit.endUs() < sale.sentUs()
                && edit.endUs() - edit.startUs() < PROPAGATION_TIMEOUT_US) {
            report.checkFact(
                    Rule.CONNECTED_STORE_OBEYS_BLOCK,
                    isRefusedAsBlocked == isBlock(edit),
                    () -> sale + " follows " + edit);
        }
    }

    private static boolean isBlock(Event edit) {
        return Json.getText(edit.request(), "blocked").equals("true");
    }
}
