package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P1;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;

/**
 * The model of a run in which disks are lost or rolled back. Positions and outcomes may then repeat or change, so it follows
 * identities: an acknowledged operation that any disk still holds must reach the ledger exactly once.
 */
public final class SurvivalModel implements RunObserver {
    private final Map<String, TillOperation> operationsById = new LinkedHashMap<>();

    /** The acknowledged operations that a disk still holds. */
    private final Set<TillOperation> survivors = new LinkedHashSet<>();

    private final Set<TillOperation> answeredOperations = new HashSet<>();
    private final Map<TillOperation, Integer> repeatCounts = new HashMap<>();
    private final Map<String, Set<Long>> indexesWithoutEffectById = new HashMap<>();

    /**
     * An element for each time that the last copy of an operation was destroyed. A report may have included it, so it can be
     * in a balance without being in the history.
     */
    private final List<TillOperation> losses = new ArrayList<>();

    /** Includes operations that another branch of their store's log accepted. */
    private final Set<TillOperation> refusedOperations = new HashSet<>();

    /** The stores that may have forgotten an outcome, and so may decide an operation again. */
    private final Set<Integer> rewoundStores = new HashSet<>();

    /** The first step of any replica in which each key existed. */
    private final Map<Key, LedgerStep> creationStepsByKey = new HashMap<>();

    /** The keys that a shard has shown as blocked before they existed. */
    private final Set<Key> keysBlockedBeforeCreation = new HashSet<>();

    @Override
    public List<TillOperation> getOperations() {
        return List.copyOf(operationsById.values());
    }

    @Override
    public void recordLedgerStep(int shard, LedgerStep step, int indexInBatch) {
        step.keys().keySet().stream()
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .forEach(item -> KeyModel.checkSums(item, step, true));
        step.keys().forEach((key, state) -> {
            if (!state.isParked()) {
                creationStepsByKey.putIfAbsent(key, step);
            } else if (state.isBlocked()) {
                keysBlockedBeforeCreation.add(key);
            }
        });
    }

    /** A position says nothing about the merge here, because another branch of the store's log may have reused it. */
    @Override
    public void recordChargeAttempt(TillOperation charge) {}

    public void recordRequest(TillOperation operation) {
        if (operationsById.put(operation.getId(), operation) != null) {
            repeatCounts.merge(operation, 1, Integer::sum);
        }
    }

    public void recordOutcome(TillOperation operation, int status, JsonNode response) {
        answeredOperations.add(operation);
        P1.check(status / 100 == 2 || status == 409 || status == 410, "%s got %d %s", operation, status, response);
        if (status == 410) {
            return;
        }
        P1.check(
                !operation.hasOutcome()
                        || response.equals(operation.response)
                        || rewoundStores.contains(operation.store),
                "%s was replayed as %d %s",
                operation,
                status,
                response);
        if (!operation.isAccepted()) {
            operation.status = status;
            operation.response = response;
        }
        (status == 409 ? refusedOperations : survivors).add(operation);
    }

    public void recordRewind(int store) {
        rewoundStores.add(store);
    }

    @Override
    public void recordAttemptWithoutEffect(String id, long raftIndex) {
        indexesWithoutEffectById.computeIfAbsent(id, _ -> new HashSet<>()).add(raftIndex);
    }

    /** Returns whether {@code entryCount} entries of one Raft log must include the one that has decided {@code operation}. */
    public boolean includesDecidingEntry(TillOperation operation, long entryCount) {
        return !repeatCounts.containsKey(operation)
                && entryCount
                        > indexesWithoutEffectById
                                .getOrDefault(operation.getId(), Set.of())
                                .size();
    }

    /** Returns a test of whether a till has repeated an operation after this call. */
    public Predicate<TillOperation> watchRepeats() {
        Map<TillOperation, Integer> earlierCounts = new HashMap<>(repeatCounts);
        return operation -> repeatCounts.getOrDefault(operation, 0) > earlierCounts.getOrDefault(operation, 0);
    }

    public boolean wasAnswered(TillOperation operation) {
        return answeredOperations.contains(operation);
    }

    public boolean wasRefused(TillOperation operation) {
        return refusedOperations.contains(operation);
    }

    /** Returns whether a till has a receipt of the operation with this {@link TillOperation#getId}. */
    public boolean hasReceipt(String id) {
        return operationsById.containsKey(id) && operationsById.get(id).isAccepted();
    }

    /** Records that the operator has left an operation out of the history, because a sealed gap has it in the balances. */
    public void recordRejectionAsMerged(String id) {
        TillOperation operation = operationsById.get(id);
        if (survivors.remove(operation)) {
            losses.add(operation);
        }
    }

    public boolean wasLost(TillOperation operation) {
        return losses.contains(operation);
    }

