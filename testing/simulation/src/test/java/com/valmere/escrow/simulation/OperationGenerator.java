package com.valmere.escrow.simulation;

import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.Change;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws operations of every type on a few contended keys. */
final class OperationGenerator {
    private static final int TILL_COUNT = 3;
    private static final int RECENT_SALE_COUNT = 12;
    private static final int CORRECTION_PERCENT = 3;
    private static final int ORDER_PERCENT = 30;
    private static final int MEMBER_PERCENT = 30;
    private static final int ITEM_BLOCK_INTERVAL = 23;
    private static final Set<OperationKind> CORRECTABLE_KINDS =
            Set.of(OperationKind.COUNT, OperationKind.DELIVERY, OperationKind.WRITE_OFF);

    record GiftCardPayment(String code, long amount) {}

    private final RunPlan plan;
    private final RandomGenerator random;
    private final List<OperationKind> typeMix = new ArrayList<>();
    private final int goodsInHandPercent;
    private final List<TillOperation> sales = new ArrayList<>();
    /** The accepted counts, deliveries and write-offs that a later operation may correct. */
    private final List<TillOperation> correctables = new ArrayList<>();

    private final List<TillOperation> orders = new ArrayList<>();
    private final List<String> giftCardCodes = new ArrayList<>();
    private final Deque<TillOperation> outboundTransfers = new ArrayDeque<>();
    private final MemberOperations memberOperations;
    private long nextSequence;

    OperationGenerator(RunPlan plan, RandomGenerator random) {
        this.plan = plan;
        this.random = random;
        this.memberOperations = new MemberOperations(plan, random, giftCardCodes);
        // A run omits some types, because credits in every run would hide what only lasting scarcity shows.
        for (OperationKind type : EnumSet.range(OperationKind.SALE, OperationKind.SUPPLIER_CHARGE)) {
            int weight = type == OperationKind.SALE ? 16 : random.nextInt(3);
            typeMix.addAll(Collections.nCopies(weight, type));
        }
        goodsInHandPercent = drawElement(List.of(0, 10, 50));
    }

    long getNextSequence() {
        return nextSequence;
    }

    /** No later operation names an earlier one. */
    void forgetRecentSales() {
        sales.clear();
        correctables.clear();
        orders.clear();
    }

    /** Lets later operations correct {@code operation}, spend an issued gift card, and receive the goods of a transfer. */
    void recordAccepted(TillOperation operation) {
        if (operation.type == OperationKind.GIFT_CARD_ISSUE) {
            giftCardCodes.remove(operation.getText("code"));
            giftCardCodes.add(operation.getText("code"));
        } else if (operation.type == OperationKind.WRITE_OFF && "transfer".equals(operation.body.get("reason"))) {
            outboundTransfers.add(operation);
        }
        if (operation.isOrder()) {
            orders.add(operation);
        }
        if (CORRECTABLE_KINDS.contains(operation.type) && !operation.isPendingDelivery()) {
            correctables.add(operation);
        }
    }

    /** Returns a sale that spends {@code quantity} of one key. */
    TillOperation createSale(int store, Key key, long quantity) {
        TillOperation sale = createOperation(store, OperationKind.SALE);
        sale.body.put("lines", List.of());
        switch (key.kind()) {
            case ITEM -> addLine(sale, key.name(), -quantity);
            case ACCOUNT -> addPoints(sale, key.name(), "redeem_points", -quantity);
            case GIFT_CARD -> addGiftCard(sale, key.name(), -quantity);
        }
        return sale;
    }

    /** Empty unless {@code store} may have blocked {@code key} by itself. */
    Optional<TillOperation> createBlockRemoval(int store, Key key) {
        boolean mayBeBlocked = plan.workload() == RunPlan.Workload.MEMBERS
                && key.equals(Key.ofItem(plan.skus().getFirst()));
        return mayBeBlocked ? Optional.of(createItemBlock(store, false)) : Optional.empty();
    }

    private TillOperation createItemBlock(int store, boolean isBlocked) {
        TillOperation block = createOperation(store, OperationKind.ITEM_BLOCK);
        block.body.put("skus", List.of(plan.skus().getFirst()));
        block.body.put("blocked", isBlocked);
        return block;
    }

