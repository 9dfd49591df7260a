package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The feed delivers each operation, adjustment and compensation once, in order, and by the page that claims it. */
record FeedChecks(History history, Report report) {
    /** An entry, and the start and the end of the request that received it. */
    private record Delivery(long readStartUs, long readEndUs, JsonNode entry) {
        JsonNode getData() {
            return entry.path("data");
        }

        /** Whether {@code operation} is of this entry's store, if it has one, and was sent before the entry was received. */
        boolean canResultFrom(Operation operation) {
            return (!getData().hasNonNull("store") || operation.identity().store() == Json.getLong(getData(), "store"))
                    && operation.sentUs() < readEndUs;
        }
    }

    void checkAll() {
        Set<JsonNode> ids = new HashSet<>();
        for (Event page : history.listSuccesses(Kind.FEED_READ)) {
            for (JsonNode entry : Json.getList(page.response(), "entries")) {
                report.checkFact(
                        Rule.FEED_HAS_ENTRY_ONCE, ids.add(entry.path("id")), () -> "the feed repeats " + entry);
            }
        }
        // A run that did not finish has violated HISTORY_IS_COMPLETE, and has not read the feed to its end.
        history.listEvents(Kind.FINAL_HUB_STATE).stream().limit(1).forEach(state -> {
            checkOperations();
            checkAdjustments();
            checkDerivedAdjustments();
            checkCompensations(state);
        });
    }

    private void checkOperations() {
        List<Delivery> deliveries = listDeliveries("operation");
        Map<Integer, Long> lastPositions = new HashMap<>();
        for (Delivery delivery : deliveries) {
            long position = Json.getLong(delivery.getData(), "position");
            Long previous = lastPositions.put(Identity.parse(delivery.getData()).store(), position);
            report.checkFact(
                    Rule.FEED_IS_ORDERED,
                    previous == null || previous < position,
                    () -> delivery + " follows position " + previous);
        }
        Map<Identity, List<Delivery>> remaining = groupDeliveries(deliveries, Identity::parse);
        Map<Integer, NavigableMap<Long, Event>> lastPagesByStore = new HashMap<>();
        for (Operation operation : history.listAccepted()) {
            int store = operation.identity().store();
            List<Delivery> found = remaining.getOrDefault(operation.identity(), List.of());
            remaining.remove(operation.identity());
            report.checkFact(
                    Rule.FEED_HAS_ENTRY_ONCE,
                    found.size() == 1
                            && ArchiveChecks.matchesRow(
                                    operation, found.getFirst().getData()),
                    () -> "the feed has " + found + " for " + operation);
            checkDeadline(
                    found,
                    lastPagesByStore.computeIfAbsent(store, this::indexLastPages),
                    history.getMergedUs(store, operation.getPosition()));
        }
        for (JsonNode row : history.listFinalEntries("operations")) {
            if (Identity.parse(row).isOfStore()) {
                List<Delivery> found = remaining.remove(Identity.parse(row));
                report.checkFact(
                        Rule.FEED_HAS_ENTRY_ONCE,
                        found != null && found.size() == 1,
                        () -> "the feed has " + found + " for " + row);
            }
        }
        report.checkFact(Rule.FEED_HAS_ENTRY_ONCE, remaining.isEmpty(), () -> "never accepted: " + remaining);
    }

    private void checkAdjustments() {
        List<Delivery> deliveries = listDeliveries("adjustment").stream()
                .filter(delivery -> !Ledger.isDerived(delivery.getData()))
                .toList();
        Map<String, List<Delivery>> remaining = groupDeliveries(deliveries, data -> Json.getText(data, "reason"));
        NavigableMap<Long, Event> lastPages = indexLastPages(0);
        Map<String, List<Event>> attemptsByReason = new HashMap<>();
        for (List<Event> attempts : history.listAdjustments()) {
            attempts.stream().filter(Event::isSuccess).findFirst().ifPresent(outcome -> {
                String reason = Json.getText(outcome.request(), "reason");
                attemptsByReason.put(reason, attempts);
                List<Delivery> found = remaining.getOrDefault(reason, List.of());
                remaining.remove(reason);
                report.checkFact(
                        Rule.FEED_HAS_ENTRY_ONCE,
                        found.size() == 1
                                && matchesAdjustment(outcome, found.getFirst().getData()),
                        () -> "the feed has " + found + " for " + outcome);
                checkDeadline(found, lastPages, outcome.endUs());
            });
        }
        report.checkFact(Rule.FEED_HAS_ENTRY_ONCE, remaining.isEmpty(), () -> "never accepted: " + remaining);
        checkAdjustmentOrder(deliveries, attemptsByReason);
    }

