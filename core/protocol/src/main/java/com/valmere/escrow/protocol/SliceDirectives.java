package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;

/** Reads the directives that change a store's slices. */
public final class SliceDirectives {
    private SliceDirectives() {}

    /** Returns the keys to which {@code Directive.unlocated_caps} is parallel, or none for another kind of directive. */
    public static KeyQuantities getSliceChanges(Directive directive) {
        return switch (directive.getKindCase()) {
            case GRANT -> directive.getGrant();
            case STANDBY_GRANT -> directive.getStandbyGrant();
            case PROMOTION -> directive.getPromotion();
            case DEMOTION -> directive.getDemotion();
            case RECALL -> directive.getRecall();
            default -> KeyQuantities.getDefaultInstance();
        };
    }
}
