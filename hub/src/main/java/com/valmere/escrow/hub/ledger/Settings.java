package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.ReclaimPolicy;

/** The operator's settings, which are replicated state so that every replica decides alike. */
final class Settings {
    private static final long DEFAULT_ROAMING_ALLOWANCE_CAP = 500;

    private LedgerSettings values = LedgerSettings.newBuilder()
            .setRoamingAllowanceCap(DEFAULT_ROAMING_ALLOWANCE_CAP)
            .setSendsCompensationNotices(false)
            .setReclaimPolicy(ReclaimPolicy.RECLAIM_POLICY_FULL)
            .build();

    LedgerSettings getValues() {
        return values;
    }

    /** Changes the fields that are present in {@code changes}. */
    void update(LedgerSettings changes) {
        values = values.toBuilder().mergeFrom(changes).build();
    }

    long getRoamingAllowanceCap() {
        return values.getRoamingAllowanceCap();
    }

    ReclaimPolicy getReclaimPolicy() {
        return values.getReclaimPolicy();
    }
}
