package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.BalanceChanges;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/** Turns operations of a store's history into a report to one shard. Not thread-safe. */
final class HistoryReport {
    private final Report.Builder report;
    private final boolean isHomeShard;
    private final LongPredicate isOwnKey;
    private final KeySumsBuilder keySums = new KeySumsBuilder();
    private final Set<Identity> addedSales = new HashSet<>();

    /** The units of each item that the unmerged operations have sold while the store was partitioned. */
    private final Long2LongMap partitionedSales = new Long2LongOpenHashMap();

    /** The debits of each account in the unmerged operations, without reversals. */
    private final Long2LongMap redeemedPoints = new Long2LongOpenHashMap();

    HistoryReport(int store, int shard, int shardCount) {
        this.report = Report.newBuilder().setStore(store).setShard(shard);
        this.isHomeShard = Keys.getHomeShard(store, shardCount) == shard;
        this.isOwnKey = key -> Keys.getShard(key, shardCount) == shard;
    }

    /** Call it for each operation that the shard has not merged. Names the voided units of the sales that it has, and counts a cut's sales, all write-offs and all redemptions. */
    void addIfVoid(RecordedOperation recorded) {
        BalanceChanges.forEachChange(recorded, (kind, key, amount) -> {
            if (Keys.isAccount(key) && kind.getSign() < 0 && kind != BalanceChanges.Kind.POINTS_REVERSED) {
                redeemedPoints.mergeLong(key, amount, Math::addExact);
            }
        });
        // A replacement sells only its increase.
        boolean isReplaced = recorded.request().identity().till().equals(Identity.REPLACEMENT_TILL);
        if (recorded.mode() == Mode.PARTITIONED
                && (isReplaced || recorded.request().operation() instanceof Operation.Sale)) {
            int sign = isReplaced ? -1 : 1;
            recorded.getLines()
                    .forEach(line -> partitionedSales.mergeLong(line.itemKey(), sign * line.quantity(), Long::sum));
        }
        if (recorded.request().operation() instanceof Operation.WriteOff) {
            recorded.getLines().stream()
                    .filter(line -> isOwnKey.test(line.itemKey()))
                    .forEach(line -> keySums.addWrittenOff(line.itemKey(), line.quantity()));
        } else if (recorded.request().operation() instanceof Operation.Sale) {
            addedSales.add(recorded.request().identity());
        } else if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                && recorded.voidedSale() != null
                && !addedSales.remove(original)) {
            recorded.getLines().stream()
                    .filter(line -> isOwnKey.test(line.itemKey()))
                    .forEach(line -> keySums.addEarlierVoided(VoidedUnits.newBuilder()
                            .setKey(line.itemKey())
                            .setQuantity(line.quantity())
                            .setIsKept(isReplaced)
                            .build()));
        }
    }

    /** Adds {@code recorded} if it is a supplier charge for this shard, which drops those that it already has. */
    void addIfCharge(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        if (isHomeShard && request.operation() instanceof Operation.SupplierCharge charge) {
            SupplierCharge.Builder builder = report.addSupplierChargesBuilder()
                    .setPosition(recorded.position())
                    .setTill(request.identity().till())
                    .setSequence(request.identity().sequence())
                    .setSupplier(charge.supplier())
                    .setAmount(charge.amount())
                    .setHasRequestId(recorded.hasRequestId())
                    .setSalvagedRecordTimeMs(recorded.recordedAtMs());
            Optional.ofNullable(request.reference()).ifPresent(builder::setReference);
            Optional.ofNullable(request.businessDate()).ifPresent(builder::setBusinessDate);
        }
    }

    /** A credit stays in the store's slice until the rebuild drops that, because a log that is not merged yet may spend it. */
    Report buildReport(long startPosition, long endPosition, KeySums netSums) {
        keySums.addAll(netSums);
        KeySumsReader.forEach(netSums, sum -> {
            keySums.addRetained(sum.key, sum.credited);
            // After a restore, a loss may precede the connected sales that the lost ledger had covered.
            if (Keys.isItem(sum.key)) {
                keySums.addSettledSpent(sum.key, Math.max(0, sum.spent - sum.unsold - partitionedSales.get(sum.key)));
            } else if (Keys.isAccount(sum.key)) {
                separateRedemptions(sum);
            }
        });
        return report.setStartPosition(startPosition)
                .setEndPosition(endPosition)
                .setSums(keySums.build())
                .build();
    }

    /** Only a redemption ends a repaid debt, so no credit may hide it, and the rest of the net debit is reversed. */
    private void separateRedemptions(KeySum netSum) {
        long key = netSum.key;
        long coveredPoints = redeemedPoints.get(key) - netSum.spent;
        if (coveredPoints > 0) {
            keySums.addSpent(key, coveredPoints);
            keySums.addCredited(key, coveredPoints);
            keySums.addRetained(key, coveredPoints);
        } else {
            keySums.addReversed(key, -coveredPoints);
        }
    }

    /** Adds the account or the card that {@code recorded} created or blocked, if this shard owns it. */
    void addIntent(RecordedOperation recorded, boolean mayBeMerged) {
        Operation operation = recorded.request().operation();
        Intent.Builder intent;
        if (operation instanceof Operation.AccountSignup signup) {
            intent = Intent.newBuilder()
                    .setKey(signup.accountKey())
                    .setSignupHash(OperationFingerprints.computeRequestHash(recorded.request()));
        } else if (operation instanceof Operation.GiftCardIssue(Operation.GiftCardAmount card)) {
            intent = Intent.newBuilder()
                    .setKey(card.key())
                    .setAmount(card.amount())
                    .setSignupHash(OperationFingerprints.computeRequestHash(recorded.request()));
        } else if (operation instanceof BalanceOperation change && change.blocksSource()) {
            intent = Intent.newBuilder().setKey(change.source().key()).setIsBlock(true);
        } else {
            return;
        }
        if (isOwnKey.test(intent.getKey())) {
            report.addIntents(intent.setPosition(recorded.position()).setMayBeMerged(mayBeMerged));
        }
    }
}
