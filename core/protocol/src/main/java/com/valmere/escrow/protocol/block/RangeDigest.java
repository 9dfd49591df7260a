package com.valmere.escrow.protocol.block;

/**
 * The digest of a store's operations in {@code (afterPosition, lastPosition]}, as the API returns it. The range may be empty.
 *
 * @param digest the sum of {@link OperationFingerprints#computeDigestTerm}, in hexadecimal
 */
public record RangeDigest(long afterPosition, long lastPosition, String digest) {
    public static RangeDigest of(long afterPosition, long lastPosition, long digest) {
        return new RangeDigest(afterPosition, lastPosition, Long.toHexString(digest));
    }
}
