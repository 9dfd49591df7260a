package com.valmere.escrow.simulation;

import com.valmere.escrow.simulation.OperationGenerator.GiftCardPayment;
import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import com.valmere.escrow.simulation.model.TillOperation.OperationKind;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Draws adjustments, loads, transfers, blocks, preprinted issues and payments with two cards. */
record MemberOperations(RunPlan plan, RandomGenerator random, List<String> giftCardCodes) {
    private static final int PREPRINTED_CODE_COUNT = 12;

    /** A block is permanent, so it is rare enough that a run keeps some keys without one. */
    TillOperation drawOperation(Function<OperationKind, TillOperation> operationFactory) {
        int percentile = random.nextInt(100);
        if (percentile < 35) {
            return fillAdjustment(operationFactory.apply(OperationKind.POINT_ADJUSTMENT), percentile);
        }
        if (percentile < 37) {
            TillOperation block = operationFactory.apply(OperationKind.ACCOUNT_BLOCK);
            block.body.put("account", drawElement(plan.accounts()));
            return block;
        }
        if (percentile < 50 || giftCardCodes.size() < 2) {
            TillOperation issue = operationFactory.apply(OperationKind.GIFT_CARD_ISSUE);
            issue.body.put("code", "PREPRINTED" + (1_000 + random.nextInt(PREPRINTED_CODE_COUNT)));
            issue.body.putAll(random.nextInt(4) == 0 ? Map.of("empty", true) : Map.of("amount", 50L));
            return issue;
        }
        String code = drawElement(giftCardCodes);
        String otherCode = drawOtherElement(giftCardCodes, code);
        long amount = random.nextLong(1, 40);
        if (percentile < 70) {
            TillOperation sale = operationFactory.apply(OperationKind.SALE);
            sale.body.put("lines", List.of());
            addGiftCards(
                    sale,
                    List.of(new GiftCardPayment(code, amount), new GiftCardPayment(otherCode, 1 + amount / 2)),
                    -1);
            return sale;
        }
        TillOperation operation = operationFactory.apply(
                percentile < 82
                        ? OperationKind.GIFT_CARD_LOAD
                        : percentile < 95 ? OperationKind.GIFT_CARD_TRANSFER : OperationKind.GIFT_CARD_BLOCK);
        operation.body.put("code", code);
        if (operation.type != OperationKind.GIFT_CARD_BLOCK) {
            operation.body.put("amount", amount);
            operation.addChange(
                    Key.ofGiftCard(code), operation.type == OperationKind.GIFT_CARD_LOAD ? amount : -amount);
        }
        if (operation.type == OperationKind.GIFT_CARD_TRANSFER) {
            operation.body.put("to_code", otherCode);
            operation.addChange(Key.ofGiftCard(otherCode), amount);
        }
        return operation;
    }

    /** Refunds some cards of a sale that has several, perhaps with more than they paid. */
    void addRefunds(TillOperation saleReturn, TillOperation sale) {
        if (sale.body.get("gift_cards") instanceof List<?> payments) {
            addGiftCards(
                    saleReturn,
                    payments.stream()
                            .skip(random.nextInt(2))
                            .map(payment ->
                                    new GiftCardPayment(((GiftCardPayment) payment).code(), random.nextLong(1, 15)))
                            .toList(),
                    1);
        }
    }

    private TillOperation fillAdjustment(TillOperation adjustment, int percentile) {
        String account = drawElement(plan.accounts());
        long points = random.nextLong(1, 40);
        String reason =
                percentile < 12 ? "goodwill" : percentile < 22 ? "expiry" : percentile < 34 ? "transfer" : "closure";
        adjustment.body.put("account", account);
        adjustment.body.put("points", points);
        adjustment.body.put("reason", reason);
        adjustment.addChange(Key.ofAccount(account), reason.equals("goodwill") ? points : -points);
        if (reason.equals("transfer")) {
            String toAccount = drawOtherElement(plan.accounts(), account);
            adjustment.body.put("to_account", toAccount);
            adjustment.addChange(Key.ofAccount(toAccount), points);
        }
        return adjustment;
    }

    private static void addGiftCards(TillOperation operation, List<GiftCardPayment> payments, int sign) {
        operation.body.put("gift_cards", payments);
        payments.forEach(payment -> operation.addChange(Key.ofGiftCard(payment.code()), sign * payment.amount()));
    }

    private String drawOtherElement(List<String> values, String excluded) {
        return drawElement(
                values.stream().filter(value -> !value.equals(excluded)).toList());
    }

    private String drawElement(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }
}
