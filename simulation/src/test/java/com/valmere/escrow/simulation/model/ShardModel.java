package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.SessionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The sequence of one shard's states. Each is checked when its first replica reaches it, and the others must agree. */
final class ShardModel {
    private record CommandId(long ledgerIndex, int indexInBatch) {}

    private final List<LedgerStep> steps = new ArrayList<>();
    private final Map<CommandId, LedgerStep> stepByCommand = new HashMap<>();
    private final int storeCount;
    private final Map<Key, KeyModel> keyModels;

    /** Adds the models of its keys to {@code keyModels}. */
    ShardModel(int storeCount, Map<Key, KeyModel> keyModels) {
        this.storeCount = storeCount;
        this.keyModels = keyModels;
    }

    List<LedgerStep> getSteps() {
        return steps;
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
        steps.add(step);
        List<Compensation> added =
                step.compensations().subList(knownCount, step.compensations().size());
        for (Key key : step.keys().keySet()) {
            keyModels
                    .computeIfAbsent(key, _ -> new KeyModel(key, storeCount))
                    .checkStep(
                            step,
                            added.stream()
                                    .filter(record -> LedgerStep.getKey(record).equals(key))
                                    .toList());
        }
    }

    /**
     * Checks that after every command each balance was the sum of the accepted operations up to the stores' merged
     * positions. This needs every operation's outcome, so it runs at the end.
     */
    void checkBalances(History history) {
        Map<Key, Long> netChanges = new HashMap<>();
        Map<Integer, Long> mergedPositions = new HashMap<>();
        for (LedgerStep step : steps) {
            for (SessionView session : step.sessions()) {
                long previous = mergedPositions.getOrDefault(session.getStore(), 0L);
                P1.check(
                        previous <= session.getMergedPosition(),
                        "a merged position fell below %d: %s",
                        previous,
                        session);
                mergedPositions.put(session.getStore(), session.getMergedPosition());
                history
                        .getAccepted(session.getStore())
                        .subMap(previous, false, session.getMergedPosition(), true)
                        .values()
                        .stream()
                        .flatMap(operation -> operation.getChanges().stream())
                        .forEach(change -> netChanges.merge(change.key(), change.quantity(), Long::sum));
            }
            step.keys().forEach((key, state) -> {
                long expected = state.hubCredits() + netChanges.getOrDefault(key, 0L);
                P1.check(
                        state.balance() == expected,
                        "%s should have the balance %d at index %d and positions %s: %s",
                        key,
                        expected,
                        step.ledgerIndex(),
                        mergedPositions,
                        state);
            });
        }
    }
}
