package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationRule;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.StandbyChanges;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides one attempt of a till's request: deduplication, then the rule table, then the operation itself. */
final class Evaluation {
    /** Bounds the events that one command reads. */
    private static final int MAX_UNCHECKED_EVENT_COUNT = 2_000;

    private final StoreState state;
    private final int store;
    private final Attempt attempt;
    private final EncodedRequest request;
    private final Identity identity;
    private final Mode mode;
    /** Null for an ordinary sale, and for any other operation. */
    private final @Nullable Orders orders;

    /** Null unless the request is a delivery or a write-off that takes the position of another. */
    private @Nullable Rebooking rebooking;

    private final Outcome.Builder outcome;
    private final LogRecord.Builder outcomeRecord = LogRecord.newBuilder();

    Evaluation(StoreState state, int store, Attempt attempt) {
        this.state = state;
        this.store = store;
        this.attempt = attempt;
        this.request = attempt.getRequest();
        this.identity = RequestCodec.getIdentity(request);
        this.mode = state.getMode();
        this.orders = RequestCodec.decodeFulfillment(request).isDefault() ? null : new Orders(state, request);
        this.outcome = state.getAppender()
                .createOutcome(request)
                .setFingerprint(attempt.getFingerprint())
                .setOriginalTimeMs(attempt.getOriginalTimeMs());
    }

    Result applyAttempt() {
        Result earlierResult = new Deduplication(state, attempt).findEarlierResult();
        if ((earlierResult == Result.Rejected.IDEMPOTENCY_CONFLICT && state.isUpgraded())
                || (earlierResult == Result.Rejected.IDENTITY_EXPIRED && state.isAtLeast(FormatVersion.V3))) {
            recordRejection();
        }
        if (earlierResult != null) {
            return earlierResult;
        }
        Result.Rejected orderRejection = checkRetryOrder();
        if (orderRejection != null) {
            return orderRejection;
        }
        boolean isVoid = request.getType() == EncodedRequest.Type.TYPE_VOID;
        if (!canAddTill(identity.till())
                || (isVoid && !canAddTill(request.getOriginal().getTill()))) {
            if (state.isAtLeast(FormatVersion.V3)) {
                recordRejection();
            }
            return Result.Rejected.TOO_MANY_TILLS;
        }
        Operation operation = RequestCodec.decodeOperation(request);
        Refusal.Builder refusal = findRefusal(operation);
        if (refusal == null && MovementVoids.isMovement(request) && state.supports(FormatFeature.REBOOKINGS)) {
            Rebookings.Match match = new Rebookings(state, request).findMatch();
            rebooking = match.rebooking();
            refusal = match.refusal();
        }
        if (refusal != null) {
            return refuseOperation(refusal);
        }
        return switch (OperationRule.of(operation).getRule()) {
            // The attempt that a node repeats may have been accepted in a cut.
            case ALLOW ->
                lacksKeyStatus(operation)
                                && mode != Mode.PARTITIONED
                                && !attempt.getIsSpeculative()
                                && state.supports(FormatFeature.VERIFIED_BALANCE_KEYS)
                        ? Result.Rejected.HUB_UNAVAILABLE
                        : acceptOperation(operation);
            case BOUNDED ->
                operation instanceof Operation.WriteOff ? acceptWriteOff(operation) : acceptIfCovered(operation);
            case BLOCK ->
                mode == Mode.PARTITIONED
                        ? refuseOperation(Refusals.of(Refusal.Code.CODE_BLOCKED_WHILE_PARTITIONED))
                        : acceptWhileLive(operation);
            case QUEUE -> state.getCharges().isFull() ? Result.Rejected.QUEUE_FULL : acceptOperation(operation);
        };
    }

    /** Returns the result of {@link #applyAttempt} if that would be a borrow, and otherwise null. Changes nothing. */
    Result.@Nullable NeedsBorrow findShortage(Coverage coverage) {
        Long2LongMap debits = coverage.getBorrowableDebits();
        boolean needsBorrow = !debits.isEmpty()
                && new Deduplication(state, attempt).findEarlierResult() == null
                && canAddTill(identity.till())
                && findRefusal(RequestCodec.decodeOperation(request)) == null;
        return needsBorrow ? new Result.NeedsBorrow(debits) : null;
    }

