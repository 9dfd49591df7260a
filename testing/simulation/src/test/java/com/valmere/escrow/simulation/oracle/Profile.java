package com.valmere.escrow.simulation.oracle;

import static com.valmere.escrow.simulation.oracle.Profile.Feature.CHAIN_WIDE_STOCK;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.FALSE_FLAGS;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.FLASH_SALE;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.NO_COUNTS;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.ORDERS;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.REBOOKINGS;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.SHELF_SALES;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.THEFTS;
import static com.valmere.escrow.simulation.oracle.Profile.Feature.TYPING_ERRORS;

import java.util.Set;

/** What a random scenario has, besides sales, voids, deliveries, write-offs, transfers, counts and cuts. */
enum Profile {
    PLAIN,
    NO_COUNT(NO_COUNTS),
    OWN_GOODS(SHELF_SALES),
    OWN_GOODS_THEFT(SHELF_SALES, THEFTS),
    OWN_GOODS_TYPO(SHELF_SALES, TYPING_ERRORS),
    ORDER(ORDERS),
    CHAIN_WIDE(CHAIN_WIDE_STOCK),
    FLASH(FLASH_SALE, NO_COUNTS, CHAIN_WIDE_STOCK, FALSE_FLAGS),
    FALSE_FLAG(FALSE_FLAGS),
    THEFT(THEFTS),
    TYPO(TYPING_ERRORS),
    TYPO_CHAIN_WIDE(TYPING_ERRORS, CHAIN_WIDE_STOCK),
    REBOOKING(TYPING_ERRORS, REBOOKINGS),
    MIXED(ORDERS, CHAIN_WIDE_STOCK, THEFTS, TYPING_ERRORS, REBOOKINGS);

    enum Feature {
        NO_COUNTS,
        /** A connected store sells only what its shelf has. */
        SHELF_SALES,
        ORDERS,
        CHAIN_WIDE_STOCK,
        /** Only adjustments stock the item. */
        FLASH_SALE,
        FALSE_FLAGS,
        /** Thefts and unbooked deliveries. */
        THEFTS,
        /** Mistyped counts, and deliveries, write-offs and adjustments that never happened. */
        TYPING_ERRORS,
        /** Real deliveries and write-offs with a wrong quantity, which are voided and booked again. */
        REBOOKINGS
    }

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<Feature> features;

    Profile(Feature... features) {
        this.features = Set.of(features);
    }

    boolean hasFeature(Feature feature) {
        return features.contains(feature);
    }
}