    /** Returns an operation at {@code store}, except that one which names another may go to the store of that one. */
    TillOperation drawOperation(int store) {
        if (!correctables.isEmpty() && random.nextInt(100) < CORRECTION_PERCENT) {
            return createCorrection(drawElement(correctables));
        }
        if (plan.hasOrders() && random.nextInt(100) < ORDER_PERCENT) {
            return drawOrderOperation(store);
        }
        if (plan.workload() == RunPlan.Workload.MEMBERS && nextSequence % ITEM_BLOCK_INTERVAL == 0) {
            return createItemBlock(store, random.nextInt(3) == 0);
        }
        if (plan.workload() == RunPlan.Workload.MEMBERS && random.nextInt(100) < MEMBER_PERCENT) {
            TillOperation operation = memberOperations.drawOperation(kind -> createOperation(store, kind));
            if (operation.type == OperationKind.SALE) {
                sales.add(operation);
            }
            return operation;
        }
        OperationKind type = sales.isEmpty() ? OperationKind.SALE : drawElement(typeMix);
        TillOperation recentSale = sales.isEmpty()
                ? null
                : drawElement(sales.subList(Math.max(0, sales.size() - RECENT_SALE_COUNT), sales.size()));
        boolean isAtSaleStore = type == OperationKind.VOID || (type == OperationKind.RETURN && random.nextBoolean());
        TillOperation operation = createOperation(isAtSaleStore ? recentSale.store : store, type);
        switch (type) {
            case SALE -> fillSale(operation);
            case VOID -> {
                operation.setOriginal(recentSale);
                operation.body.put("original", recentSale.getIdentity());
            }
            case RETURN -> fillReturn(operation, recentSale);
            case DELIVERY -> fillDelivery(operation);
            case WRITE_OFF -> {
                addLine(operation, drawElement(plan.skus()), -random.nextLong(1, 4));
                if (random.nextBoolean()) {
                    operation.body.put("reason", "transfer");
                    linkTransfer(operation, "to_store", operation.store % plan.storeCount() + 1, "TR-" + nextSequence);
                } else if (nextSequence % 2 == 0) {
                    operation.body.put("reason", nextSequence % 4 == 0 ? "expired" : "stolen");
                }
            }
            case COUNT -> fillCount(operation);
            case ACCOUNT_SIGNUP -> operation.body.put("account", drawElement(plan.accounts()));
            case GIFT_CARD_ISSUE -> operation.body.put("amount", random.nextLong(1, 100));
            case SUPPLIER_CHARGE -> {
                operation.body.put("supplier", "supplier-1");
                operation.body.put("amount", random.nextLong(1, 10_000));
            }
            default -> throw new IllegalStateException("typeMix has " + type);
        }
        return operation;
    }

    /** Returns an order or a local sale, or else the edit, the pickup or the void of an order that may be closed already. */
    private TillOperation drawOrderOperation(int store) {
        if (orders.isEmpty() || random.nextBoolean()) {
            return fillLocalSale(
                    createOperation(store, OperationKind.SALE), random.nextInt(5) > 0 ? "order" : "local_only");
        }
        TillOperation order = drawElement(orders);
        if (random.nextInt(4) > 0) {
            orders.remove(order);
        }
        if (random.nextInt(3) == 0) {
            return createCorrection(order);
        }
        TillOperation sale = createOperation(order.store, OperationKind.SALE);
        sale.setReplacedOrder(order);
        order.getLines().forEach(line -> addLine(sale, line.sku(), -random.nextLong(1, line.quantity() + 2)));
        if (random.nextBoolean()) {
            sale.body.put("order", true);
            return sale;
        }
        List<TillOperation.Line> lines = sale.getLines();
        fillSale(sale);
        sale.body.put("lines", lines);
        return sale;
    }

