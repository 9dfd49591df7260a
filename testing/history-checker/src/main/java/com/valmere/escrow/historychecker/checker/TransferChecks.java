package com.valmere.escrow.historychecker.checker;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A hub lists exactly the transfers that differ in its history, which {@link ArchiveChecks} compares with the tills' record. */
record TransferChecks(History history, Report report) {
    private record Side(long store, long otherStore, String reference) {
        String getTransferName() {
            return reference + " of stores " + Math.min(store, otherStore) + " and " + Math.max(store, otherStore);
        }
    }

    void checkAll() {
        history.listEvents(Kind.FINAL_HUB_STATE).forEach(this::checkDiscrepancies);
    }

    private void checkDiscrepancies(Event state) {
        Map<Side, Map<String, Long>> outflowsBySide = new HashMap<>();
        Json.getList(state.response(), "operations").forEach(row -> addOutflows(outflowsBySide, row));
        Set<String> expected = new TreeSet<>();
        outflowsBySide.forEach((side, outflows) -> {
            Map<String, Long> others =
                    outflowsBySide.getOrDefault(new Side(side.otherStore(), side.store(), side.reference()), Map.of());
            boolean isInTransit = others.isEmpty() && outflows.values().stream().allMatch(quantity -> quantity > 0);
            if (!isInTransit
                    && outflows.entrySet().stream()
                            .anyMatch(entry -> entry.getValue() != -others.getOrDefault(entry.getKey(), 0L))) {
                expected.add(side.getTransferName());
            }
        });
        List<String> listed = Json.getList(state.response(), "discrepancies").stream()
                .filter(entry -> entry.has("from_store"))
                .map(entry -> new Side(
                                Json.getLong(entry, "from_store"),
                                Json.getLong(entry, "to_store"),
                                Json.getText(entry, "reference"))
                        .getTransferName())
                .sorted()
                .toList();
        report.checkFact(
                Rule.UNMATCHED_TRANSFER_IS_LISTED,
                listed.equals(List.copyOf(expected)),
                () -> state.subject() + " lists the transfers " + listed + ", expected " + expected);
    }

    private static void addOutflows(Map<Side, Map<String, Long>> outflowsBySide, JsonNode row) {
        JsonNode movement = Stream.of("voided_write_off", "voided_delivery")
                .filter(row::has)
                .map(row::get)
                .findFirst()
                .orElse(row);
        boolean isWriteOff = movement.has("to_store");
        if (!isWriteOff && !movement.has("from_store")) {
            return;
        }
        Side side = new Side(
                Json.getLong(row, "store"),
                Json.getLong(movement, isWriteOff ? "to_store" : "from_store"),
                Json.getText(movement, "reference"));
        int sign = isWriteOff == Json.getText(row, "type").equals("void") ? -1 : 1;
        Map<String, Long> outflows = outflowsBySide.computeIfAbsent(side, _ -> new HashMap<>());
        Json.getList(movement, "lines")
                .forEach(line ->
                        outflows.merge(Json.getText(line, "sku"), sign * Json.getLong(line, "quantity"), Long::sum));
        outflows.values().removeIf(quantity -> quantity == 0);
    }
}
