package com.valmere.escrow.hub.ledger;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;

/** Accepts the names that contain every word of a text, in any order, case and Unicode normal form. */
record NameFilter(List<String> words) {
    /** Bounds the time for which one search delays the shard's other work. */
    static final int MAX_SCANNED_ITEM_COUNT = 5_000;

    static NameFilter ofText(String text) {
        return new NameFilter(List.of(foldCase(text.strip()).split("\\s+")));
    }

    boolean acceptsName(String name) {
        return words.stream().allMatch(foldCase(name)::contains);
    }

    /** Lower case alone has two forms of sigma, and keeps the sharp s apart from SS. It also gives U+0130 a combining dot. */
    private static String foldCase(String text) {
        return Normalizer.normalize(text, Normalizer.Form.NFC)
                .replace('İ', 'I')
                .toLowerCase(Locale.ROOT)
                .toUpperCase(Locale.ROOT);
    }
}
