package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;
import static com.valmere.escrow.simulation.model.Promise.P2;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.LedgerStep.Slice;
import com.valmere.escrow.simulation.model.LedgerStep.StockRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sequence of one shard's states. Each is checked when its first replica reaches it, and the others must agree. */
final class ShardModel {
    private record CommandId(long ledgerIndex, int indexInBatch) {}

    private final List<LedgerStep> steps = new ArrayList<>();
    private final Deque<LedgerStep> stagedSteps = new ArrayDeque<>();
    private final Map<CommandId, LedgerStep> stepByCommand = new HashMap<>();

    private final int storeCount;
    private final History history;
    private final Map<Key, KeyModel> keyModels;

    /** Adds the models of its keys to {@code keyModels}. */
    ShardModel(int storeCount, History history, Map<Key, KeyModel> keyModels) {
        this.history = history;
        this.storeCount = storeCount;
        this.keyModels = keyModels;
    }

    List<LedgerStep> getSteps() {
        return steps;
    }

    /** Returns the index of the latest step whose directives {@code store} is known to have applied, or 0. */
    int findLastSynchronizedStep(int store) {
        for (int index = steps.size() - 1; index > 0; index--) {
            if (steps.get(index).isSynchronized(store)) {
                return index;
            }
        }
        return 0;
    }

    void checkStep(LedgerStep step, int indexInBatch) {
        LedgerStep earlier = stepByCommand.putIfAbsent(new CommandId(step.ledgerIndex(), indexInBatch), step);
        if (earlier != null) {
            P1.check(earlier.equals(step), "two replicas differ after one command: %s and %s", earlier, step);
            return;
        }
        int knownCount = steps.isEmpty() ? 0 : steps.getLast().compensations().size();
        P1.check(
                steps.isEmpty() || steps.getLast().ledgerIndex() <= step.ledgerIndex(),
                "a replica applied a new command at the old index %d",
                step.ledgerIndex());
        List<StockRow> requestedRows = step.stockRows().stream()
                .map(row -> row.withRequestStep(steps.size()))
                .toList();
        steps.add(step.withStockRows(listExecutedRows(step.withStockRows(requestedRows))));
        for (Key key : step.keys().keySet()) {
            keyModels
                    .computeIfAbsent(key, _ -> new KeyModel(key, storeCount, history))
                    .checkStep(step, listNewCompensations(step, knownCount, key));
        }
    }

    /** The rows of a staged import apply in the step that confirms their backup. */
    private List<StockRow> listExecutedRows(LedgerStep step) {
        if (step.isStaged()) {
            stagedSteps.addLast(step);
            return List.of();
        }
        List<StockRow> rows = new ArrayList<>(step.stockRows());
        while (!stagedSteps.isEmpty() && stagedSteps.getFirst().ledgerIndex() <= step.confirmedIndex()) {
            rows.addAll(stagedSteps.removeFirst().stockRows());
        }
        return rows;
    }

    private static List<Compensation> listNewCompensations(LedgerStep step, int knownCount, Key key) {
        return step.compensations().subList(knownCount, step.compensations().size()).stream()
                .filter(record -> LedgerStep.getKey(record).equals(key))
                .toList();
    }

    /**
     * Checks each command against the accepted operations that it merged. This needs every operation's outcome, so it runs
     * at the end. Returns the model of each item.
     */
    Map<Key, ItemBalanceModel> checkMerges() {
        Map<Key, Long> netChanges = new HashMap<>();
        Map<Key, ItemBalanceModel> itemModels = new HashMap<>();
        LedgerStep previous = LedgerStep.INITIAL;
        for (LedgerStep step : steps) {
            List<TillOperation> merged = listMergedOperations(previous, step, history);
            merged.stream()
                    .flatMap(operation -> operation.getChanges().stream())
                    .forEach(change -> netChanges.merge(change.key(), change.quantity(), Long::sum));
            for (Key key : step.keys().keySet()) {
                KeyState state = step.getState(key);
                long expected = state.getHubCredits() + netChanges.getOrDefault(key, 0L);
                P1.check(
                        state.balance() == expected,
                        "%s should have the balance %d at index %d, which merged %s: %s",
                        key,
                        expected,
                        step.ledgerIndex(),
                        merged,
                        state);
                if (key.kind() == Key.Kind.ITEM) {
                    itemModels
                            .computeIfAbsent(key, _ -> new ItemBalanceModel(key, steps))
                            .checkStep(previous, step, merged);
                }
            }
            checkSpending(previous, step, merged);
            previous = step;
        }
        return itemModels;
    }

    static List<TillOperation> listMergedOperations(LedgerStep previous, LedgerStep step, History history) {
        List<TillOperation> merged = new ArrayList<>();
        for (SessionView session : step.sessions()) {
            long start = previous.getSession(session.getStore()).getMergedPosition();
            P1.check(start <= session.getMergedPosition(), "a merged position fell below %d: %s", start, session);
            merged.addAll(history.getAccepted(session.getStore())
                    .subMap(start, false, session.getMergedPosition(), true)
                    .values());
        }
        merged.removeIf(TillOperation::isPendingDelivery);
        return merged;
    }

    /**
     * Checks that the operations of one report stayed within the slices that the shard had on record. Only a partitioned
     * store may spend its standby part or its own credits, and it reports that in a new epoch.
     */
    private static void checkSpending(LedgerStep previous, LedgerStep step, List<TillOperation> merged) {
        Map<Key, Long> spent = new HashMap<>();
        Map<Key, Long> spentWhileLive = new HashMap<>();
        for (TillOperation operation : merged) {
            boolean isLive = !operation.isPartitioned()
                    || previous.getSession(operation.store).getEpoch()
                            == step.getSession(operation.store).getEpoch();
            for (Key key : step.keys().keySet()) {
                long debit = -operation.getNetChange(key) - operation.getMaxUncoveredQuantity(key);
                boolean isRevision = operation.undoesMovement() || operation.rebooked != null;
                if (key.kind() == Key.Kind.ITEM && debit != 0 && !(isRevision && debit > 0)) {
                    Slice slice = previous.getState(key).getSlice(operation.store);
                    P2.check(
                            spent.merge(key, debit, Long::sum) <= slice.held()
                                    && spentWhileLive.merge(key, isLive ? Math.max(0, debit) : 0, Long::sum)
                                            <= slice.exclusive(),
                            "the report at index %d exceeds %s of %s with %s",
                            step.ledgerIndex(),
                            slice,
                            key,
                            operation);
                }
            }
        }
    }
}
