package com.valmere.escrow.hub.http;

import com.valmere.escrow.protocol.GiftCardKeyCipher;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Translates between ledger keys and the API's {@code gift_card_key}. Thread-safe.
 *
 * @param cipher supplies null while the node lacks its secret, as after an upgrade from release 0.3.0
 */
public record PublicGiftCardKeys(Supplier<@Nullable GiftCardKeyCipher> cipher) {
    /** For simulations and tests. */
    public static PublicGiftCardKeys createInsecure() {
        GiftCardKeyCipher insecure = GiftCardKeyCipher.createInsecure();
        return new PublicGiftCardKeys(() -> insecure);
    }

    /** Returns null without the secret. */
    public @Nullable String formatKey(long ledgerKey) {
        GiftCardKeyCipher current = cipher.get();
        return current == null ? null : Keys.formatGiftCard(current.encryptKey(ledgerKey));
    }

    /** Returns a public value that differs between chains and never changes, or 0 without the secret. */
    public long computeChainFingerprint() {
        GiftCardKeyCipher current = cipher.get();
        return current == null ? 0 : current.encryptKey(0);
    }

    /** @throws UnavailableException without the secret */
    public long resolveKey(long publicKey) {
        GiftCardKeyCipher current = cipher.get();
        if (current == null) {
            throw new UnavailableException(
                    "this hub node cannot resolve a gift_card_key without its hub-secret.json, which"
                            + " 'escrow credentials renew-certificates' writes");
        }
        return current.decryptKey(publicKey);
    }
}
