package com.valmere.escrow.hub.ledger.accounts;

/** Observes roaming allowances. It is called from inside a command, so it must not call the ledger. */
public interface AllowanceListener {
    AllowanceListener NONE = new AllowanceListener() {
        @Override
        public void onAllowanceChanged(long ledgerIndex, long accountKey, long allowance) {}

        @Override
        public void onAllowancesReplaced() {}
    };

    /** Several commands may share a {@code ledgerIndex}. */
    void onAllowanceChanged(long ledgerIndex, long accountKey, long allowance);

    /** Any allowance may have changed: a snapshot was restored, or the cap was changed. */
    void onAllowancesReplaced();

    /** The last command was an import, whose client waits until the stores have its allowances. */
    default void onAccountsImported() {}
}
