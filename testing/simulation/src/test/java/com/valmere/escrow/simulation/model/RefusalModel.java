package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.CAUSE;

import com.valmere.escrow.hub.wire.HoldUnlocated;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Checks the {@code cause} of one operation's refusal against the states that the shards had while it was open. */
final class RefusalModel {
    private static final List<String> LIVE_CAUSES = List.of("exhausted", "borrow_timeout", "held_elsewhere");

    private static final long HOLD_TIME_MS = 10_000;

    private final TillOperation operation;
    private final List<ShardModel> shards;

    /** By shard: the earliest step on which the store can base its answer, because a sold-out marker is lifted with a delay. */
    private final List<Integer> firstStepIndexes;

    /** The operations that tills had sent before the answer. */
    private Set<TillOperation> earlierOperations = Set.of();

    /** Must be called when {@code operation} is first sent. */
    RefusalModel(TillOperation operation, List<ShardModel> shards) {
        this.operation = operation;
        this.shards = shards;
        this.firstStepIndexes = shards.stream()
                .map(shard -> shard.findLastSynchronizedStep(operation.store))
                .toList();
    }

    void checkOutcome(History history) {
        if (operation.isAccepted() || !operation.getText("code").startsWith("insufficient_")) {
            return;
        }
        String cause = operation.response.path("cause").asString("");
        checkMode(cause);
        if (cause.equals("not_in_store")) {
            earlierOperations = Set.copyOf(history.getOperations());
        }
        JsonNode shortLines = operation.response.path("short_lines");
        CAUSE.check(
                shortLines.isEmpty()
                        || shortLines.get(0).path("cause").asString("").equals(cause),
                "the cause is not that of the first short line: %s",
                operation);
        shortLines.forEach(line -> checkShortLine(
                Key.ofItem(line.required("sku").asString()), line.path("cause").asString(""), history));
    }

    /**
     * A line is {@code not_in_store} only if it exceeds the record and the replaced order, which together are {@code available}. Needs
     * the outcome of every operation.
     */
    void checkLocalShortages(Map<Key, ItemBalanceModel> itemModels) {
        for (JsonNode line : operation.response.path("short_lines")) {
            if (!line.path("cause").asString("").equals("not_in_store")) {
                continue;
            }
            Key item = Key.ofItem(line.required("sku").asString());
            List<Long> stocks = itemModels
                    .get(item)
                    .getRecord(operation.store)
                    .listStocks(
                            operation.precedingPosition,
                            other -> !other.till.startsWith("escrow:") && !earlierOperations.contains(other));
            long stock = line.required("available").asLong() - operation.getReplacedQuantity(item);
            CAUSE.check(
                    -operation.getNetChange(item) > stock
                            && stocks.stream().anyMatch(other -> Math.max(0, other) == stock),
                    "the store's record of %s was one of %s: %s",
                    item,
                    stocks,
                    operation);
        }
    }

    private void checkMode(String cause) {
        if (cause.equals("not_in_store")) {
            CAUSE.check(operation.isLocalOnly(), "only a local sale can have this cause: %s", operation);
            return;
        }
        CAUSE.check(
                operation.isPartitioned() ? cause.equals("partitioned") : LIVE_CAUSES.contains(cause),
                "the cause does not fit the store's mode: %s",
                operation);
    }

    private void checkShortLine(Key item, String cause, History history) {
        checkMode(cause);
        int shardIndex = Skus.getShard(item.name(), shards.size()) - 1;
        List<LedgerStep> allSteps = shards.get(shardIndex).getSteps();
        List<LedgerStep> steps = allSteps.subList(firstStepIndexes.get(shardIndex), allSteps.size());
        if (cause.equals("exhausted")) {
            long minBalance = steps.stream()
                    .mapToLong(step -> step.getState(item).balance())
                    .min()
                    .orElseThrow();
            long demand = history.sumChanges(
                    item, other -> other.equals(operation) || other.mayBeUnmerged(steps.getFirst()), -1);
            CAUSE.check(
                    minBalance < demand
                            || (operation.type == OperationKind.WRITE_OFF
                                    && mayHaveUnmergedCount(item, steps.getFirst(), history)),
                    "the chain had %d of %s for a demand of %d: %s",
                    minBalance,
                    item,
                    demand,
                    operation);
        } else if (cause.equals("held_elsewhere")) {
            CAUSE.check(
                    steps.stream()
                            .anyMatch(step -> isHeldInCut(item, step)
                                    || exceedsWriteOffLimit(item, step, steps.getFirst(), history, allSteps)),
                    "no other store held the missing units of %s: %s, at %s",
                    item,
                    operation,
                    steps.getLast().getState(item));
        }
    }

