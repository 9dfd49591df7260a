package com.valmere.escrow.simulation.oracle;

import java.util.Locale;

/**
 * One event of an item. Its text is {@code kind store quantity [typedQuantity]}, and store 0 is the hub and its warehouse.
 *
 * @param quantity what happens physically, as far as the shelves allow it
 * @param typedQuantity what is booked; a value other than {@code quantity} is a typing error
 */
record Step(Kind kind, int store, long quantity, long typedQuantity) {
    enum Kind {
        /** The product import puts chain-wide stock into the warehouse. It must be the first step. */
        IMPORT,
        /** A row of the stock import, with its goods. */
        ROW,
        /** A hub adjustment, whose goods enter the warehouse. */
        ADJUST,
        DELIVERY,
        /** A sale without the flag. The customer waits for the units that the store's shelf lacks. */
        SALE,
        /** A sale without the flag, of at most the units that the customer can take from the shelf. */
        SHELF_SALE,
        /** A sale with goods_in_hand, of at most the units that the customer can take from the shelf. */
        IN_HAND,
        /** A sale with goods_in_hand, whether or not the goods exist. */
        FALSE_IN_HAND,
        /** A connected sale of all that the chain has, and then of {@code quantity} more. */
        SELL_OUT,
        /** The customer of the store's newest sale or open order cancels it, and returns its goods. */
        VOID,
        ORDER,
        /** The handover of the store's oldest open order. */
        PICKUP,
        WRITE_OFF,
        /** The two halves of a transfer. */
        SEND,
        RECEIVE,
        /** A count of the shelf, which is mistyped by {@code quantity}. */
        COUNT,
        /** The undo of the store's oldest mistake, as the manual describes it. If {@code quantity} is 1, a rebooking follows a void of its own. */
        UNDO,
        /** Blocks the item if {@code quantity} is 1, so that an overrun is refunded, and unblocks it if it is 0. */
        BLOCK,
        /** The following four are physical, and send no request. */
        THEFT,
        UNBOOKED,
        /** Goods move from the warehouse to the store. */
        DISTRIBUTE,
        /** The store's goods go to waiting customers. */
        SHIP,
        CUT,
        HEAL,
        /** Shifts the store's wall clock by {@code quantity} hours. */
        CLOCK
    }

    Step(Kind kind, int store, long quantity) {
        this(kind, store, quantity, quantity);
    }

    static Step parseStep(String text) {
        String[] words = text.strip().split(" +", -1);
        long quantity = words.length > 2 ? Long.parseLong(words[2]) : 0;
        return new Step(
                Kind.valueOf(words[0].toUpperCase(Locale.ROOT)),
                Integer.parseInt(words[1]),
                quantity,
                words.length > 3 ? Long.parseLong(words[3]) : quantity);
    }

    /** Returns whether the step affects all items of the chain. */
    boolean isChainWide() {
        return kind == Kind.CUT || kind == Kind.HEAL || kind == Kind.CLOCK;
    }

    @Override
    public String toString() {
        String text = kind.name().toLowerCase(Locale.ROOT) + " " + store;
        if (typedQuantity != quantity) {
            return text + " " + quantity + " " + typedQuantity;
        }
        return quantity == 0 ? text : text + " " + quantity;
    }
}
