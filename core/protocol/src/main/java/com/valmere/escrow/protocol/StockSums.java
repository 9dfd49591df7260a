package com.valmere.escrow.protocol;

/** Derives from an operation of the history the item sums that its store reports for it, without those of the slices. */
public final class StockSums {
    private StockSums() {}

    /** A count from before format version 4 has no recorded difference, and adds nothing. {@link StockReplay} derives one. */
    public static void addOperation(KeySumsBuilder sums, RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        int sign = StockChanges.getSign(recorded);
        boolean isRevision =
                operation instanceof Operation.VoidSale || recorded.stock().replaces() != null;
        boolean isUnsold = (operation instanceof Operation.WriteOff && !isRevision) || recorded.voidedSale() != null;
        boolean isDelivered = operation instanceof Operation.Delivery delivery
                && delivery.reason() != DeliveryReason.TRANSFER
                && recorded.stock().isEmpty();
        for (Line line : recorded.getLines()) {
            long key = line.itemKey();
            if (sign > 0 || isRevision) {
                sums.addCredited(key, sign * line.quantity());
            } else if (sign < 0) {
                sums.addSpent(key, line.quantity());
            }
            if (sign != 0) {
                sums.addStockChange(key, sign * line.quantity());
            }
            if (isUnsold) {
                sums.addUnsold(key, line.quantity());
            }
            if (isDelivered) {
                sums.markDelivered(key);
            }
        }
        for (Line found : recorded.foundLines()) {
            sums.addSpentStock(found.itemKey(), -found.quantity());
            sums.addFoundUnits(found.itemKey(), found.quantity());
        }
        boolean isInHand = operation instanceof Operation.Sale sale && sale.hasGoodsInHand();
        for (StockEffect effect : recorded.stock().effects()) {
            sums.addEffect(effect);
            if (effect.kind() == StockEffect.Kind.DRAWN && effect.quantity() > 0) {
                sums.addDrawnInHand(effect.itemKey(), isInHand ? effect.quantity() : 0);
                sums.addDrawTime(effect.itemKey(), recorded.recordedAtMs());
            }
        }
    }
}
