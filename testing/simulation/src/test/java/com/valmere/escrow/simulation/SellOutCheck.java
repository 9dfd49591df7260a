package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.CAUSE;
import static com.valmere.escrow.simulation.model.Promise.P2;
import static com.valmere.escrow.simulation.model.Promise.S3;

import com.valmere.escrow.simulation.model.Key;
import com.valmere.escrow.simulation.model.TillOperation;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.Supplier;

/** Checks that nothing is stranded: one store can spend each key's whole balance, and then no store can spend more. */
record SellOutCheck(SimulatedChain chain, Till till) {
    interface Till {
        /** Sells or redeems {@code quantity} of {@code key}, and runs the world until {@code store} answers. */
        TillOperation awaitSale(int store, Key key, long quantity);
    }

    void checkBalances(Supplier<Map<Key, Long>> balanceSupplier) {
        // A delayed attempt to block an item could otherwise take effect after the unblocking below.
        chain.simulator.runFor(NetworkFaults.MAX_MESSAGE_DELAY_MS);
        Map<Key, Long> balances = balanceSupplier.get();
        balances.keySet().stream()
                .filter(key -> key.kind() == Key.Kind.ITEM)
                .forEach(key -> chain.operator.changeItem(key.name(), "blocked", false));
        chain.awaitAnswers();
        PrimitiveIterator.OfInt stores = chain.simulator
                .createRandom()
                .ints(chain.plan.getFirstLastingStore(), chain.plan.storeCount() + 1)
                .iterator();
        balances.forEach((key, balance) -> sellOut(key, balance, stores));
    }

    private void sellOut(Key key, long balance, PrimitiveIterator.OfInt stores) {
        if (balance > 0) {
            TillOperation sale = till.awaitSale(stores.nextInt(), key, balance);
            S3.check(sale.isAccepted() || isBlocked(sale), "the chain has %d of %s: %s", balance, key, sale);
        }
        TillOperation excess = till.awaitSale(stores.nextInt(), key, 1);
        P2.check(excess.isRefused(), "the chain has nothing left of %s: %s", key, excess);
        CAUSE.check(
                isBlocked(excess) || excess.getText("cause").equals("exhausted"),
                "the chain has nothing left of %s: %s",
                key,
                excess);
    }

    /** The models check that the key has a block. */
    private static boolean isBlocked(TillOperation refusal) {
        return refusal.getText("code").matches("(account|gift_card)_blocked");
    }
}
