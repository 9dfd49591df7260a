package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.P3;
import static com.valmere.escrow.simulation.model.Promise.P4;
import static com.valmere.escrow.simulation.model.Promise.P5;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.FeedEntry.AppliedImport.Subject;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.Timeouts;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import com.valmere.escrow.simulation.model.TillOperation.Change;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Checks what tills are told against what the shards have committed. It shares no logic with either. */
public final class ChainModel implements RunObserver {
    private final History history = new History();
    private final Map<Key, KeyModel> keyModels = new HashMap<>();
    private final List<ShardModel> shards;
    private final Map<TillOperation, RefusalModel> openOperations = new HashMap<>();
    private final List<RefusalModel> refusals = new ArrayList<>();
    private final FoundLimitModel foundLimits = new FoundLimitModel(this::getShard);
    private final BlockModel blocks;
    private final int storeCount;
    private final boolean isLeaseSafe;
    private long maxAllowanceCap;

    public ChainModel(int storeCount, int shardCount) {
        this(storeCount, shardCount, Timeouts.DEFAULT);
    }

    public ChainModel(int storeCount, int shardCount, Timeouts timeouts) {
        this.isLeaseSafe = timeouts.leaseMs() < timeouts.sessionTimeoutMs();
        this.storeCount = storeCount;
        this.shards = Stream.generate(() -> new ShardModel(storeCount, history, keyModels))
                .limit(shardCount)
                .toList();
        this.blocks = new BlockModel(history, shards);
    }

    /** Requires every operation's outcome. */
    public boolean isBlocked(Key key) {
        return blocks.isBlocked(key);
    }

    public History getHistory() {
        return history;
    }

    @Override
    public List<TillOperation> getOperations() {
        return history.getOperations();
    }

    @Override
    public void recordLedgerStep(int shard, LedgerStep step, int indexInBatch) {
        maxAllowanceCap = Math.max(
                maxAllowanceCap, step.keys().isEmpty() ? 0 : step.settings().getRoamingAllowanceCap());
        shards.get(shard - 1).checkStep(step, indexInBatch);
    }

    @Override
    public void recordBookedFinds(int store, long position, List<Long> quantities) {
        history.recordBookedFinds(store, position, quantities);
    }

    public void recordRequest(TillOperation operation) {
        history.recordRequest(operation);
        blocks.recordRequest(operation);
        openOperations.put(operation, new RefusalModel(operation, shards));
    }

    public void recordOutcome(TillOperation operation, int status, JsonNode response) {
        history.recordOutcome(operation, status, response);
        RefusalModel refusal = openOperations.remove(operation);
        if (refusal != null) {
            refusal.checkOutcome(history);
            if (operation.isRefused()) {
                refusals.add(refusal);
            }
            foundLimits.recordOutcome(operation);
            blocks.checkOutcome(operation, isLeaseSafe);
        }
        if (operation.isAccepted()) {
            operation.getChanges().stream()
                    .filter(change -> change.quantity() < 0)
                    .map(Change::key)
                    .forEach(this::checkOversell);
        }
        if (operation.type == OperationKind.ACCOUNT_SIGNUP
                && (operation.isAccepted() || operation.getText("code").equals("already_exists"))) {
            Key key = Key.ofAccount((String) operation.body.get("account"));
            KeyModel account = keyModels.get(key);
            P3.check(account != null && !account.getState().isParked(), "no shard has the account of %s", operation);
        }
    }

    /** Returns the check for a hub's answer to a read of {@code sku} that is sent now. */
    public Consumer<JsonNode> beginItemRead(String sku) {
        List<LedgerStep> steps = getShard(Key.ofItem(sku)).getSteps();
        int firstStep = steps.size() - 1;
        return item -> {
            long balance = item.required("on_hand").asLong()
                    - item.required("debt").asLong()
                    - item.required("shortfall").asLong();
            boolean isCurrent = steps.subList(firstStep, steps.size()).stream()
                    .map(step -> step.keys().get(Key.ofItem(sku)))
                    .anyMatch(state -> state != null
                            && state.balance() == balance
                            && state.held() == item.required("held").asLong());
            P5.check(
                    isCurrent,
                    "a hub read is older than index %d: %s",
                    steps.get(firstStep).ledgerIndex(),
                    item);
        };
    }