    private TillOperation fillLocalSale(TillOperation sale, String member) {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            addLine(sale, drawElement(plan.skus()), -random.nextLong(1, 4));
        }
        sale.body.put(member, true);
        return sale;
    }

    private TillOperation createOperation(int store, OperationKind type) {
        return new TillOperation(store, type, "till-" + random.nextInt(TILL_COUNT), nextSequence++);
    }

    private TillOperation createCorrection(TillOperation original) {
        if (original.type == OperationKind.COUNT) {
            TillOperation correction = createOperation(original.store, OperationKind.COUNT);
            correction.body.put("corrects", original.getIdentity());
            correction.addLine(drawElement(original.getLines()).sku(), drawCountedQuantity());
            return correction;
        }
        TillOperation voiding = createOperation(original.store, OperationKind.VOID);
        voiding.setOriginal(original);
        voiding.body.put("original", original.getIdentity());
        return voiding;
    }

    private void fillCount(TillOperation count) {
        Stream.generate(() -> drawElement(plan.skus()))
                .limit(random.nextInt(1, 3))
                .distinct()
                .forEach(sku -> count.addLine(sku, drawCountedQuantity()));
        if (random.nextInt(4) == 0) {
            count.body.put("corrects", null);
        }
    }

    private long drawCountedQuantity() {
        return random.nextLong(drawElement(List.of(1, 6, 40)));
    }

    private void fillSale(TillOperation sale) {
        sale.body.put("lines", List.of());
        int paymentKind = random.nextInt(8);
        if (paymentKind < 2) {
            addPoints(sale, drawElement(plan.accounts()), "redeem_points", -random.nextLong(1, 40));
        } else if (paymentKind == 2 && !giftCardCodes.isEmpty()) {
            addGiftCard(sale, drawElement(giftCardCodes), -random.nextLong(1, 40));
        }
        if (plan.earnsPoints() && random.nextInt(4) == 0) {
            String account = (String) sale.body.getOrDefault("account", drawElement(plan.accounts()));
            addPoints(sale, account, "earn_points", random.nextLong(1, 30));
        }
        for (int count = random.nextInt(sale.getChanges().isEmpty() ? 1 : 0, 3); count > 0; count--) {
            addLine(sale, drawElement(plan.skus()), -random.nextLong(1, 4));
        }
        if (random.nextInt(100) < goodsInHandPercent) {
            sale.body.put("goods_in_hand", true);
        }
        sales.add(sale);
    }

    private void fillDelivery(TillOperation delivery) {
        TillOperation transfer = outboundTransfers.poll();
        if (transfer == null) {
            addLine(delivery, drawElement(plan.skus()), random.nextLong(1, 20));
            delivery.body.put("reason", random.nextInt(4) == 0 ? "found" : "delivery");
        } else {
            transfer.getChanges()
                    .forEach(change -> addLine(delivery, change.key().name(), -change.quantity()));
            delivery.body.put("reason", "transfer");
            linkTransfer(delivery, "from_store", transfer.store, String.valueOf(transfer.body.get("reference")));
        }
    }

    /** A delivery is at a random store, so some transfers match, and others are received where they were not sent. */
    private static void linkTransfer(TillOperation operation, String field, int otherStore, String reference) {
        if (otherStore != operation.store) {
            operation.body.put(field, otherStore);
            operation.body.put("reference", reference);
        }
    }

    private void fillReturn(TillOperation saleReturn, TillOperation sale) {
        List<String> soldSkus = sale.getChanges().stream()
                .map(Change::key)
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .map(Key::name)
                .toList();
        addLine(saleReturn, drawElement(soldSkus.isEmpty() ? plan.skus() : soldSkus), random.nextLong(1, 3));
        String account = (String) sale.body.get("account");
        if (sale.body.containsKey("earn_points")) {
            addPoints(saleReturn, account, "reverse_points", -random.nextLong(1, 20));
        }
        if (random.nextInt(3) == 0) {
            return;
        }
        Map<String, Object> original = sale.getIdentity();
        original.put("store", sale.store);
        saleReturn.body.put("original", original);
        saleReturn.setOriginal(sale);
        if (sale.body.containsKey("redeem_points")) {
            addPoints(saleReturn, account, "restore_points", random.nextLong(1, 25));
        }
        if (sale.body.get("gift_card") instanceof GiftCardPayment payment) {
            addGiftCard(saleReturn, payment.code(), random.nextLong(1, 25));
        }
        memberOperations.addRefunds(saleReturn, sale);
    }

    private static void addLine(TillOperation operation, String sku, long change) {
        operation.addLine(sku, Math.abs(change));
        operation.addChange(Key.ofItem(sku), change);
    }

    private static void addPoints(TillOperation operation, String account, String field, long change) {
        operation.body.put("account", account);
        operation.body.put(field, Math.abs(change));
        operation.addChange(Key.ofAccount(account), change);
    }

    private static void addGiftCard(TillOperation operation, String code, long change) {
        operation.body.put("gift_card", new GiftCardPayment(code, Math.abs(change)));
        operation.addChange(Key.ofGiftCard(code), change);
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
