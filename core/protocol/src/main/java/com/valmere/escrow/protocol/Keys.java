package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Names an item's stock, an account's points or a gift card's balance by one {@code long}.
 *
 * <p>Read as unsigned, items lie below 2^32, accounts follow, and gift cards take the top quarter. Shards are
 * numbered from 1.
 */
public final class Keys {
    public static final int MAX_ACCOUNT_LENGTH = 19;

    private static final long FIRST_ACCOUNT_KEY = 1L << 32;
    private static final long GIFT_CARD_PREFIX = 0b11L << 62;
    private static final String GIFT_CARD_TEXT_PREFIX = "gc_";
    private static final Pattern GIFT_CARD_SYNTAX = Pattern.compile(GIFT_CARD_TEXT_PREFIX + "[c-f][0-9a-f]{15}");

    private Keys() {}

    public static boolean isItem(long key) {
        return key >>> 32 == 0;
    }

    public static boolean isGiftCard(long key) {
        return (key & GIFT_CARD_PREFIX) == GIFT_CARD_PREFIX;
    }

    public static boolean isAccount(long key) {
        return !isItem(key) && !isGiftCard(key);
    }

    /** Returns the key of the item that {@code shard} created as its number {@code itemIndex}, counted from 0. */
    public static long ofItem(int itemIndex, int shard, int shardCount) {
        return (long) itemIndex * shardCount + shard - 1;
    }

    public static int getItemIndex(long itemKey, int shardCount) {
        return (int) (itemKey / shardCount);
    }

    public static boolean isValidAccount(String account) {
        return !account.isEmpty() && account.length() <= MAX_ACCOUNT_LENGTH && Skus.isAllDigits(account);
    }

    /** Reads {@code account} in bijective base 10, which keeps "7" and "007" apart and still fits 64 bits. */
    public static long ofAccount(String account) {
        if (!isValidAccount(account)) {
            throw new IllegalArgumentException("account must be 1 to 19 digits, got: " + account);
        }
        long value = 0;
        for (int i = 0; i < account.length(); i++) {
            value = value * 10 + (account.charAt(i) - '0' + 1);
        }
        return FIRST_ACCOUNT_KEY + value;
    }

    public static String formatAccount(long accountKey) {
        StringBuilder digits = new StringBuilder();
        for (long value = accountKey - FIRST_ACCOUNT_KEY; value != 0; value = Long.divideUnsigned(value - 1, 10)) {
            digits.append(Long.remainderUnsigned(value - 1, 10));
        }
        return digits.reverse().toString();
    }

    /** Returns the key with the low 62 bits of {@code codeHash}, which {@link GiftCardHasher} computes. */
    public static long ofGiftCard(long codeHash) {
        return GIFT_CARD_PREFIX | codeHash;
    }

    /** Returns the text of a public key from {@link GiftCardKeyCipher}, or of a code's hash. The prefix keeps a spreadsheet from reading it as a number. */
    public static String formatGiftCard(long giftCardKey) {
        return GIFT_CARD_TEXT_PREFIX + HexFormat.of().toHexDigits(giftCardKey);
    }

    /** Returns whether {@code text} is a result of {@link #formatGiftCard}. */
    public static boolean isValidGiftCardKey(String text) {
        return GIFT_CARD_SYNTAX.matcher(text).matches();
    }

    public static long parseGiftCard(String text) {
        if (!isValidGiftCardKey(text)) {
            throw new IllegalArgumentException("text must match " + GIFT_CARD_SYNTAX + ", got: " + text);
        }
        return HexFormat.fromHexDigitsToLong(text, GIFT_CARD_TEXT_PREFIX.length(), text.length());
    }

    public static int getShard(long key, int shardCount) {
        return 1 + (int) ((isItem(key) ? key : HashCommon.murmurHash3(key) >>> 1) % shardCount);
    }

    /** Returns the shard that runs a store's external actions. Its nodes are the store's gateways and archives. */
    public static int getHomeShard(int store, int shardCount) {
        return 1 + (store - 1) % shardCount;
    }
}
