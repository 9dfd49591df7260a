package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.UnitOrigins;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.PointsReversal;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.ReturnedTotals;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks a void or a return against the original that it names at this store, so that together they never undo more
 * than the original did. Each method returns a refusal code, or completes the outcome and returns null.
 */
final class Reversals {
    private final StoreState state;
    private final Identity identity;
    private final @Nullable LogRecord original;
    private final @Nullable LogRecord lastReversal;
    private long restoredPoints;

    Reversals(StoreState state, Identity originalIdentity) {
        this.state = state;
        this.identity = originalIdentity;
        this.original = state.getLog().findOriginal(originalIdentity);
        this.lastReversal = state.getLog().findLastReversal(originalIdentity);
    }

    /** A void of a refused or unseen sale succeeds and undoes nothing: the till does not know the sale's outcome. */
    Refusal.@Nullable Code prepareVoid(Outcome.Builder outcome) {
        OpenOrder order = state.getOpenOrders().findOrder(identity);
        if (order != null) {
            Orders.setVoidedOrder(outcome, order, UnitOrigins.splitOrder(order, List.of()));
            return null;
        }
        if (isVoided() || hasCountedReturn()) {
            return isVoided() ? Refusal.Code.CODE_ALREADY_VOIDED : Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        if (isOtherOperation() && !isVoidableMovement()) {
            return Refusal.Code.CODE_NOT_A_SALE;
        }
        if (original == null) {
            return state.getLog().isExpired(identity) ? Refusal.Code.CODE_ORIGINAL_EXPIRED : null;
        }
        if (!original.getOutcome().hasRefusal()) {
            EncodedRequest sale = original.getOutcome().getRequest();
            outcome.setVoidedSale(sale).setOverdraft(getRestorableOverdraft(original));
            outcome.setVoidedSalePosition(state.isAtLeast(FormatVersion.V3) ? original.getPosition() : 0);
            if (state.supports(FormatFeature.VOIDED_SALE_MODES)) {
                outcome.setVoidedSaleMode(original.getOutcome().getMode());
            }
            if (original.getOutcome().getKeptUnitsCount() > 0) {
                outcome.addAllVoidedUnits(UnitOrigins.listOrigins(
                        RequestCodec.decodeLines(sale),
                        original.getOutcome().getKeptUnitsList(),
                        original.getPosition(),
                        original.getOutcome().getMode() != SessionMode.SESSION_MODE_PARTITIONED));
            }
            restoredPoints = sale.getRedeemPoints();
        }
        return null;
    }

    /** Returns why a sale cannot replace the original, which is no open order. */
    Refusal.Code explainMissingOrder() {
        if (isVoided()) {
            return Refusal.Code.CODE_ALREADY_VOIDED;
        }
        if (original == null && !isOtherOperation()) {
            return state.getLog().isExpired(identity)
                    ? Refusal.Code.CODE_ORIGINAL_EXPIRED
                    : Refusal.Code.CODE_ORIGINAL_NOT_FOUND;
        }
        return original != null && original.getOutcome().hasRefusal()
                ? Refusal.Code.CODE_ORIGINAL_NOT_FOUND
                : Refusal.Code.CODE_NOT_AN_ORDER;
    }

    /** Returns whether a return counts against the items of {@code sale}, which is the original and has no outcome yet. */
    boolean hasEarlyReturn(EncodedRequest sale) {
        Outcome accepted = Outcome.newBuilder().setRequest(sale).build();
        return clampToSale(getEarlierTotals(), accepted).getItems().getKeysCount() > 0;
    }

    /** Returns null unless the original is an accepted delivery or write-off that a void may undo, and none has. */
    @Nullable
    MovementVoids findMovement() {
        return original != null
                        && isVoidableMovement()
                        && !original.getOutcome().hasRefusal()
                        && !isVoided()
                ? new MovementVoids(state, original)
                : null;
    }

    private boolean isVoidableMovement() {
        return original != null
                && state.supports(FormatFeature.STOCK_OPERATION_VOIDS)
                && MovementVoids.isMovement(original.getOutcome().getRequest());
    }

    /** Returns whether {@code lastReversal} is a void, and not a return. */
    static boolean isVoid(@Nullable LogRecord lastReversal) {
        return lastReversal != null && !lastReversal.getOutcome().hasReturnedTotals();
    }

    /**
     * Decides a return whose original this store does not hold. Only the store that holds a sale sees all its refunds and
     * its void in one order, so no other may refund it. The hubs check the rest of a return against the archive.
     */
    static Refusal.@Nullable Code checkReturnWithoutOriginal(StoreState state, Operation.Return saleReturn) {
        return saleReturn.hasRefund() && state.isAtLeast(FormatVersion.V3)
                ? Refusal.Code.CODE_ORIGINAL_NOT_FOUND
                : null;
    }

    Refusal.@Nullable Code prepareReturn(Operation.Return saleReturn, Outcome.Builder outcome) {
        if (isOtherOperation() || state.getOpenOrders().findOrder(identity) != null) {
            return Refusal.Code.CODE_NOT_A_SALE;
        }
        if (isVoided() || (original != null && original.getOutcome().hasRefusal())) {
            return Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        if (original == null) {
            Refusal.Code refusalCode = checkReturnWithoutOriginal(state, saleReturn);
            return refusalCode == null && mayOriginalArrive() ? prepareEarlyReturn(saleReturn, outcome) : refusalCode;
        }
        EncodedRequest sale = original.getOutcome().getRequest();
        ReturnedTotals totals = addReturn(saleReturn, sale);
        if (namesOtherBalance(saleReturn, sale) || exceedsSale(totals, sale)) {
            return Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        restoredPoints = saleReturn.restorePoints();
        // The points that came from the slice are restored first, and then those from the roaming allowance.
        long slicePoints = sale.getRedeemPoints() - getRestorableOverdraft(original);
        outcome.setReturnedTotals(totals)
                .setOverdraft(Math.clamp(totals.getRestoredPoints() - slicePoints, 0, restoredPoints));
        return null;
    }

    /** A return that overtakes its sale counts against it. The bounds, which no sale exceeds, limit the totals. */
    private Refusal.@Nullable Code prepareEarlyReturn(Operation.Return saleReturn, Outcome.Builder outcome) {
        Long2LongLinkedOpenHashMap quantities = sumQuantities(getEarlierTotals(), saleReturn.lines());
        if (saleReturn.reversePoints() > 0) {
            quantities.addTo(saleReturn.accountKey(), saleReturn.reversePoints());
        }
        if (quantities.size() > Limits.MAX_LINE_COUNT + 1
                || quantities
                        .values()
                        .longStream()
                        .anyMatch(total -> total > Limits.MAX_LINE_COUNT * Limits.MAX_QUANTITY)) {
            return Refusal.Code.CODE_EXCEEDS_ORIGINAL;
        }
        outcome.setReturnedTotals(getEarlierTotals().toBuilder().setItems(encodeQuantities(quantities)));
        return null;
    }

    /** Returns whether a return prevents a void. Early returns do so only if they undid a part of an accepted sale. */
    private boolean hasCountedReturn() {
        if (lastReversal == null) {
            return false;
        }
        if (original == null) {
            return !mayOriginalArrive() || state.getLog().findOutcome(identity) != null;
        }
        ReturnedTotals totals = getEarlierTotals();
        return !isEarlyReturn(lastReversal, original) || totals.getItems().getKeysCount() > 0 || totals.getPoints() > 0;
    }

    private boolean isEarlyReturn(LogRecord saleReturn, LogRecord sale) {
        return state.isAtLeast(FormatVersion.V3) && saleReturn.getPosition() < sale.getPosition();
    }

    /** Returns what the accepted returns count against the original. */
    private ReturnedTotals getEarlierTotals() {
        if (lastReversal == null) {
            return ReturnedTotals.getDefaultInstance();
        }
        ReturnedTotals totals = lastReversal.getOutcome().getReturnedTotals();
        return original != null && isEarlyReturn(lastReversal, original)
                ? clampToSale(totals, original.getOutcome())
                : totals;
    }

    /** Nothing has checked {@code earlyTotals} against the sale. The hubs list their excess, which must not block a refund. */
    private static ReturnedTotals clampToSale(ReturnedTotals earlyTotals, Outcome saleOutcome) {
        EncodedRequest sale = saleOutcome.getRequest();
        if (saleOutcome.hasRefusal() || sale.getType() != EncodedRequest.Type.TYPE_SALE) {
            return ReturnedTotals.getDefaultInstance();
        }
        Long2LongLinkedOpenHashMap quantities = sumQuantities(earlyTotals, List.of());
        long points = sale.getEarnPoints() > 0 ? quantities.get(sale.getAccountKey()) : 0;
        Long2LongMap sold = Coverage.sumDebits(sale);
        Long2LongLinkedOpenHashMap counted = new Long2LongLinkedOpenHashMap();
        for (long key : quantities.keySet().toLongArray()) {
            if (Keys.isItem(key) && sold.containsKey(key)) {
                counted.put(key, Math.min(quantities.get(key), sold.get(key)));
            }
        }
        return ReturnedTotals.newBuilder()
                .setItems(encodeQuantities(counted))
                .setPoints(Math.min(points, sale.getEarnPoints()))
                .build();
    }

    private boolean mayOriginalArrive() {
        return state.isAtLeast(FormatVersion.V3)
                && !state.getLog().isExpired(identity)
                && state.getLog().canAddTill(identity.till(), state.getFormatVersion());
    }

    /** Stops counting an unmerged redemption against the roaming allowance. Call it once the reversal is accepted. */
    void restoreAllowance() {
        if (original == null || restoredPoints == 0) {
            return;
        }
        long accountKey = original.getOutcome().getRequest().getAccountKey();
        if (!isMerged(original)) {
            state.getSpending(state.getShard(accountKey)).removeSpending(accountKey, restoredPoints);
        } else if (state.supports(FormatFeature.POOLED_EARLY_REFUNDS)
                && !FormatFeature.BALANCE_OPERATIONS.isSupportedBy(
                        original.getOutcome().getFormatVersion())) {
            // The shard may have no record that this store used the account, and then has not sent it the account's
            // block.
            releasePoints(state, accountKey, restoredPoints);
        }
    }

    /** Calls {@link #withdrawPoints} for the accepted {@code reversal}, unless the shard cannot have the original yet. */
    void withdrawEarnedPoints(Outcome.Builder reversal) {
        EncodedRequest request = reversal.hasVoidedSale() ? reversal.getVoidedSale() : reversal.getRequest();
        long points = reversal.hasVoidedSale() ? request.getEarnPoints() : request.getReversePoints();
        Session session = state.getSessionOfKey(request.getAccountKey());
        if (original == null || session.isLive() || original.getPosition() <= session.getPartitionPosition()) {
            withdrawPoints(state, request.getAccountKey(), points);
        }
    }

    /** Takes reversed points off the slice, the exclusive part first, and counts them against the roaming allowance. */
    static void withdrawPoints(StoreState state, long accountKey, long points) {
        if (points == 0 || !state.isAtLeast(FormatVersion.V3)) {
            return;
        }
        state.getSpending(state.getShard(accountKey))
                .addSpending(accountKey, points, state.getLog().getPosition());
        Session session = state.getSessionOfKey(accountKey);
        long shortfall = points - state.getSlices().getSlice(accountKey);
        if (session.isLive() && shortfall > 0) {
            session.pointsReversals.add(PointsReversal.newBuilder()
                    .setAccountKey(accountKey)
                    .setPoints(shortfall)
                    .setPosition(state.getLog().getPosition())
                    .build());
        }
        releasePoints(state, accountKey, points);
    }

    /**
     * Runs {@code applyDirectives}, and withdraws from the slices that it raises the points of the reversals after {@code
     * mergedPosition}, of which the shard did not know.
     */
    static void withdrawGrantedPoints(
            StoreState state, Session session, long mergedPosition, Runnable applyDirectives) {
        List<PointsReversal> reversals = session.pointsReversals;
        long[] oldSlices = reversals.stream()
                .mapToLong(reversal -> state.getSlices().getSlice(reversal.getAccountKey()))
                .toArray();
        applyDirectives.run();
        for (int i = 0; i < oldSlices.length; i++) {
            PointsReversal reversal = reversals.get(i);
            long increase = state.getSlices().getSlice(reversal.getAccountKey()) - oldSlices[i];
            long points = Math.min(increase, reversal.getPoints());
            if (points > 0 && reversal.getPosition() > mergedPosition) {
                releasePoints(state, reversal.getAccountKey(), points);
                reversals.set(
                        i,
                        reversal.toBuilder()
                                .setPoints(reversal.getPoints() - points)
                                .build());
            }
        }
    }

    private static void releasePoints(StoreState state, long accountKey, long points) {
        long released = Math.min(points, state.getSlices().getSlice(accountKey));
        if (released > 0) {
            LogRecord.Builder record = LogRecord.newBuilder();
            record.getReleaseBuilder().addKeys(accountKey).addQuantities(released);
            Releases.addStandbyRelease(state, record, accountKey, released);
            state.getAppender().appendRecord(record);
        }
    }

    /**
     * Returns the points of {@code sale} whose refund returns to the roaming allowance. Once the shard has debited an overdraft,
     * the allowance table counts it, so its refund joins the slice like any other.
     */
    private long getRestorableOverdraft(LogRecord sale) {
        return state.isAtLeast(FormatVersion.V3) && isMerged(sale)
                ? 0
                : sale.getOutcome().getOverdraft();
    }

    private boolean isMerged(LogRecord sale) {
        long accountKey = sale.getOutcome().getRequest().getAccountKey();
        return sale.getPosition() <= state.getSessionOfKey(accountKey).getMergedPosition();
    }

    private boolean isVoided() {
        return isVoid(lastReversal) || state.getLog().hasEarlyVoid(identity) || isClosedOrder();
    }

    /** Another branch may have voided the order, so that this log has no void of it. */
    private boolean isClosedOrder() {
        return original != null
                && original.getOutcome().getRequest().getIsOrder()
                && !original.getOutcome().hasRefusal()
                && state.getOpenOrders().findOrder(identity) == null;
    }

    private boolean isOtherOperation() {
        return original == null
                ? state.getIntents().findIntent(identity) != null
                : original.getOutcome().getRequest().getType() != EncodedRequest.Type.TYPE_SALE;
    }

    private static boolean namesOtherBalance(Operation.Return saleReturn, EncodedRequest sale) {
        boolean movesPoints = saleReturn.reversePoints() > 0 || saleReturn.restorePoints() > 0;
        return (movesPoints && saleReturn.accountKey() != sale.getAccountKey())
                || GiftCardRefunds.namesOtherCard(saleReturn, sale);
    }

    private ReturnedTotals addReturn(Operation.Return saleReturn, EncodedRequest sale) {
        ReturnedTotals earlier = getEarlierTotals();
        return GiftCardRefunds.addRefunds(earlier, saleReturn, sale)
                .setItems(encodeQuantities(sumQuantities(earlier, saleReturn.lines())))
                .setPoints(Math.addExact(earlier.getPoints(), saleReturn.reversePoints()))
                .setRestoredPoints(Math.addExact(earlier.getRestoredPoints(), saleReturn.restorePoints()))
                .build();
    }

    private static Long2LongLinkedOpenHashMap sumQuantities(ReturnedTotals earlier, List<Line> lines) {
        Long2LongLinkedOpenHashMap quantities = new Long2LongLinkedOpenHashMap();
        for (int i = 0; i < earlier.getItems().getKeysCount(); i++) {
            quantities.put(earlier.getItems().getKeys(i), earlier.getItems().getQuantities(i));
        }
        for (Line line : lines) {
            quantities.addTo(line.itemKey(), line.quantity());
        }
        return quantities;
    }

    private static KeyQuantities.Builder encodeQuantities(Long2LongMap quantities) {
        return KeyQuantities.newBuilder().addAllKeys(quantities.keySet()).addAllQuantities(quantities.values());
    }

    private static boolean exceedsSale(ReturnedTotals totals, EncodedRequest sale) {
        Long2LongMap sold = Coverage.sumDebits(sale);
        KeyQuantities returned = totals.getItems();
        for (int i = 0; i < returned.getKeysCount(); i++) {
            if (returned.getQuantities(i) > sold.get(returned.getKeys(i))) {
                return true;
            }
        }
        return totals.getPoints() > sale.getEarnPoints()
                || totals.getRestoredPoints() > sale.getRedeemPoints()
                || GiftCardRefunds.exceedsPayment(totals, sale);
    }
}