    private boolean isHeldInCut(Key item, LedgerStep step) {
        KeyState state = step.getState(item);
        return state.balance() > 0
                && IntStream.rangeClosed(1, state.slices().size())
                        .anyMatch(store -> store != operation.store
                                && step.isPartitioned(store)
                                && state.getSlice(store).held() > 0);
    }

    /** A write-off may take the store's record and the unlocated stock that others have not sold or held. The rest lies at other stores. */
    private boolean exceedsWriteOffLimit(
            Key item, LedgerStep step, LedgerStep firstStep, History history, List<LedgerStep> allSteps) {
        if (operation.type != OperationKind.WRITE_OFF) {
            return false;
        }
        KeyState state = step.getState(item);
        long limit = state.getSlice(operation.store).getStockOrZero()
                + Math.max(0, state.getUndrawnUnlocated(operation.store) - sumOtherHolds(state, step, allSteps));
        long demand = listUnmergedOwnOperations(firstStep, history).stream()
                .flatMap(other -> other.getRequestedChanges().stream())
                .filter(change -> change.key().equals(item))
                .mapToLong(change -> Math.max(0, -change.quantity()))
                .sum();
        return limit < state.balance() && (limit < demand || mayHaveUnmergedCount(item, firstStep, history));
    }

    /** Returns the write-offs that other stores had announced, with no 10 s of their connection since, when {@code step} answered this store. */
    private long sumOtherHolds(KeyState state, LedgerStep step, List<LedgerStep> allSteps) {
        if (step.requestedHold().getStore() != operation.store) {
            return 0;
        }
        long[] connectedTimesMs = new long[step.sessions().size() + 1];
        long total = 0;
        long laterTimeMs = step.timeMs();
        for (LedgerStep earlier : allSteps.reversed()) {
            if (earlier.ledgerIndex() >= step.ledgerIndex()) {
                continue;
            }
            HoldUnlocated hold = earlier.requestedHold();
            for (int store = 1; store < connectedTimesMs.length; store++) {
                if (store == operation.store || connectedTimesMs[store] > HOLD_TIME_MS) {
                    continue;
                }
                boolean isConnected = earlier.getSession(store).getMode() == SessionMode.SESSION_MODE_CONNECTED;
                connectedTimesMs[store] =
                        isConnected ? connectedTimesMs[store] + Math.max(0, laterTimeMs - earlier.timeMs()) : 0;
                if (hold.getStore() == store
                        && hold.getKey() == state.ledgerKey()
                        && connectedTimesMs[store] <= HOLD_TIME_MS) {
                    total += hold.getQuantity();
                    connectedTimesMs[store] = 0;
                }
            }
            laterTimeMs = earlier.timeMs();
        }
        return total;
    }

    /** A count can lower the store's record by any quantity. */
    private boolean mayHaveUnmergedCount(Key item, LedgerStep step, History history) {
        return listUnmergedOwnOperations(step, history).stream()
                .anyMatch(other -> other.type == OperationKind.COUNT
                        && other.getLines().stream().anyMatch(line -> line.sku().equals(item.name())));
    }

    private List<TillOperation> listUnmergedOwnOperations(LedgerStep step, History history) {
        return history.findOperations(
                other -> other.equals(operation) || (other.store == operation.store && other.mayBeUnmerged(step)));
    }
}
