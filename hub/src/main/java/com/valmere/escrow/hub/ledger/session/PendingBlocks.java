package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Optional;

/** The items, accounts and gift cards that a store's unacknowledged directives block. */
final class PendingBlocks {
    /** Every lease renewal carries the keys, so only the newest items, and as many other keys, are kept. */
    private static final int MAX_KEY_COUNT = 256;

    private final Long2LongLinkedOpenHashMap directiveNumberByItem = new Long2LongLinkedOpenHashMap(0);
    private final Long2LongLinkedOpenHashMap directiveNumberByBalance = new Long2LongLinkedOpenHashMap(0);

    /** Of the last directive that blocks an item. No directive since a key's own has unblocked it, so it holds for every key. */
    private long blockStamp;

    void addDirective(Directive directive) {
        List<Long> keys = DirectiveQueue.getBlockedKeys(directive);
        if (!keys.isEmpty()) {
            blockStamp = directive.getBlockStamp();
        }
        addKeys(directiveNumberByItem, keys, directive.getNumber());
        addKeys(directiveNumberByBalance, directive.getBlockBalances().getKeysList(), directive.getNumber());
        if (directive.hasUnblock()) {
            directiveNumberByItem.keySet().removeAll(directive.getUnblock().getKeysList());
        }
    }

    private static void addKeys(
            Long2LongLinkedOpenHashMap directiveNumberByKey, List<Long> keys, long directiveNumber) {
        for (int i = Math.max(0, keys.size() - MAX_KEY_COUNT); i < keys.size(); i++) {
            directiveNumberByKey.putAndMoveToLast(keys.get(i), directiveNumber);
        }
        while (directiveNumberByKey.size() > MAX_KEY_COUNT) {
            directiveNumberByKey.removeFirstLong();
        }
    }

    void removeThrough(long directiveNumber) {
        removeThrough(directiveNumberByItem, directiveNumber);
        removeThrough(directiveNumberByBalance, directiveNumber);
    }

    private static void removeThrough(Long2LongLinkedOpenHashMap directiveNumberByKey, long directiveNumber) {
        while (!directiveNumberByKey.isEmpty()
                && directiveNumberByKey.get(directiveNumberByKey.firstLongKey()) <= directiveNumber) {
            directiveNumberByKey.removeFirstLong();
        }
    }

    boolean isEmpty() {
        return directiveNumberByItem.isEmpty() && directiveNumberByBalance.isEmpty();
    }

    long[] listBalanceKeys() {
        return directiveNumberByBalance.isEmpty()
                ? LongArrays.EMPTY_ARRAY
                : directiveNumberByBalance.keySet().toLongArray();
    }

    /** Returns one directive that blocks all the items, if there are any. */
    Optional<Directive> createDirective(long number) {
        return directiveNumberByItem.isEmpty()
                ? Optional.empty()
                : Optional.of(Directive.newBuilder()
                        .setNumber(number)
                        .setBlockStamp(blockStamp)
                        .setBlock(KeyList.newBuilder().addAllKeys(directiveNumberByItem.keySet()))
                        .build());
    }
}
