package com.valmere.escrow.protocol;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.stream.Stream;

/** The identity of a stock-keeping unit: its text, except that all spellings of one GTIN are equal. */
public final class Skus {
    public static final int MAX_LENGTH = 64;

    public static final int GTIN_LENGTH = 14;

    private Skus() {}

    /** Pads an 8, 12 or 13 digit GTIN to 14 digits, and returns any other text unchanged. */
    public static String canonicalize(String sku) {
        int length = sku.length();
        boolean isShortGtin = isShortGtinLength(length) && isAllDigits(sku);
        return isShortGtin ? "0".repeat(GTIN_LENGTH - length) + sku : sku;
    }

    /**
     * Returns the canonical skus under which to look {@code sku} up, in order: its own, and then those of the other
     * forms of its UPC. They cannot share one canonical sku, which fixes the shard of an existing item, and because an
     * 8 digit sku may be an item of its own.
     */
    public static List<String> listLookupSkus(String sku) {
        return Stream.concat(Stream.of(sku), Barcodes.listUpcForms(sku).stream())
                .map(Skus::canonicalize)
                .distinct()
                .toList();
    }

    /** Returns the canonical UPC-A that all forms of {@code sku} share, or its own canonical sku if it is not a UPC. */
    public static String getPrimarySku(String sku) {
        return canonicalize(Barcodes.listUpcForms(sku).stream().findFirst().orElse(sku));
    }

    public static boolean isShortGtinLength(int length) {
        return length == 8 || length == 12 || length == 13;
    }

    /** Returns the shard that owns {@code sku}, from 1. The Java specification fixes {@link String#hashCode}. */
    public static int getShard(String sku, int shardCount) {
        return 1 + Math.floorMod(HashCommon.murmurHash3(canonicalize(sku).hashCode()), shardCount);
    }

    public static boolean isAllDigits(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) < '0' || text.charAt(i) > '9') {
                return false;
            }
        }
        return true;
    }
}
