package com.valmere.escrow.store.cache;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.FormatVersion;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the files that were computed from the events in {@code (startPosition, endPosition]}.
 *
 * @param inputHash covers the log through {@code endPosition}, the format version, and every other input of the files
 */
public record CachedRange(long startPosition, long endPosition, long inputHash) {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})-([0-9a-f]{1,16})\\..+");

    public static CachedRange of(long startPosition, long endPosition, long chainHash, List<Long> otherInputs) {
        Fingerprint hash = new Fingerprint().addLong(FormatVersion.CURRENT).addLong(chainHash);
        otherInputs.forEach(hash::addLong);
        return new CachedRange(startPosition, endPosition, hash.getValue());
    }

    /** Returns the distinct, non-empty ranges of {@code fileNames}, and ignores other names. */
    public static List<CachedRange> parseFileNames(List<String> fileNames) {
        return fileNames.stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new CachedRange(
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        Long.parseUnsignedLong(name.group(3), 16)))
                .filter(range -> range.endPosition > range.startPosition)
                .distinct()
                .toList();
    }

    /** @param chainHash the log's at {@code endPosition}, or 0 if it has none there, which validates nothing */
    public boolean hasInputs(long chainHash, List<Long> otherInputs) {
        return chainHash != 0 && equals(of(startPosition, endPosition, chainHash, otherInputs));
    }

    public String getFileName(String extension) {
        return startPosition + "-" + endPosition + "-" + Long.toHexString(inputHash) + "." + extension;
    }
}
