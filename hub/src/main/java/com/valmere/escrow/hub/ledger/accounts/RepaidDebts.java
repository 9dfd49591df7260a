package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Remembers the compensated debt that an account's credits have repaid, until the account spends again. A reversal of those credits restores that
 * debt, which must not be compensated twice.
 */
public final class RepaidDebts {
    /** The highest debt that a credit has met. */
    private final Long2LongMap debtByKey = new Long2LongOpenHashMap();

    /**
     * Call it once the balance includes {@code sum}, and before its credits repay the debt.
     *
     * @param isConnected whether the store recorded {@code sum} while connected, so that its overdraft has only reversals. A store below format version 5
     *     reports no {@link KeySum#reversed}.
     */
    public void applySum(Escrow account, KeySum sum, boolean isConnected) {
        long key = account.getKey();
        long debit = sum.spent + sum.overdraft;
        if (debit > (isConnected ? sum.overdraft : sum.reversed)) {
            debtByKey.remove(key);
        } else if (debit > 0) {
            long restoredDebt = Math.min(debtByKey.get(key), -account.getBalance());
            if (restoredDebt > account.getDebt()) {
                account.setDebt(restoredDebt);
            }
        }
        if (sum.credited > 0 && account.getDebt() > 0) {
            debtByKey.mergeLong(key, account.getDebt(), Math::max);
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        if (!debtByKey.isEmpty()) {
            KeyQuantities.Builder debts = image.getRepaidDebtsBuilder();
            debtByKey
                    .keySet()
                    .longStream()
                    .sorted()
                    .forEach(key -> debts.addKeys(key).addQuantities(debtByKey.get(key)));
        }
    }

    public void restoreFrom(LedgerImage image) {
        KeyQuantities debts = image.getRepaidDebts();
        for (int index = 0; index < debts.getKeysCount(); index++) {
            debtByKey.put(debts.getKeys(index), debts.getQuantities(index));
        }
    }
}
