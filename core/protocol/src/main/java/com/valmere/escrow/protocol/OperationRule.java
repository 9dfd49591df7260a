package com.valmere.escrow.protocol;

import static com.valmere.escrow.protocol.PartitionRule.ALLOW;
import static com.valmere.escrow.protocol.PartitionRule.BLOCK;
import static com.valmere.escrow.protocol.PartitionRule.BOUNDED;
import static com.valmere.escrow.protocol.PartitionRule.QUEUE;

/** The rule table. Stores enforce it, and {@code GET /v1/rules} and docs/rules.md are generated from it. */
public enum OperationRule {
    SALE(
            OperationType.SALE,
            "lines, redemption, gift card",
            BOUNDED,
            "Other stores spend the same stock, points and balances."),
    LOCAL_SALE(
            OperationType.SALE,
            "local_only, order",
            BOUNDED,
            "Each line must fit both the slice and the stock record."),
    REPLACEMENT(
            OperationType.SALE, "replaces", BOUNDED, "Only the net increase over the replaced order needs a slice."),
    EARNING(OperationType.SALE, "earning", ALLOW, "Earned points only raise a balance."),
    VOID(OperationType.VOID, "all", ALLOW, "The store holds the operation that it undoes."),
    RETURN(
            OperationType.RETURN,
            "all",
            ALLOW,
            "The goods are back. Reversed points that were already spent become a debt."),
    DELIVERY(
            OperationType.DELIVERY,
            "reason delivery or transfer",
            ALLOW,
            "The goods have arrived, and can be sold at once."),
    FOUND_STOCK(
            OperationType.DELIVERY,
            "reason found",
            BLOCK,
            "Only the ledger can tell that goods are missing from it, and not just from the slice."),
    WRITE_OFF(OperationType.WRITE_OFF, "all", BOUNDED, "It removes stock, as a sale does."),
    COUNT(OperationType.COUNT, "all", ALLOW, "It states a fact. An increase reaches the slice after the heal."),
    ITEM_BLOCK(OperationType.ITEM_BLOCK, "all", ALLOW, "It concerns only this store."),
    ACCOUNT_SIGNUP(OperationType.ACCOUNT_SIGNUP, "all", BLOCK, "An account number must be unique in the chain."),
    GIFT_CARD_ISSUE(OperationType.GIFT_CARD_ISSUE, "all", BLOCK, "A code must be unique in the chain."),
    SUPPLIER_CHARGE(OperationType.SUPPLIER_CHARGE, "all", QUEUE, "A charge cannot be undone."),
    GOODWILL(OperationType.POINT_ADJUSTMENT, "reason goodwill", ALLOW, "It only raises a balance."),
    POINT_DEBIT(
            OperationType.POINT_ADJUSTMENT,
            "reason expiry, transfer or closure",
            BLOCK,
            "No customer waits for it, so it must not risk an overdraft."),
    ACCOUNT_BLOCK(
            OperationType.ACCOUNT_BLOCK,
            "all",
            ALLOW,
            "It only prevents spending. Other stores follow after the heal."),
    GIFT_CARD_LOAD(
            OperationType.GIFT_CARD_LOAD,
            "all",
            BLOCK,
            "Only the ledger can tell that the card exists and is not blocked."),
    GIFT_CARD_TRANSFER(
            OperationType.GIFT_CARD_TRANSFER,
            "all",
            BLOCK,
            "Only the ledger can tell that the receiving card exists and is not blocked."),
    GIFT_CARD_BLOCK(
            OperationType.GIFT_CARD_BLOCK,
            "with code",
            ALLOW,
            "It only prevents spending. Other stores follow after the heal."),
    GIFT_CARD_BLOCK_BY_KEY(
            OperationType.GIFT_CARD_BLOCK, "with gift_card_key", BLOCK, "Only a hub can tell which card has that key.");

    private final OperationType type;
    private final String scope;
    private final PartitionRule rule;
    private final String reason;

    OperationRule(OperationType type, String scope, PartitionRule rule, String reason) {
        this.type = type;
        this.scope = scope;
        this.rule = rule;
        this.reason = reason;
    }

    /** Returns the strictest row that applies. The switch is exhaustive, so every operation has a rule. */
    public static OperationRule of(Operation operation) {
        return switch (operation) {
            case Operation.Sale sale when sale.fulfillment().replaces() != null -> REPLACEMENT;
            case Operation.Sale sale when sale.fulfillment().isLocalOnly() -> LOCAL_SALE;
            case Operation.Sale sale ->
                sale.lines().isEmpty()
                                && sale.redeemPoints() == 0
                                && sale.giftCards().isEmpty()
                        ? EARNING
                        : SALE;
            case Operation.VoidSale _ -> VOID;
            case Operation.Return _ -> RETURN;
            case Operation.Delivery delivery -> delivery.reason() == DeliveryReason.FOUND ? FOUND_STOCK : DELIVERY;
            case Operation.WriteOff _ -> WRITE_OFF;
            case Operation.Count _ -> COUNT;
            case Operation.ItemBlock _ -> ITEM_BLOCK;
            case Operation.AccountSignup _ -> ACCOUNT_SIGNUP;
            case Operation.GiftCardIssue _ -> GIFT_CARD_ISSUE;
            case Operation.SupplierCharge _ -> SUPPLIER_CHARGE;
            case BalanceOperation change ->
                switch (change.kind()) {
                    case GOODWILL -> GOODWILL;
                    case EXPIRY, TRANSFER, CLOSURE -> POINT_DEBIT;
                    case ACCOUNT_BLOCK -> ACCOUNT_BLOCK;
                    case GIFT_CARD_LOAD -> GIFT_CARD_LOAD;
                    case GIFT_CARD_TRANSFER -> GIFT_CARD_TRANSFER;
                    case GIFT_CARD_BLOCK ->
                        change.source().isNamedByPublicKey() ? GIFT_CARD_BLOCK_BY_KEY : GIFT_CARD_BLOCK;
                };
        };
    }

    public OperationType getType() {
        return type;
    }

    /** Returns the parts or variants of the operation to which this row applies. */
    public String getScope() {
        return scope;
    }

    public PartitionRule getRule() {
        return rule;
    }

    public String getReason() {
        return reason;
    }
}
