package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import java.util.List;

/** Hashes the operations of one store. Block headers and the ledger persist the results, so a change is a change of format. */
public final class OperationFingerprints {
    private static final long QUANTITY_MULTIPLIER = 0xC2B2AE3D27D4EB4FL;
    private static final long PRICE_MULTIPLIER = 0x165667B19E3779F9L;

    private OperationFingerprints() {}

    /** Identifies an operation by its request and its effects, which are equal at every position and time. Never 0. */
    public static long computeFingerprint(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        Fingerprint hash = addLines(addOperation(new Fingerprint(), request.operation()), recorded.foundLines());
        // Which void undoes a sale depends on the order in which the logs are salvaged, so its own identity is omitted.
        Operation voided = recorded.voidedSale() == null ? recorded.stock().voidedMovement() : recorded.voidedSale();
        if (voided == null) {
            addIdentity(hash, request.identity()).addText(request.reference()).addText(request.businessDate());
        } else {
            addOperation(hash, voided);
        }
        return hash.getValue() | 1;
    }

    /**
     * Identifies a request on every branch, whatever its effects. Of a delivery's lines it covers only the quantities, because a
     * line is pending on a branch whose catalog lacked its item. Never 0.
     */
    public static long computeRequestHash(TillRequest request) {
        Fingerprint hash = addIdentity(new Fingerprint(), request.identity());
        if (request.operation() instanceof Operation.Delivery delivery) {
            PendingLines.listQuantities(delivery).forEach(hash::addLong);
            TransferLink.addLink(hash, delivery.link());
        } else {
            addOperation(hash, request.operation()).addText(request.reference()).addText(request.businessDate());
        }
        return hash.getValue() | Long.MIN_VALUE;
    }

    /** Returns the operation's term of {@code BlockHeader.digest}, which also covers its position, time and stock effects. */
    public static long computeDigestTerm(RecordedOperation recorded) {
        Fingerprint hash = new Fingerprint();
        for (StockEffect effect : recorded.stock().effects()) {
            hash.addLong(
                    effect.itemKey() + effect.quantity() * QUANTITY_MULTIPLIER + effect.stampMs() * PRICE_MULTIPLIER);
        }
        return hash.addLong(computeFingerprint(recorded))
                .addLong(recorded.request().identity().sequence())
                .addLong(recorded.position())
                .addLong(recorded.recordedAtMs())
                .getValue();
    }

    private static Fingerprint addOperation(Fingerprint hash, Operation operation) {
        return switch (operation) {
            case Operation.Sale sale ->
                addGiftCards(addLines(sale.fulfillment().addTo(hash.addText("sale")), sale.lines()), sale.giftCards())
                        .addLong(sale.accountKey())
                        .addLong(sale.earnPoints())
                        .addLong(sale.redeemPoints())
                        .addLong(sale.hasGoodsInHand() ? 1 : 0);
            case Operation.VoidSale voidSale -> addIdentity(hash.addText("void"), voidSale.original());
            case Operation.Return saleReturn -> addReturn(hash.addText("return"), saleReturn);
            case Operation.Delivery delivery -> addDelivery(hash.addText("delivery"), delivery);
            case Operation.WriteOff writeOff -> addWriteOff(hash.addText("write_off"), writeOff);
            case Operation.Count count -> addCount(hash.addText("count"), count);
            case Operation.ItemBlock block ->
                addLines(hash.addText("item_block"), block.lines()).addLong(block.isBlocked() ? 1 : 0);
            case Operation.AccountSignup signup -> hash.addText("signup").addLong(signup.accountKey());
            case Operation.GiftCardIssue issue -> addGiftCards(hash.addText("issue"), List.of(issue.giftCard()));
            case Operation.SupplierCharge charge ->
                hash.addText("charge").addText(charge.supplier()).addLong(charge.amount());
            case BalanceOperation change ->
                hash.addText("balance")
                        .addLong(change.kind().getCode())
                        .addLong(change.source().key())
                        .addLong(change.target().key())
                        .addLong(change.amount());
        };
    }

    private static Fingerprint addCount(Fingerprint hash, Operation.Count count) {
        if (count.corrects() != null) {
            addIdentity(hash, count.corrects());
        }
        return addLines(count.infersCorrection() ? hash : hash.addText("corrects"), count.lines());
    }

    private static Fingerprint addReturn(Fingerprint hash, Operation.Return saleReturn) {
        Operation.OriginalSale original = saleReturn.original();
        if (original != null) {
            addIdentity(hash.addLong(original.store()), original.identity());
        }
        return addGiftCards(addLines(hash, saleReturn.lines()), saleReturn.giftCards())
                .addLong(saleReturn.accountKey())
                .addLong(saleReturn.reversePoints())
                .addLong(saleReturn.restorePoints())
                .addLong(saleReturn.restock() ? 1 : 0);
    }

    private static Fingerprint addWriteOff(Fingerprint hash, Operation.WriteOff writeOff) {
        addLines(TransferLink.addLink(hash, writeOff.link()), writeOff.lines()).addLong(writeOff.isTransfer() ? 1 : 0);
        int wasteCode = writeOff.reason().getWasteCode();
        return wasteCode == 0 ? hash : hash.addLong(wasteCode);
    }

    private static Fingerprint addDelivery(Fingerprint hash, Operation.Delivery delivery) {
        addLines(TransferLink.addLink(hash, delivery.link()), delivery.lines())
                .addText(delivery.reason().name());
        delivery.pendingLines()
                .forEach(line ->
                        hash.addText(line.sku()).addLong(line.quantity()).addLong(line.unitPrice()));
        return delivery.original() == null ? hash : addIdentity(hash, delivery.original());
    }

    /** Mixes once a line, because every encoder of a block pays for it. */
    private static Fingerprint addLines(Fingerprint hash, List<Line> lines) {
        for (Line line : lines) {
            hash.addLong(line.itemKey() + line.quantity() * QUANTITY_MULTIPLIER + line.unitPrice() * PRICE_MULTIPLIER);
        }
        return hash.addLong(lines.size());
    }

    private static Fingerprint addGiftCards(Fingerprint hash, List<Operation.GiftCardAmount> giftCards) {
        for (Operation.GiftCardAmount giftCard : giftCards) {
            hash.addLong(giftCard.key()).addLong(giftCard.amount());
        }
        return hash;
    }

    private static Fingerprint addIdentity(Fingerprint hash, Identity identity) {
        return hash.addText(identity.till()).addLong(identity.sequence());
    }
}