    /** Checks a node's own retry against the events that the log has gained since that node's check. */
    private Result.@Nullable Rejected checkRetryOrder() {
        if (!attempt.getIsSpeculative() || !state.supports(FormatFeature.ORDERED_RETRIES)) {
            return null;
        }
        LogReader reader = state.getLog().createReader();
        long position = attempt.getCheckedPosition();
        if (position < Math.max(reader.getStartPosition(), reader.getEndPosition() - MAX_UNCHECKED_EVENT_COUNT)) {
            return Result.Rejected.OUTDATED_CHECK;
        }
        try {
            return new LaterWrites(position)
                            .extendRange(reader)
                            .conflictsWith(request, attempt.getOriginalTimeMs(), state.getLog())
                    ? Result.Rejected.SPECULATIVE_REFUSAL
                    : null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A rejection has no outcome, so only this shows that the till has an answer to a request in doubt. */
    private void recordRejection() {
        if (!attempt.getIsSpeculative()) {
            state.getLog().getConflicts().addRequest(identity, attempt.getFingerprint());
        }
    }

    private boolean canAddTill(String till) {
        return state.getLog().canAddTill(till, state.getFormatVersion());
    }

    private Refusal.@Nullable Builder findRefusal(Operation operation) {
        return new Preconditions(state, attempt, request, orders).findRefusal(operation, identity);
    }

    private Result acceptWriteOff(Operation writeOff) {
        if (!state.supports(FormatFeature.LOCAL_WRITE_OFFS)) {
            return acceptIfCovered(writeOff);
        }
        WriteOffLimits limits = new WriteOffLimits(state, createNetAttempt());
        if (!limits.listUnreadLines().isEmpty()) {
            return new Result.NeedsUnlocatedStock(limits.listUnreadLines());
        }
        Refusal.Builder refusal = limits.findRefusal();
        return refusal == null ? acceptIfCovered(writeOff) : refuseShortage(refusal);
    }

    /** Returns the attempt with only the units that the slices must cover. */
    private Attempt createNetAttempt() {
        if (rebooking != null) {
            return rebooking.createNetAttempt(attempt);
        }
        return orders == null ? attempt : orders.createNetAttempt(attempt);
    }

    /** @param refusal has the shortages of {@link #createNetAttempt} */
    private Result refuseShortage(Refusal.Builder refusal) {
        if (rebooking != null) {
            return refuseOperation(rebooking.addCredits(refusal));
        }
        return refuseOperation(orders == null ? refusal : orders.addCredits(refusal));
    }

    private Result acceptWhileLive(Operation operation) {
        if (!(operation instanceof BalanceOperation)) {
            return acceptOperation(operation);
        }
        return lacksKeyStatus(operation) ? Result.Rejected.HUB_UNAVAILABLE : acceptIfCovered(operation);
    }

    private boolean lacksKeyStatus(Operation operation) {
        return operation instanceof BalanceOperation change
                && change.getVerifiedParty().isPresent()
                && !attempt.hasKeyStatus();
    }

    private Result acceptIfCovered(Operation operation) {
        Coverage coverage = new Coverage(state, createNetAttempt());
        if (!coverage.isCovered()) {
            Long2LongMap borrowableDebits = coverage.getBorrowableDebits();
            if (!attempt.getIsFinal() && !borrowableDebits.isEmpty()) {
                return new Result.NeedsBorrow(borrowableDebits);
            }
            List<Integer> shards = coverage.listShardsToPartition();
            if (!shards.isEmpty()) {
                return attempt.getIsSpeculative()
                        ? Result.Rejected.SPECULATIVE_REFUSAL
                        : new Result.NeedsPartition(shards);
            }
            if (!coverage.isCoveredByPresentGoods()) {
                return refuseShortage(coverage.createRefusal());
            }
            recordShortUnits(coverage);
        }
        StandbyChanges.Builder standbyChanges = coverage.findStandbyChanges();
        // A rebooking releases its units instead of spending them.
        if (standbyChanges != null && rebooking == null) {
            outcomeRecord.setStandbyChanges(standbyChanges);
        }
        outcome.setOverdraft(coverage.getOverdraft());
        return acceptOperation(operation);
    }

    private void recordShortUnits(Coverage coverage) {
        if (request.getIsTransfer()) {
            outcome.setUncovered(coverage.getShortQuantities());
            return;
        }
        outcome.setFound(coverage.getShortQuantities());
        if (state.supports(FormatFeature.COUNT_DIFFERENCES)) {
            outcome.addAllFinalFound(coverage.listFinalFinds());
        }
    }

    private Result acceptOperation(Operation operation) {
        return switch (operation) {
            case Operation.Sale sale -> recordSpending(sale.accountKey(), sale.redeemPoints());
            case Operation.VoidSale _ -> recordVoid();
            case Operation.Return saleReturn ->
                request.getOriginal().getStore() == store
                        ? recordReturn(saleReturn)
                        : recordReturnOfOtherStore(saleReturn);
            case Operation.Delivery delivery -> recordDelivery(delivery);
            case Operation.Count count -> recordCount(count);
            case Operation.WriteOff _ -> recordWriteOff();
            case Operation.AccountSignup _, Operation.GiftCardIssue _ -> recordIntent();
            case Operation.SupplierCharge _ -> recordCharge();
            case Operation.ItemBlock block -> {
                state.getLocalItemBlocks().applyOperation(block);
                yield recordOutcome();
            }
            case BalanceOperation change -> recordBalanceOperation(change);
        };
    }

    private Result recordBalanceOperation(BalanceOperation change) {
        long sourceKey = change.source().key();
        Result result = recordSpending(sourceKey, Keys.isAccount(sourceKey) ? change.amount() : 0);
        if (change.blocksSource() && !outcome.hasRefusal()) {
            state.getBlockedBalances().addKey(sourceKey);
        }
        return result;
    }

    /** Records an operation that debits {@code points}, which count against the account's roaming allowance. */
    private Result recordSpending(long accountKey, long points) {
        if (!state.getCreditLimit().admitRequest(request)) {
            return refuseOperation(Refusals.of(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED));
        }
        if (orders != null) {
            orders.voidReplacedOrder(outcomeRecord, outcome);
        }
        Result.Recorded result = recordOutcome();
        if (orders != null) {
            orders.releaseMissingUnits();
        }
        if (points > 0) {
            state.getSpending(state.getShard(accountKey))
                    .addSpending(accountKey, points, result.record().getPosition());
        }
        return result;
    }

    private Result recordVoid() {
        Reversals reversals = new Reversals(state, RequestCodec.getOriginalIdentity(request));
        MovementVoids movement = reversals.findMovement();
        if (movement != null) {
            return attempt.getVoidsSalesOnly()
                    ? refuseOperation(Refusals.of(Refusal.Code.CODE_NOT_A_SALE))
                    : recordMovementVoid(movement);
        }
        Result result = recordReversal(reversals, reversals.prepareVoid(outcome));
        if (!outcome.hasRefusal() && outcome.getVoidedSale().getIsOrder()) {
            Orders.releaseMissingUnits(state, outcome.getVoidedSale());
        }
        if (!outcome.hasRefusal() && !outcome.hasVoidedSale() && state.isAtLeast(FormatVersion.V3)) {
            state.getLog().addEarlyVoid(RequestCodec.getOriginalIdentity(request));
        }
        return result;
    }

    private Result recordUnlessRefused(Refusal.@Nullable Code refusalCode) {
        return refusalCode == null ? recordCredit() : refuseOperation(Refusals.of(refusalCode));
    }

    private Result recordReturnOfOtherStore(Operation.Return saleReturn) {
        Result result = recordUnlessRefused(Reversals.checkReturnWithoutOriginal(state, saleReturn));
        if (!outcome.hasRefusal()) {
            Reversals.withdrawPoints(state, saleReturn.accountKey(), saleReturn.reversePoints());
        }
        return result;
    }

    private Result recordMovementVoid(MovementVoids movement) {
        if (!movement.canUndo()) {
            return refuseOperation(Refusals.of(Refusal.Code.CODE_ORIGINAL_EXPIRED));
        }
        EncodedRequest original = movement.original().getOutcome().getRequest();
        if (original.getType() == EncodedRequest.Type.TYPE_WRITE_OFF
                && !state.getCreditLimit().admitRequest(original)) {
            return refuseOperation(Refusals.of(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED));
        }
        LogRecord record = movement.appendVoid(outcome);
        if (state.supports(FormatFeature.REBOOKINGS)) {
            state.getRecentVoids()
                    .addVoid(movement, record.getPosition(), state.getAppender().getCountTime());
        }
        return new Result.Recorded(record, false);
    }

    private Result recordReturn(Operation.Return saleReturn) {
        Reversals reversals = new Reversals(state, RequestCodec.getOriginalIdentity(request));
        return recordReversal(reversals, reversals.prepareReturn(saleReturn, outcome));
    }

    private Result recordReversal(Reversals reversals, Refusal.@Nullable Code refusalCode) {
        Result result = recordUnlessRefused(refusalCode);
        if (!outcome.hasRefusal()) {
            reversals.restoreAllowance();
            reversals.withdrawEarnedPoints(outcome);
        }
        return result;
    }

    private Result recordDelivery(Operation.Delivery delivery) {
        Result result = recordCredit();
        if (!outcome.hasRefusal()) {
            state.getPendingDeliveries().addLines(identity, delivery);
            // A catalog page may have been applied since the request was parsed.
            if (!delivery.pendingLines().isEmpty() && state.isAtLeast(FormatVersion.V3)) {
                state.getAppender().bookPendingLines();
            }
        }
        return result;
    }

    private Result recordCount(Operation.Count count) {
        if (!state.supports(FormatFeature.COUNT_DIFFERENCES)) {
            state.getAppender().setMonotonicTime(outcome);
            for (Line line : count.lines()) {
                Releases.addStockRelease(state, outcome, outcomeRecord, line.itemKey(), line.quantity());
                state.getSessionOfKey(line.itemKey()).soldOutMarkers.removeMarker(line.itemKey());
            }
            return recordOutcome();
        }
        Counts counts = new Counts(state, outcome, outcomeRecord);
        Refusal.Builder refusal = counts.checkCorrection(count);
        if (refusal == null && !state.getCreditLimit().admitRequest(request)) {
            refusal = Refusals.of(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED);
        }
        if (refusal != null) {
            return refuseOperation(refusal);
        }
        counts.applyCount(count);
        return recordOutcome();
    }

    /** Records an operation that may add stock. */
    private Result recordCredit() {
        if (!state.getCreditLimit().admitRequest(request)) {
            outcome.clearReturnedTotals();
            return refuseOperation(Refusals.of(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED));
        }
        outcome.setPartitionedShards(getPartitionedShards());
        Result.Recorded result = recordMovement();
        Credits.protectCredits(state, result.record());
        return result;
    }

    private Result recordIntent() {
        if (state.getIntents().isFull()) {
            return Result.Rejected.QUEUE_FULL;
        }
        state.getAppender()
                .appendIntent(outcome.setGiftCardCode(attempt.getGiftCardCode()).build());
        state.getLog().reserveIdentity(identity);
        return new Result.Undecided(state.getShard(getIntentKey(request)), false);
    }

    private Result recordCharge() {
        Result.Recorded result = recordOutcome();
        state.getCharges().addCharge(result.record());
        state.getAppender().releaseChargesIfConnected();
        return result;
    }

    private Result refuseOperation(Refusal.Builder refusal) {
        Refusals.convertToRefusal(outcome, refusal);
        outcomeRecord.clearStandbyChanges();
        return attempt.getIsSpeculative() ? Result.Rejected.SPECULATIVE_REFUSAL : recordOutcome();
    }

    /** A count can absorb a rebooking of any quantity as a gain. */
    private Result recordWriteOff() {
        return rebooking != null && !state.getCreditLimit().admitRequest(request)
                ? refuseOperation(Refusals.of(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED))
                : recordMovement();
    }

    private Result.Recorded recordMovement() {
        if (rebooking != null) {
            rebooking.applyRebooking(outcome, outcomeRecord);
        }
        return recordOutcome();
    }

    private Result.Recorded recordOutcome() {
        return new Result.Recorded(state.getAppender().appendOutcome(outcomeRecord, outcome), false);
    }

    /** Returns the value of {@code Outcome.partitioned_shards}. */
    private long getPartitionedShards() {
        long shards = 0;
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            shards |= state.getSession(shard).isLive() ? 0 : 1L << (shard - 1);
        }
        return shards;
    }

    static long getIntentKey(EncodedRequest request) {
        return request.hasGiftCard() ? request.getGiftCard().getKey() : request.getAccountKey();
    }
}