    /** A derived adjustment follows a count or a find of its item, and {@code derived_total} sums all of them. */
    private void checkDerivedAdjustments() {
        Map<Key, Long> totals = new HashMap<>();
        for (Delivery delivery : listDeliveries("adjustment")) {
            JsonNode data = delivery.getData();
            if (Ledger.isDerived(data)) {
                long total = totals.merge(Key.parse(data), Json.getLong(data, "quantity"), Long::sum);
                report.checkFact(
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        hasCause(delivery) && data.path("derived_total").asLong(total) == total,
                        () -> "no accepted count or find matches %s, or its total is not %d"
                                .formatted(delivery, total));
            }
        }
    }

    /** Any store's sale can change how many of an item's finds are cancelled. */
    private boolean hasCause(Delivery delivery) {
        Key key = Key.parse(delivery.getData());
        return switch (Json.getText(delivery.getData(), "reason")) {
            case "count" ->
                history.listAccepted("counts").stream()
                        .anyMatch(count -> delivery.canResultFrom(count)
                                && count.listItems().contains(key));
            case "found_cancelled" ->
                history.listAccepted("sales").stream()
                        .anyMatch(sale -> sale.sentUs() < delivery.readEndUs() && sale.sumFoundLines(key) > 0);
            default -> false;
        };
    }

    private static boolean matchesAdjustment(Event outcome, JsonNode data) {
        return Json.getLong(data, "quantity") == Json.getLong(outcome.request(), "quantity")
                && Key.parse(data).equals(Key.parseItemPath(outcome.subject()));
    }

    /** An adjustment never follows one of the same item that was sent after its answer. */
    private void checkAdjustmentOrder(List<Delivery> deliveries, Map<String, List<Event>> attemptsByReason) {
        Map<Key, Long> latestSentUs = new HashMap<>();
        for (Delivery delivery : deliveries) {
            List<Event> attempts = attemptsByReason.getOrDefault(Json.getText(delivery.getData(), "reason"), List.of());
            attempts.stream().filter(Event::isSuccess).findFirst().ifPresent(outcome -> {
                long sentUs = History.findSentUs(attempts, outcome);
                report.checkFact(
                        Rule.FEED_IS_ORDERED,
                        latestSentUs.merge(Key.parse(delivery.getData()), sentUs, Math::max) < outcome.endUs(),
                        () -> delivery + " follows an adjustment that was sent after " + outcome);
            });
        }
    }

    /** The final list is in commit order within a key, as the feed is. */
    private void checkCompensations(Event state) {
        Map<Key, List<JsonNode>> expected =
                Json.getList(state.response(), "compensations").stream().collect(groupingBy(Key::parse));
        Map<Key, List<JsonNode>> actual =
                listDeliveries("compensation").stream().map(Delivery::getData).collect(groupingBy(Key::parse));
        report.checkFact(
                Rule.FEED_HAS_ENTRY_ONCE,
                actual.equals(expected),
                () -> "the feed has the compensations %s, expected %s".formatted(actual, expected));
    }

    /** The first last page that was requested after the ledger had an entry must have delivered it. */
    private void checkDeadline(List<Delivery> found, NavigableMap<Long, Event> lastPages, long committedUs) {
        Long deadlineUs = lastPages.higherKey(committedUs);
        if (deadlineUs != null && !found.isEmpty()) {
            report.checkFact(
                    Rule.FEED_IS_CURRENT,
                    found.getFirst().readStartUs() <= deadlineUs,
                    () -> "%s was in the ledger at %d us, but came after %s"
                            .formatted(found, committedUs, lastPages.get(deadlineUs)));
        }
    }

    /** Returns, by start time, the pages without {@code next} that do not name the store as lagging. */
    private NavigableMap<Long, Event> indexLastPages(int store) {
        NavigableMap<Long, Event> pages = new TreeMap<>();
        history.listSuccesses(Kind.FEED_READ).stream()
                .filter(page -> !page.response().hasNonNull("next")
                        && Json.getList(page.response(), "lagging_stores").stream()
                                .noneMatch(lagging -> lagging.asInt() == store))
                .forEach(page -> pages.put(page.startUs(), page));
        return pages;
    }

    /** Omits the entries of other runs. */
    private List<Delivery> listDeliveries(String type) {
        String runId = Json.getText(history.getSetup(), "run_id");
        return history.listSuccesses(Kind.FEED_READ).stream()
                .flatMap(page -> Json.getList(page.response(), "entries").stream()
                        .filter(entry -> Json.getText(entry, "type").equals(type))
                        .map(entry -> new Delivery(page.startUs(), page.endUs(), entry)))
                .filter(delivery -> delivery.getData().toString().contains('"' + runId))
                .toList();
    }

    private static <K> Map<K, List<Delivery>> groupDeliveries(List<Delivery> deliveries, Function<JsonNode, K> key) {
        return deliveries.stream().collect(groupingBy(delivery -> key.apply(delivery.getData())));
    }
}
