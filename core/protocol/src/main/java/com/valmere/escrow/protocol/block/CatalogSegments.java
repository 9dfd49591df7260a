package com.valmere.escrow.protocol.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.wire.CatalogColumns;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.protocol.wire.Directive;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Compresses the directives that are the same for every store, and expands them at a store. Thread-safe. */
public final class CatalogSegments {
    private static final int MAX_COLUMN_LENGTH = 1 << 20;
    private static final int MAX_DIGIT_COUNT = 18;

    /**
     * A new item. Every store's initial slice is {@code share}, plus one unit for the stores from {@code firstExtraStore} to
     * {@code lastExtraStore}. That range may wrap around, and is 0 to 0 for none.
     */
    public record Entry(String sku, long share, int firstExtraStore, int lastExtraStore) {}

    private CatalogSegments() {}

    /** Unsigned differences make a range that wraps around the last store contiguous. */
    public static long getInitialSlice(long share, int firstExtraStore, int lastExtraStore, int store) {
        return share
                + (Integer.compareUnsigned(store - firstExtraStore, lastExtraStore - firstExtraStore) <= 0 ? 1 : 0);
    }

    public static CatalogSegment encodeItems(List<Entry> entries) {
        LongArrayList signedLengths = new LongArrayList();
        LongArrayList numberGaps = new LongArrayList();
        LongArrayList characters = new LongArrayList();
        long previousNumber = 0;
        for (Entry entry : entries) {
            String sku = entry.sku();
            boolean isNumber = !sku.isEmpty() && sku.length() <= MAX_DIGIT_COUNT && Skus.isAllDigits(sku);
            signedLengths.add(CodedOutputStream.encodeZigZag64(isNumber ? -sku.length() : sku.length()));
            if (isNumber) {
                long number = Long.parseLong(sku);
                numberGaps.add(CodedOutputStream.encodeZigZag64(number - previousNumber));
                previousNumber = number;
            } else {
                sku.chars().forEach(characters::add);
            }
        }
        return encodeColumns(
                signedLengths.toLongArray(),
                numberGaps.toLongArray(),
                characters.toLongArray(),
                entries.stream().mapToLong(Entry::share).toArray(),
                entries.stream().mapToLong(Entry::firstExtraStore).toArray(),
                entries.stream().mapToLong(Entry::lastExtraStore).toArray());
    }

    public static CatalogSegment encodeFoundLimits(long[] limits) {
        return encodeColumns(limits);
    }

    /** Returns {@code directive} as {@code store} applies it: without a segment. Throws {@link UncheckedIOException} for a malformed one. */
    public static Directive expandDirective(Directive directive, int store) {
        if (!directive.hasSegment()) {
            return directive;
        }
        Directive.Builder expanded = directive.toBuilder().clearSegment();
        try {
            List<long[]> columns = decodeColumns(directive.getSegment());
            if (directive.hasFoundLimits()) {
                Arrays.stream(columns.get(0)).forEach(expanded.getFoundLimitsBuilder()::addLimits);
            } else {
                addSkus(expanded.getCatalogPageBuilder(), columns.get(0), columns.get(1), columns.get(2));
                BitSet withheld = BitSet.valueOf(
                        directive.getSegment().getWithheldSlices().toByteArray());
                addSlices(
                        expanded.getCatalogPageBuilder(),
                        store,
                        withheld,
                        columns.get(3),
                        columns.get(4),
                        columns.get(5));
            }
        } catch (IOException | IndexOutOfBoundsException | IllegalArgumentException e) {
            throw new UncheckedIOException(new MalformedBlockException(
                    "the segment of directive " + directive.getNumber() + " is malformed", e));
        }
        return expanded.build();
    }

    /** The inverse of {@link #encodeItems}. */
    public static List<Entry> decodeItems(CatalogSegment segment) throws IOException {
        List<long[]> columns = decodeColumns(segment);
        CatalogPage.Builder page = CatalogPage.newBuilder();
        addSkus(page, columns.get(0), columns.get(1), columns.get(2));
        return IntStream.range(0, page.getSkusCount())
                .mapToObj(i ->
                        new Entry(page.getSkus(i), columns.get(3)[i], (int) columns.get(4)[i], (int) columns.get(5)[i]))
                .toList();
    }

    private static void addSkus(CatalogPage.Builder page, long[] signedLengths, long[] numberGaps, long[] characters) {
        StringBuilder text = new StringBuilder(characters.length);
        Arrays.stream(characters).forEach(character -> text.append((char) character));
        long number = 0;
        int numberIndex = 0;
        int textOffset = 0;
        for (long signedLength : signedLengths) {
            int length = (int) CodedInputStream.decodeZigZag64(signedLength);
            if (length < 0) {
                number += CodedInputStream.decodeZigZag64(numberGaps[numberIndex++]);
                String digits = Long.toString(number);
                page.addSkus(digits.length() == -length ? digits : "0".repeat(-length - digits.length()) + digits);
            } else {
                page.addSkus(text.substring(textOffset, textOffset + length));
                textOffset += length;
            }
        }
    }

    private static void addSlices(
            CatalogPage.Builder page,
            int store,
            BitSet withheld,
            long[] shares,
            long[] firstExtraStores,
            long[] lastExtraStores) {
        for (int i = 0; i < page.getSkusCount(); i++) {
            page.addSlices(
                    withheld.get(i)
                            ? 0
                            : getInitialSlice(shares[i], (int) firstExtraStores[i], (int) lastExtraStores[i], store));
        }
    }

    private static CatalogSegment encodeColumns(long[]... columns) {
        ByteString content = CatalogColumns.newBuilder()
                .addAllColumns(
                        Arrays.stream(columns).map(ColumnCodec::encodeColumn).toList())
                .build()
                .toByteString();
        UUID hash = UUID.nameUUIDFromBytes(content.toByteArray());
        return CatalogSegment.newBuilder()
                .setId(hash.getMostSignificantBits() ^ hash.getLeastSignificantBits())
                .setContent(content)
                .build();
    }

    private static List<long[]> decodeColumns(CatalogSegment segment) throws IOException {
        List<long[]> columns = new ArrayList<>();
        for (ByteString column : CatalogColumns.parseFrom(segment.getContent()).getColumnsList()) {
            columns.add(ColumnCodec.decodeColumn(column, MAX_COLUMN_LENGTH));
        }
        return columns;
    }
}
