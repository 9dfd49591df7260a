package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.wire.LogRecord;

/** Keeps directives that the shard issued before it merged a credit from taking effect on the credited units. */
final class Credits {
    private Credits() {}

    /** The next sale of added goods must borrow, not be refused by a sold-out marker, and a recall in flight must not release them. */
    static void protectItemCredit(StoreState state, long itemKey, long quantity, long position) {
        state.getSessionOfKey(itemKey).soldOutMarkers.removeMarker(itemKey);
        state.getSessionOfKey(itemKey).addItemCredit(itemKey, quantity, position);
    }

    /** Like {@link #protectItemCredit}, for every credit of {@code record}. */
    static void protectCredits(StoreState state, LogRecord record) {
        state.getEffects().forEachSum(record, (sum, key, quantity) -> {
            if (sum == Effects.Sum.CREDITED && Keys.isItem(key)) {
                state.getSessionOfKey(key).soldOutMarkers.removeMarker(key);
            }
            if (sum == Effects.Sum.RETAINED && state.isAtLeast(FormatVersion.V3)) {
                state.getSessionOfKey(key).addItemCredit(key, quantity, record.getPosition());
            }
        });
    }
}
