package com.valmere.escrow.traffic;

/** Which operations traffic has besides sales. */
public enum OperationMix {
    SALES_ONLY(0),
    /** Returns. */
    CHECKOUT(50),
    /** Returns, and every other operation of the store API. */
    ALL(100);

    final int otherOperationsPer10000;

    OperationMix(int otherOperationsPer10000) {
        this.otherOperationsPer10000 = otherOperationsPer10000;
    }

    public double getSaleShare() {
        return 1 - otherOperationsPer10000 / 10_000.0;
    }
}
