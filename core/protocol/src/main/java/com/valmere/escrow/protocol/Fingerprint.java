package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * An order-sensitive 64-bit hash that detects the accidental reuse of an identity. Outcomes store it for a week, so a
 * change to the function is a change of format.
 */
public final class Fingerprint {
    private static final long INCREMENT = 0x9E3779B97F4A7C15L;

    private long state;

    public Fingerprint addLong(long value) {
        state = HashCommon.murmurHash3((state + INCREMENT) ^ value);
        return this;
    }

    public Fingerprint addText(@Nullable String text) {
        if (text == null) {
            return addLong(-1);
        }
        addLong(text.length());
        long word = 0;
        for (int i = 0; i < text.length(); i++) {
            word = word << Character.SIZE | text.charAt(i);
            if (i % 4 == 3) {
                addLong(word);
                word = 0;
            }
        }
        return addLong(word);
    }

    public long getValue() {
        return state;
    }
}