    /** Records that disks with operations of {@code store} were destroyed, and which of those {@code isOnDisk} still. */
    public void recordDiskLoss(int store, Predicate<TillOperation> isOnDisk) {
        for (TillOperation operation : operationsById.values()) {
            if (operation.store == store
                    && !operation.isRefused()
                    && !isOnDisk.test(operation)
                    && (survivors.remove(operation) || !operation.hasOutcome())) {
                losses.add(operation);
            }
        }
    }

    public List<TillOperation> listSurvivors() {
        return List.copyOf(survivors);
    }

    /** Checks a hub's list of the operations of all stores. */
    public void checkHistory(List<ListedOperation> history) {

        Map<String, ListedOperation> listedById = new HashMap<>();
        Set<String> issuedCodes = new HashSet<>();
        for (ListedOperation listed : history) {
            ListedOperation duplicate = listedById.put(listed.getId(), listed);
            boolean issuesNewCard =
                    listed.findIssuedCode().map(issuedCodes::add).orElse(false);
            P1.check(
                    duplicate == null || (issuesNewCard && rewoundStores.contains(listed.getStore())),
                    "a hub lists both %s and %s",
                    duplicate,
                    listed);
            TillOperation operation = operationsById.get(listed.getId());
            P1.check(
                    operation == null
                            ? listed.isInternal()
                            : !operation.isRefused() || rewoundStores.contains(operation.store),
                    "a hub lists %s for %s",
                    listed,
                    operation);
        }
        List<TillOperation> missing = survivors.stream()
                .filter(operation -> !listedById.containsKey(operation.getId()))
                .toList();
        P1.check(
                missing.isEmpty(),
                "a hub lacks %d operations that were on a surviving disk, such as %s",
                missing.size(),
                missing.stream().limit(3).toList());
        checkVoids(history, listedById.keySet());
    }

    private static void checkVoids(List<ListedOperation> history, Set<String> listedIds) {
        Map<String, List<ListedOperation>> voidsBySaleId = new TreeMap<>();
        history.forEach(listed -> listed.findVoidedId()
                .filter(listedIds::contains)
                .ifPresent(saleId -> voidsBySaleId
                        .computeIfAbsent(saleId, _ -> new ArrayList<>())
                        .add(listed)));
        voidsBySaleId.forEach((saleId, voids) -> P1.check(
                voids.stream().filter(ListedOperation::undoesSale).count() == 1,
                "the sale %s is not undone exactly once by %s",
                saleId,
                voids));
    }

    /** Checks that the stores' net change of a balance is that of {@code history}, apart from lost operations. */
    public void checkNetChange(Key key, long netChange, List<ListedOperation> history) {
        long difference = netChange
                - history.stream().mapToLong(listed -> listed.getNetChange(key)).sum();
        long maxDifference = losses.stream()
                .flatMap(operation -> operation.getRequestedChanges().stream())
                .filter(change -> change.key().equals(key))
                .mapToLong(change -> Math.max(0, Long.signum(difference) * change.quantity()))
                .sum();
        P1.check(
                Math.abs(difference) <= maxDifference,
                "the balance of %s differs from its history by %d, and lost operations explain at most %d",
                key,
                difference,
                maxDifference);
    }

    /** Checks that each of {@code openStores} has booked its pending deliveries of {@code item}, which exists. */
    public static void checkBookings(Key item, List<Integer> openStores, List<ListedOperation> history) {
        List<String> bookedIds = history.stream()
                .flatMap(listed -> listed.findBookedId().stream())
                .toList();
        history.stream()
                .filter(listed -> listed.hasPendingLine(item) && openStores.contains(listed.getStore()))
                .forEach(delivery -> P1.check(bookedIds.contains(delivery.getId()), "%s is not booked", delivery));
    }

    /** Checks that {@code key} is blocked if a block of it has survived that no signup has removed, and only if a till has sent one. */
    public void checkBlock(Key key, boolean isBlocked) {
        P1.check(
                isBlocked
                        ? operationsById.values().stream().anyMatch(operation -> operation.blocksKey(key))
                        : survivors.stream()
                                .filter(operation -> operation.blocksKey(key))
                                .allMatch(block -> isRemovedBySignup(block, key)),
                "blocked is %b for %s",
                isBlocked,
                key);
    }

    /**
     * Another branch of a rewound store can reuse the block's position, so a shard must then have shown the block. It cannot if it has merged
     * that store's own signup in the same command.
     */
    private boolean isRemovedBySignup(TillOperation block, Key key) {
        LedgerStep creation = creationStepsByKey.get(key);
        return creation != null
                && BlockModel.isRemovedBy(block, creation)
                && (!rewoundStores.contains(block.store)
                        || keysBlockedBeforeCreation.contains(key)
                        || operationsById.values().stream()
                                .anyMatch(signup -> signup.type == TillOperation.OperationKind.ACCOUNT_SIGNUP
                                        && signup.store == block.store
                                        && !signup.isRefused()
                                        && key.equals(Key.ofAccount((String) signup.body.get("account")))));
    }

    public int getLossCount() {
        return losses.size();
    }
}
