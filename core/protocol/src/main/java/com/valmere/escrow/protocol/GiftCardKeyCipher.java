package com.valmere.escrow.protocol;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;

/**
 * Maps a gift card's ledger key to its public {@code gift_card_key} and back, with a secret that only hubs have. With a stolen
 * store's secret, a list of ledger keys would allow an offline search for codes. Thread-safe.
 *
 * <p>Both keys have 62 bits, so this is a balanced Feistel network whose round function is AES, as in NIST's FF1.
 */
public final class GiftCardKeyCipher {
    public static final int SECRET_SIZE_BYTES = 32;

    private static final int ROUND_COUNT = 10;
    private static final int HALF_SIZE_BITS = 31;
    private static final long HALF_MASK = (1L << HALF_SIZE_BITS) - 1;
    private static final int BLOCK_SIZE_BYTES = 16;

    private final Cipher aes;
    private final ByteBuffer input = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
    private final ByteBuffer output = ByteBuffer.allocate(BLOCK_SIZE_BYTES);

    @SuppressWarnings("InsecureCryptoUsage") // One block at a time is the round function, and no mode of encryption.
    public GiftCardKeyCipher(byte[] secret) {
        if (secret.length != SECRET_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "secret must have " + SECRET_SIZE_BYTES + " bytes, got " + secret.length);
        }
        try {
            aes = Cipher.getInstance("AES/ECB/NoPadding");
            aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(secret, "AES"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK provides AES", e);
        }
    }

    /** Returns a cipher with a secret of zeros, for simulations and tests. */
    public static GiftCardKeyCipher createInsecure() {
        return new GiftCardKeyCipher(new byte[SECRET_SIZE_BYTES]);
    }

    public synchronized long encryptKey(long ledgerKey) {
        long left = (ledgerKey >>> HALF_SIZE_BITS) & HALF_MASK;
        long right = ledgerKey & HALF_MASK;
        for (int round = 0; round < ROUND_COUNT; round += 2) {
            left ^= computeRoundValue(round, right);
            right ^= computeRoundValue(round + 1, left);
        }
        return Keys.ofGiftCard((left << HALF_SIZE_BITS) | right);
    }

    public synchronized long decryptKey(long publicKey) {
        long left = (publicKey >>> HALF_SIZE_BITS) & HALF_MASK;
        long right = publicKey & HALF_MASK;
        for (int round = ROUND_COUNT - 2; round >= 0; round -= 2) {
            right ^= computeRoundValue(round + 1, left);
            left ^= computeRoundValue(round, right);
        }
        return Keys.ofGiftCard((left << HALF_SIZE_BITS) | right);
    }

    private long computeRoundValue(int round, long half) {
        input.putLong(0, round).putLong(Long.BYTES, half);
        try {
            aes.doFinal(input.array(), 0, BLOCK_SIZE_BYTES, output.array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("input and output are one block each", e);
        }
        return output.getLong(0) & HALF_MASK;
    }
}
