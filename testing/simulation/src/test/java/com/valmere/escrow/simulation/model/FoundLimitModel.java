package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P2;

import com.valmere.escrow.simulation.model.ItemBalanceModel.Loss;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.Slice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Checks that sales with goods in hand stay within {@code found_limit}, which only a merged count renews. */
final class FoundLimitModel {
    /** @param stepCount the commands that the item's shard had applied when the sale was answered */
    private record Find(TillOperation sale, Key item, int stepCount) {}

    private final Function<Key, ShardModel> shardOfItem;
    private final List<Find> finds = new ArrayList<>();

    FoundLimitModel(Function<Key, ShardModel> shardOfItem) {
        this.shardOfItem = shardOfItem;
    }

    void recordOutcome(TillOperation sale) {
        for (JsonNode line : sale.response.path("found_lines")) {
            Key item = Key.ofItem(line.required("sku").asString());
            P2.check(
                    sale.body.containsKey("goods_in_hand") && sale.getNetChange(item) <= 0,
                    "%s found units that were not in hand",
                    sale);
            finds.add(new Find(sale, item, shardOfItem.apply(item).getSteps().size()));
        }
    }

    /** Needs the outcome of every operation. */
    void checkFinds(History history, Map<Key, ItemBalanceModel> itemModels) {
        Map<Key, long[]> extraLimitsByItem = new HashMap<>();
        for (Find find : finds) {
            checkFind(
                    find,
                    history,
                    extraLimitsByItem.computeIfAbsent(
                            find.item(), item -> computeExtraLimits(item, itemModels.get(item))));
        }
    }

    private void checkFind(Find find, History history, long[] extraLimits) {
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
        long limit = getMaxLimit(find, steps, extraLimits);
        P2.check(
                found <= limit,
                "%d of %s were found since a merged count, above the limit %d: %s",
                found,
                find.item(),
                limit,
                find.sale());
    }

    /** Returns the highest limit since the last step that the store is known to have applied before the sale. */
    private static long getMaxLimit(Find find, List<LedgerStep> steps, long[] extraLimits) {
        long limit = 0;
        for (int index = steps.size() - 1; index >= 0; index--) {
            LedgerStep step = steps.get(index);
            KeyState state = step.getState(find.item());
            // The default oversell limit is 0 only for an item without stock, and forbids no find.
            boolean forbidsOversell = state.oversellLimit() == 0 && state.balance() > 0;
            if (!forbidsOversell && step.settings().getFoundLimit() > 0) {
                limit = Math.max(limit, step.settings().getFoundLimit() + extraLimits[index]);
            }
            int store = find.sale().store;
            if (step.isSynchronized(store)
                    && step.getSession(store).getMergedPosition() < find.sale().getPosition()) {
                break;
            }
        }
        return limit;
    }

    /**
     * Returns the item's extra limit after each step. A count's loss beyond the balance raises it, and so does any other cause of a
     * shortfall. Each raise, each count and each change of a difference caps it at what the positive records exceed the balance by.
     */
    private long[] computeExtraLimits(Key item, ItemBalanceModel itemModel) {
        List<LedgerStep> steps = shardOfItem.apply(item).getSteps();
        long[] extraLimits = new long[steps.size()];
        Map<Integer, NavigableSet<Long>> reportEnds = new HashMap<>();
        long unsettledLoss = 0;
        // The part of the losses that the cap has withheld. Their shortfall can release it, under a new cap.
        long cappedLoss = 0;
        for (int index = 1; index < steps.size(); index++) {
            LedgerStep previous = steps.get(index - 1);
            LedgerStep step = steps.get(index);
            KeyState state = step.getState(item);
            step.sessions()
                    .forEach(session -> reportEnds
                            .computeIfAbsent(session.getStore(), _ -> new TreeSet<>())
                            .add(session.getCursor()));
            long excessLoss = sumExcessLosses(
                    item, itemModel.listLosses(step), previous.getState(item).balance(), reportEnds);
            long newShortfall =
                    Math.max(0, state.shortfall() - previous.getState(item).shortfall());
            unsettledLoss += excessLoss;
            long released = Math.min(cappedLoss, Math.min(newShortfall, unsettledLoss));
            long raise = excessLoss + released + Math.max(0, newShortfall - unsettledLoss);
            unsettledLoss = Math.max(0, unsettledLoss - newShortfall);
            extraLimits[index] = extraLimits[index - 1];
            if (raise > 0 || !itemModel.listLosses(step).isEmpty()) {
                long located = state.slices().stream()
                        .mapToLong(Slice::getStockOrZero)
                        .filter(stock -> stock > 0)
                        .sum();
                extraLimits[index] = Math.clamp(located - state.balance(), 0, extraLimits[index] + raise);
            }
            // A loss is settled once every missing unit is, so a later shortfall has another cause.
            unsettledLoss = -state.balance() <= state.debt() + state.shortfall()
                    ? 0
                    : Math.min(unsettledLoss, extraLimits[index]);
            cappedLoss = unsettledLoss == 0
                    ? 0
                    : cappedLoss - released + Math.clamp(extraLimits[index - 1] + raise - extraLimits[index], 0, raise);
        }
        return extraLimits;
    }

    /**
     * Sums the losses of the reports of one step that exceed the balance before that step or before their report.
     *
     * @param reportEnds the positions at which each store's reports have ended
     */
    private static long sumExcessLosses(
            Key item, List<Loss> losses, long openingBalance, Map<Integer, NavigableSet<Long>> reportEnds) {
        Map<Long, List<Loss>> lossesByReport = losses.stream()
                .collect(Collectors.groupingBy(
                        loss -> reportEnds
                                .get(loss.operation().store)
                                .ceiling(loss.operation().getPosition()),
                        TreeMap::new,
                        Collectors.toList()));
        long balance = openingBalance;
        long excessLoss = 0;
        for (List<Loss> report : lossesByReport.values()) {
            long loss = report.stream().mapToLong(Loss::quantity).sum();
            excessLoss += loss > Math.max(0, Math.min(openingBalance, balance)) ? loss : 0;
            balance += report.stream()
                            .mapToLong(entry -> entry.operation().getNetChange(item))
                            .sum()
                    - loss;
        }
        return excessLoss;
    }
}
