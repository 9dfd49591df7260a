package com.valmere.escrow.simulation.oracle;

import java.util.List;

/** The results that the stock rules must give. docs/simulation.md states each in full. */
enum Outcome {
    NO_CONNECTED_OVERSELL,
    OVERRUN_IS_COMPENSATED,
    COMPENSATION_HAS_OVERRUN,
    GOODS_ARE_BOOKED_ONCE,
    RESERVE_IS_EXACT,
    UNDO_RESTORES_STATE,
    ENVIRONMENT_IS_IRRELEVANT;

    int getNumber() {
        return List.of(values()).indexOf(this) + 1;
    }
}
