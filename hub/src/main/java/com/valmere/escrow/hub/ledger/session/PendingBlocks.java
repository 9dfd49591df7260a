package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.List;
import java.util.Optional;

/** The items that a store's unacknowledged directives block. */
final class PendingBlocks {
    /** Every lease renewal carries the keys, so only the newest are kept. */
    private static final int MAX_KEY_COUNT = 256;

    private final Long2LongLinkedOpenHashMap directiveNumberByKey = new Long2LongLinkedOpenHashMap(0);

    /** Of the last directive that blocks an item. No directive since a key's own has unblocked it, so it holds for every key. */
    private long blockStamp;

    void addDirective(Directive directive) {
        List<Long> keys = DirectiveQueue.getBlockedKeys(directive);
        if (!keys.isEmpty()) {
            blockStamp = directive.getBlockStamp();
        }
        for (int i = Math.max(0, keys.size() - MAX_KEY_COUNT); i < keys.size(); i++) {
            directiveNumberByKey.putAndMoveToLast(keys.get(i), directive.getNumber());
        }
        while (directiveNumberByKey.size() > MAX_KEY_COUNT) {
            directiveNumberByKey.removeFirstLong();
        }
        if (directive.hasUnblock()) {
            directiveNumberByKey.keySet().removeAll(directive.getUnblock().getKeysList());
        }
    }

    void removeThrough(long directiveNumber) {
        while (!directiveNumberByKey.isEmpty()
                && directiveNumberByKey.get(directiveNumberByKey.firstLongKey()) <= directiveNumber) {
            directiveNumberByKey.removeFirstLong();
        }
    }

    /** Returns one directive that blocks all the items, if there are any. */
    Optional<Directive> createDirective(long number) {
        return directiveNumberByKey.isEmpty()
                ? Optional.empty()
                : Optional.of(Directive.newBuilder()
                        .setNumber(number)
                        .setBlockStamp(blockStamp)
                        .setBlock(KeyList.newBuilder().addAllKeys(directiveNumberByKey.keySet()))
                        .build());
    }
}
