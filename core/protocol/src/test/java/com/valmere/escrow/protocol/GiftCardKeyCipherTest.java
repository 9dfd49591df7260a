package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GiftCardKeyCipherTest {
    private final GiftCardKeyCipher cipher = GiftCardKeyCipher.createInsecure();

    @Test
    void aPublicKeyDependsOnTheSecretAndResolvesToItsLedgerKey() {
        byte[] otherSecret = new byte[GiftCardKeyCipher.SECRET_SIZE_BYTES];
        otherSecret[0] = 1;
        GiftCardKeyCipher otherCipher = new GiftCardKeyCipher(otherSecret);

        new SplittableRandom(1).longs(1_000).map(Keys::ofGiftCard).forEach(ledgerKey -> {
            long publicKey = cipher.encryptKey(ledgerKey);

            assertThat(publicKey).isNotIn(ledgerKey, otherCipher.encryptKey(ledgerKey));
            assertThat(cipher.decryptKey(Keys.parseGiftCard(Keys.formatGiftCard(publicKey))))
                    .isEqualTo(ledgerKey);
        });
    }

    /** Other systems store these keys, so the mapping must never change. The value is from an independent implementation. */
    @Test
    void theMappingIsFixed() {
        assertThat(Keys.formatGiftCard(cipher.encryptKey(Keys.ofGiftCard(1)))).isEqualTo("gc_c0b6a67ff5f2b9b2");
    }
}