    /** Returns whether a recovered store may show {@code slice}: the roaming allowance, or a larger exclusive slice. */
    public boolean isSettledAccountSlice(String account, long slice) {
        if (isBlocked(Key.ofAccount(account))) {
            return slice == 0;
        }
        for (LedgerStep step : getLastSteps()) {
            KeyState state = step.keys().get(Key.ofAccount(account));
            if (state != null && !state.isParked() && state.balance() > 0) {
                long unit = Math.max(1, Long.highestOneBit(state.balance()) / 4);
                long cap = step.settings().getRoamingAllowanceCap();
                long allowance = state.balance() >= cap ? cap : state.balance() / unit * unit;
                return slice == allowance || (allowance < slice && slice <= state.held());
            }
        }
        return slice == 0;
    }

    @Override
    public void recordChargeAttempt(TillOperation charge) {
        LedgerStep step = getLastSteps().get(Keys.getHomeShard(charge.store, shards.size()) - 1);
        P4.check(
                !charge.hasOutcome()
                        || charge.getPosition() <= step.getSession(charge.store).getMergedPosition(),
                "%s ran before it was merged",
                charge);
    }

    /** Returns what counts, imports of stock and cancelled finds have added to a balance. {@link ItemBalanceModel} checks each term. */
    public long sumRecordCredits(Key item) {
        long sum = 0;
        long imported = 0;
        for (LedgerStep step : getShard(item).getSteps()) {
            sum += step.hasImport(Subject.SUBJECT_PRODUCTS)
                    ? 0
                    : step.getState(item).imported() - imported;
            imported = step.getState(item).imported();
            sum += step.listAdjustments(item).stream()
                    .filter(Adjustment::hasDerivedTotal)
                    .mapToLong(Adjustment::getQuantity)
                    .sum();
        }
        return sum;
    }

    public List<LedgerStep> getLastSteps() {
        return shards.stream().map(shard -> shard.getSteps().getLast()).toList();
    }

    /** Runs the checks that need the outcome of every operation. */
    public void checkCompleteHistory() {
        history.checkReversals();
        Map<Key, ItemBalanceModel> itemModels = new HashMap<>();
        shards.forEach(shard -> itemModels.putAll(shard.checkMerges()));
        foundLimits.checkFinds(history, itemModels);
        refusals.forEach(refusal -> refusal.checkLocalShortages(itemModels));
    }

    private ShardModel getShard(Key item) {
        return shards.get(Skus.getShard(item.name(), shards.size()) - 1);
    }

    private void checkOversell(Key key) {
        KeyModel model = keyModels.get(key);
        KeyState state = model == null ? null : model.getState();
        long oversell = -(state == null ? 0 : state.getHubCredits()) - history.getMaxNetChange(key);
        long bound = switch (key.kind()) {
            case ITEM -> model.getMaxOversell();
            case ACCOUNT -> getMaxOverdraft(key, model == null ? 0 : model.getMaxBalance());
            case GIFT_CARD -> 0;
        };
        P2.check(
                oversell <= bound,
                "%s is oversold by %d, above the bound %d; the ledger has %s",
                key,
                oversell,
                bound,
                state);
    }

    /** Slices and their reclaim each reach at most the peak balance; every store adds one allowance; reversals are unbounded. */
    private long getMaxOverdraft(Key account, long maxBalance) {
        long reversed = history.sumChanges(
                account,
                operation -> operation.type != OperationKind.SALE
                        && operation.type != OperationKind.POINT_ADJUSTMENT
                        && !operation.isRefused(),
                -1);
        return 2 * maxBalance + storeCount * Math.min(maxBalance, maxAllowanceCap) + reversed;
    }
}
