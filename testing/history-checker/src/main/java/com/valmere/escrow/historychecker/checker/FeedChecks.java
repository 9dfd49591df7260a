package com.valmere.escrow.historychecker.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.ArrayList;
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

        /** Whether {@code operation} is of this entry's store, and was sent before the entry was received. */
        boolean canResultFrom(Operation operation) {
            return operation.identity().store() == Json.getLong(getData(), "store") && operation.sentUs() < readEndUs;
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
            checkStoreAdjustments();
            checkAllRestoredFinds();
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
            if (Identity.parse(row).till().equals(Identity.PENDING_DELIVERY_TILL)) {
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
                .filter(delivery -> !delivery.getData().hasNonNull("store"))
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

    private void checkAllRestoredFinds() {
        Map<Key, List<StockRecord>> recordsByKey =
                StockRecord.replayHistory(history).stream().collect(groupingBy(StockRecord::key));
        List<Delivery> deliveries = listDeliveries("adjustment").stream()
                .filter(delivery -> Json.getText(delivery.getData(), "reason").equals("found_cancelled"))
                .toList();
        groupDeliveries(deliveries, Key::parse)
                .forEach((key, group) -> checkRestoredFinds(group, recordsByKey.getOrDefault(key, List.of())));
    }

    /**
     * A store's restored finds sum to at most its cancelled ones, and to at most other stores' corrections. Those of all stores sum to at most
     * the corrections and the cancellations that these may have caused.
     */
    private void checkRestoredFinds(List<Delivery> deliveries, List<StockRecord> records) {
        Map<Long, Long> cancelledByStore = new HashMap<>();
        Map<Long, Long> restoredByStore = new HashMap<>();
        Set<StockRecord.Correction> allCorrections = new HashSet<>();
        long netRestored = 0;
        for (Delivery delivery : deliveries) {
            long store = Json.getLong(delivery.getData(), "store");
            long quantity = Json.getLong(delivery.getData(), "quantity");
            long cancelled = cancelledByStore.merge(store, -quantity, Long::sum);
            Set<StockRecord.Correction> corrections = findCorrections(delivery, records);
            allCorrections.addAll(corrections);
            netRestored += corrections.isEmpty() ? 0 : quantity;
            if (quantity > 0) {
                report.checkFact(
                        Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                        restoredByStore.merge(store, quantity, Long::sum) <= sumDifferences(corrections)
                                && cancelled >= 0,
                        () -> "with %s, the restored finds exceed the cancelled ones or the corrections %s"
                                .formatted(delivery, corrections));
            }
        }
        // A cancellation may wait for a recall, and so follow the restorations of its correction.
        report.checkFact(
                Rule.STORE_ADJUSTMENT_HAS_CAUSE,
                netRestored <= sumDifferences(allCorrections),
                () -> "%s restore more than the corrections %s".formatted(deliveries, allCorrections));
    }

    /** Returns other stores' corrections that may have been merged after a find of the store of {@code delivery}, of counts merged before it. */
    private Set<StockRecord.Correction> findCorrections(Delivery delivery, List<StockRecord> records) {
        List<Operation> finds = records.stream()
                .flatMap(record -> record.changes().stream())
                .map(StockRecord.Change::operation)
                .filter(sale -> delivery.canResultFrom(sale) && sale.sumFoundLines(Key.parse(delivery.getData())) > 0)
                .toList();
        return records.stream()
                .filter(record -> record.store() != Json.getLong(delivery.getData(), "store"))
                .flatMap(record -> record.listCorrections().stream())
                .filter(correction -> correction.count().sentUs() < delivery.readEndUs()
                        && finds.stream()
                                .anyMatch(find -> correction.correctedSentUs() < getMergedUs(find)
                                        && find.sentUs() < getMergedUs(correction.count())))
                .collect(toSet());
    }

    private long getMergedUs(Operation operation) {
        return history.getMergedUs(operation.identity().store(), operation.getPosition());
    }

    private static long sumDifferences(Set<StockRecord.Correction> corrections) {
        return corrections.stream()
                .mapToLong(StockRecord.Correction::absoluteDifference)
                .sum();
    }

    /** An adjustment with {@code store} follows that store's find or count of the item. A count causes at most one. */
    private void checkStoreAdjustments() {
        List<Operation> sales = history.listAccepted("sales");
        Map<Key, List<Operation>> unmatchedCounts = new HashMap<>();
        for (Operation count : history.listAccepted("counts")) {
            count.listItems()
                    .forEach(key -> unmatchedCounts
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(count));
        }
        for (Delivery delivery : listDeliveries("adjustment")) {
            JsonNode data = delivery.getData();
            if (!data.hasNonNull("store")) {
                continue;
            }
            Key key = Key.parse(data);
            List<Operation> counts = unmatchedCounts.getOrDefault(key, List.of());
            boolean hasCause = switch (Json.getText(data, "reason")) {
                case "count" ->
                    counts.stream()
                            .filter(delivery::canResultFrom)
                            .findFirst()
                            .map(counts::remove)
                            .orElse(false);
                case "found_cancelled" ->
                    Json.getLong(data, "quantity") != 0
                            && sales.stream()
                                    .anyMatch(sale -> delivery.canResultFrom(sale) && sale.sumFoundLines(key) > 0);
                default -> false;
            };
            report.checkFact(
                    Rule.STORE_ADJUSTMENT_HAS_CAUSE, hasCause, () -> "no accepted count or find matches " + delivery);
        }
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
