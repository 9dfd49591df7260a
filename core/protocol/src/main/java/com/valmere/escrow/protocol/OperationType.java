package com.valmere.escrow.protocol;

/** The kinds of {@link Operation}, with their names and paths in the store API. */
public enum OperationType {
    SALE("sale", "/v1/sales", 201),
    VOID("void", "/v1/voids", 201),
    RETURN("return", "/v1/returns", 201),
    DELIVERY("delivery", "/v1/deliveries", 201),
    WRITE_OFF("write_off", "/v1/write-offs", 201),
    ACCOUNT_SIGNUP("account_signup", "/v1/accounts", 201),
    GIFT_CARD_ISSUE("gift_card_issue", "/v1/gift-cards", 201),
    SUPPLIER_CHARGE("supplier_charge", "/v1/supplier-charges", 202),
    COUNT("count", "/v1/counts", 201),
    POINT_ADJUSTMENT("point_adjustment", "/v1/point-adjustments", 201),
    ACCOUNT_BLOCK("account_block", "/v1/account-blocks", 201),
    GIFT_CARD_LOAD("gift_card_load", "/v1/gift-card-loads", 201),
    GIFT_CARD_TRANSFER("gift_card_transfer", "/v1/gift-card-transfers", 201),
    GIFT_CARD_BLOCK("gift_card_block", "/v1/gift-card-blocks", 201),
    ITEM_BLOCK("item_block", "/v1/item-blocks", 201);

    private final String apiName;
    private final String path;
    private final int successStatus;

    OperationType(String apiName, String path, int successStatus) {
        this.apiName = apiName;
        this.path = path;
        this.successStatus = successStatus;
    }

    public static OperationType of(Operation operation) {
        return switch (operation) {
            case Operation.Sale _ -> SALE;
            case Operation.VoidSale _ -> VOID;
            case Operation.Return _ -> RETURN;
            case Operation.Delivery _ -> DELIVERY;
            case Operation.WriteOff _ -> WRITE_OFF;
            case Operation.Count _ -> COUNT;
            case Operation.AccountSignup _ -> ACCOUNT_SIGNUP;
            case Operation.GiftCardIssue _ -> GIFT_CARD_ISSUE;
            case Operation.SupplierCharge _ -> SUPPLIER_CHARGE;
            case Operation.ItemBlock _ -> ITEM_BLOCK;
            case BalanceOperation change -> change.kind().getType();
        };
    }

    public String getApiName() {
        return apiName;
    }

    public String getPath() {
        return path;
    }

    public int getSuccessStatus() {
        return successStatus;
    }
}
