package com.valmere.escrow.simulation.model;

/** An item's stock, an account's points or a gift card's balance, by the name that clients use. */
public record Key(Kind kind, String name) {
    public enum Kind {
        ITEM,
        ACCOUNT,
        GIFT_CARD
    }

    public static Key ofItem(String sku) {
        return new Key(Kind.ITEM, sku);
    }

    public static Key ofAccount(String account) {
        return new Key(Kind.ACCOUNT, account);
    }

    public static Key ofGiftCard(String code) {
        return new Key(Kind.GIFT_CARD, code);
    }

    @Override
    public String toString() {
        return kind + " " + name;
    }
}
