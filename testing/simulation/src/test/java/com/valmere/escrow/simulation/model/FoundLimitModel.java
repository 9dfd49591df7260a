package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P2;

import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Checks that sales with goods in hand stay within {@code found_limit}, which only a merged count renews. */
final class FoundLimitModel {
    /**
     * @param stepCount the commands that the item's shard had applied when the sale was answered
     * @param maxExtraLimit how far losses until then may have raised the limit
     */
    private record Find(TillOperation sale, Key item, int stepCount, long maxExtraLimit) {}

    private final Function<Key, ShardModel> shardOfItem;
    private final Map<Key, KeyModel> keyModels;
    private final List<Find> finds = new ArrayList<>();

    FoundLimitModel(Function<Key, ShardModel> shardOfItem, Map<Key, KeyModel> keyModels) {
        this.keyModels = keyModels;
        this.shardOfItem = shardOfItem;
    }

    void recordOutcome(TillOperation sale) {
        for (JsonNode line : sale.response.path("found_lines")) {
            Key item = Key.ofItem(line.required("sku").asString());
            P2.check(
                    sale.body.containsKey("goods_in_hand") && sale.getNetChange(item) <= 0,
                    "%s found units that were not in hand",
                    sale);
            finds.add(new Find(
                    sale,
                    item,
                    shardOfItem.apply(item).getSteps().size(),
                    keyModels.get(item).getMaxExtraFoundLimit()));
        }
    }

    /** Needs the outcome of every operation. */
    void checkFinds(History history) {
        finds.forEach(find -> checkFind(find, history));
    }

    private void checkFind(Find find, History history) {
        int store = find.sale().store;
        List<LedgerStep> steps = shardOfItem.apply(find.item()).getSteps().subList(0, find.stepCount());
        long mergedPosition = steps.getLast().getSession(store).getMergedPosition();
        long importPosition = steps.stream()
                .filter(step -> step.stockRows().stream()
                        .anyMatch(row -> row.store() == store
                                && row.sku().equals(find.item().name())))
                .mapToLong(step -> step.getSession(store).getMergedPosition())
                .filter(position -> position < find.sale().getPosition())
                .max()
                .orElse(0);
        long found = history
                .getAccepted(store)
                .subMap(importPosition, false, find.sale().getPosition(), true)
                .reversed()
                .values()
                .stream()
                .takeWhile(operation -> operation.getPosition() > mergedPosition || !operation.isCountOf(find.item()))
                .mapToLong(operation -> operation.getFoundQuantity(find.item()))
                .sum();
        long limit = getMaxLimit(find, steps) + find.maxExtraLimit();
        P2.check(
                found <= limit,
                "%d of %s were found since a merged count, above the limit %d: %s",
                found,
                find.item(),
                limit,
                find.sale());
    }

    /** Returns the highest limit since the last step that the store is known to have applied before the sale. */
    private static long getMaxLimit(Find find, List<LedgerStep> steps) {
        long limit = 0;
        for (LedgerStep step : steps.reversed()) {
            KeyState state = step.getState(find.item());
            // The default oversell limit is 0 only for an item without stock, and forbids no find.
            boolean forbidsOversell = state.oversellLimit() == 0 && state.balance() > 0;
            limit = Math.max(limit, forbidsOversell ? 0 : step.settings().getFoundLimit());
            int store = find.sale().store;
            if (step.isSynchronized(store)
                    && step.getSession(store).getMergedPosition() < find.sale().getPosition()) {
                break;
            }
        }
        return limit;
    }
}
