package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.Refusal;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The blocked accounts and gift cards that this store has blocked, held or tried to borrow. Any other is unspendable here without a
 * borrow, whose answer includes the block, so no store needs the whole chain's list.
 */
public final class BlockedBalances {
    private final LongOpenHashSet keys;

    BlockedBalances(List<Long> keys) {
        this.keys = new LongOpenHashSet(keys);
    }

    public boolean isBlocked(long key) {
        return keys.contains(key);
    }

    void addKey(long key) {
        keys.add(key);
    }

    void removeKey(long key) {
        keys.remove(key);
    }

    public List<Long> listKeys() {
        return keys.longStream().sorted().boxed().toList();
    }

    /** Earned points and refunds are accepted, because a transfer can still move them. */
    Refusal.@Nullable Builder checkSale(Operation.Sale sale) {
        if (sale.redeemPoints() > 0 && isBlocked(sale.accountKey())) {
            return createRefusal(sale.accountKey());
        }
        for (Operation.GiftCardAmount card : sale.giftCards()) {
            if (isBlocked(card.key())) {
                return Refusals.addGiftCardIndex(createRefusal(card.key()), sale.giftCards(), card.key());
            }
        }
        return null;
    }

    /** A blocked source may be debited, which is how a lost card is replaced. */
    Refusal.@Nullable Builder checkBalanceOperation(BalanceOperation change, Attempt attempt) {
        long key = change.getVerifiedParty().key();
        if (attempt.hasKeyStatus() && !attempt.getKeyStatus().getExists()) {
            return Refusals.of(
                    Keys.isAccount(key) ? Refusal.Code.CODE_UNKNOWN_ACCOUNT : Refusal.Code.CODE_UNKNOWN_GIFT_CARD);
        }
        boolean isTargetBlocked =
                change.target().isPresent() && (attempt.getKeyStatus().getIsBlocked() || isBlocked(key));
        return isTargetBlocked ? createRefusal(key) : null;
    }

    private static Refusal.Builder createRefusal(long key) {
        return Refusals.of(
                Keys.isAccount(key) ? Refusal.Code.CODE_ACCOUNT_BLOCKED : Refusal.Code.CODE_GIFT_CARD_BLOCKED);
    }
}
