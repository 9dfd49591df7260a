package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Operation.GiftCardAmount;
import com.valmere.escrow.protocol.TillRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Generates one store's operations. A return, void or gift-card spend refers to an accepted operation, and to each at
 * most once, so a correct store that has the stock and is connected refuses nothing.
 */
final class StoreTraffic implements OperationSource {
    private static final double ACCOUNT_SHARE = 0.85;
    private static final double REDEMPTION_SHARE = 0.03;
    private static final int POINTS_PER_LINE = 3;
    private static final double MIN_REDEEMED_SHARE = 0.1;
    private static final int MAX_EMPTY_BASKET_COUNT = 100;

    /** Cumulative thresholds, in operations per 10,000. Supplier charges take the rest of the mix. */
    private static final int RETURNS = 50;

    private static final int VOIDS = RETURNS + 20;
    private static final int DELIVERIES = VOIDS + 10;
    private static final int WRITE_OFFS = DELIVERIES + 10;
    private static final int SIGNUPS = WRITE_OFFS + 4;
    private static final int GIFT_CARD_ISSUES = SIGNUPS + 4;

    private final Traffic traffic;
    private final int store;
    private final SplittableRandom random;
    private final BasketModel.Source baskets;
    private final Shelf shelf;
    private final Map<Identity, Operation.Sale> voidedSales = new HashMap<>();
    private @Nullable TillRequest lastAcceptedSale;
    private @Nullable GiftCardAmount unspentGiftCard;

    StoreTraffic(Traffic traffic, int store, SplittableRandom random) {
        this.traffic = traffic;
        this.store = store;
        this.baskets = traffic.baskets().createSource(store, random.split());
        this.shelf = traffic.getShelf(store);
        this.random = random;
    }

    @Override
    public Operation createOperation(long elapsedMs) {
        int draw = random.nextInt(10_000);
        if (draw >= traffic.mix().otherOperationsPer10000) {
            return createSale(takeBasket(elapsedMs));
        } else if (draw < VOIDS) {
            TillRequest original = lastAcceptedSale;
            lastAcceptedSale = null;
            if (original == null) {
                return createSale(takeBasket(elapsedMs));
            }
            return draw < RETURNS ? createReturn(original) : createVoid(original);
        } else if (draw < DELIVERIES) {
            return new Operation.Delivery(baskets.createBasket(elapsedMs));
        } else if (draw < WRITE_OFFS) {
            List<Line> lines = takeBasket(elapsedMs);
            shelf.addLines(lines.subList(0, lines.size() - 1));
            return new Operation.WriteOff(List.of(lines.getLast()));
        } else if (draw < SIGNUPS) {
            return new Operation.AccountSignup(Keys.ofAccount(Long.toString(random.nextLong(1L << 60, 1L << 62))));
        } else if (draw < GIFT_CARD_ISSUES) {
            return new Operation.GiftCardIssue(new GiftCardAmount(0, "", 500L * random.nextInt(1, 21)));
        }
        return new Operation.SupplierCharge("supplier-" + random.nextInt(100), random.nextInt(1_000, 500_000));
    }

    @Override
    public void recordSuccess(TillRequest request, @Nullable String giftCardCode) {
        switch (request.operation()) {
            case Operation.Sale sale -> {
                lastAcceptedSale = request;
                addPoints(sale.accountKey(), sale.earnPoints());
            }
            case Operation.VoidSale voidSale -> {
                Operation.Sale sale = Objects.requireNonNull(voidedSales.get(voidSale.original()));
                shelf.addLines(sale.lines());
                addPoints(sale.accountKey(), sale.redeemPoints() - sale.earnPoints());
            }
            case Operation.Return goods -> {
                shelf.addLines(goods.lines());
                addPoints(goods.accountKey(), -goods.reversePoints());
            }
            case Operation.Delivery delivery -> shelf.addLines(delivery.lines());
            // A till sends the code, and only the store derives the key.
            case Operation.GiftCardIssue issue
            when giftCardCode != null ->
                unspentGiftCard =
                        new GiftCardAmount(0, giftCardCode, issue.giftCard().amount());
            default -> {}
        }
    }

    @Override
    public void recordRefusal(Operation operation) {
        if (operation instanceof Operation.Sale sale) {
            shelf.addLines(sale.lines());
            addPoints(sale.accountKey(), sale.redeemPoints());
        } else if (operation instanceof Operation.WriteOff writeOff) {
            shelf.addLines(writeOff.lines());
        }
    }

    @Override
    public Operation.Sale takeVoidedSale(Operation.VoidSale voidSale) {
        return Objects.requireNonNull(voidedSales.remove(voidSale.original()));
    }

    /** Takes the next basket of which the shelf has at least one unit. */
    private List<Line> takeBasket(long elapsedMs) {
        for (int attempt = 0; attempt < MAX_EMPTY_BASKET_COUNT; attempt++) {
            List<Line> lines = shelf.takeLines(baskets.createBasket(elapsedMs));
            if (!lines.isEmpty()) {
                return lines;
            }
        }
        throw new IllegalStateException(
                "the shelves of store " + store + " are empty: it sold more than it was stocked for");
    }

    private long takePoints(long accountKey) {
        Inventory inventory = traffic.inventory();
        return inventory == null
                ? 100L * random.nextInt(1, 6)
                : inventory.takePoints(store, Members.getIndex(accountKey), random.nextDouble(MIN_REDEEMED_SHARE, 1));
    }

    private void addPoints(long accountKey, long points) {
        Inventory inventory = traffic.inventory();
        if (inventory != null && accountKey != Operation.NO_ACCOUNT) {
            inventory.addPoints(Members.getIndex(accountKey), points);
        }
    }

    private Operation createVoid(TillRequest original) {
        voidedSales.put(original.identity(), (Operation.Sale) original.operation());
        return new Operation.VoidSale(original.identity());
    }

    private Operation createSale(List<Line> lines) {
        GiftCardAmount giftCard = unspentGiftCard;
        unspentGiftCard = null;
        double draw = random.nextDouble();
        if (draw >= ACCOUNT_SHARE || traffic.members().accountCount() == 0) {
            return new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, giftCard);
        }
        long accountKey = traffic.members().drawAccountKey(store, random);
        long redeemPoints = draw < REDEMPTION_SHARE ? takePoints(accountKey) : 0;
        return new Operation.Sale(lines, accountKey, (long) POINTS_PER_LINE * lines.size(), redeemPoints, giftCard);
    }

    private Operation createReturn(TillRequest original) {
        Operation.Sale sale = (Operation.Sale) original.operation();
        return new Operation.Return(
                List.of(sale.lines().getLast()),
                sale.accountKey(),
                Math.min(POINTS_PER_LINE, sale.earnPoints()),
                true,
                new Operation.OriginalSale(store, original.identity()));
    }
}
