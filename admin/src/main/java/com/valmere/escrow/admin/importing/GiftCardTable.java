package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gift cards in circulation. Only their keys leave this process. Primitive columns hold a card in about 80 bytes. */
final class GiftCardTable implements ImportTable {
    /** 50.00 would otherwise be read as 50 minor units, a hundredth of its value. */
    private static final Pattern MAJOR_UNITS = Pattern.compile(".*[.,]\\d{1,2}");

    /** A spreadsheet keeps 15 digits of a number, and replaces the rest by zeros. */
    private static final Pattern ROUNDED_NUMBER = Pattern.compile("[1-9]\\d{14}0+");

    /** One in ten codes of 16 digits ends in 0, so this many in a row have a chance of one in a million. */
    private static final int MIN_ROUNDED_ROW_COUNT = 6;

    private record GiftCard(String codeHash, long balance) {}

    private record ReadRow(String code, long balance) {}

    private final GiftCardHasher hasher;
    private final KeyedRows rows = new KeyedRows("code");
    private final LongArrayList balances = new LongArrayList();
    private final IntArrayList rowHashes = new IntArrayList();
    private final ByteArrayList codeBytes = new ByteArrayList();
    private final IntArrayList codeOffsets = IntArrayList.of(0);
    private @Nullable InvalidRowException roundingError;
    private int roundedRowCount;
    private boolean hasExactLongNumber;

    GiftCardTable(GiftCardHasher hasher) {
        this.hasher = hasher;
    }

    @Override
    public List<List<String>> listHeaders() {
        return List.of(List.of("code", "balance"));
    }

    @Override
    public void addRow(CsvRow row) {
        String text = row.getIdentifier("code");
        if (!GiftCardCodes.isValidCode(text)) {
            throw row.createError("code", GiftCardCodes.CODE_REQUIREMENT + ".");
        }
        if (MAJOR_UNITS.matcher(row.getText("balance")).matches()) {
            throw row.createError("balance", "has decimals. Write minor units, such as 5000 for 50.00.");
        }
        long balance = row.getInteger("balance", 0, Limits.MAX_QUANTITY);
        checkRounding(row);
        long key = hasher.computeKey(text);
        // Two spellings of one code may be two cards of the earlier system.
        int rowHash = 31 * row.hashExtraFields() + text.hashCode();
        if (!rows.addKey(
                key, row, rowIndex -> balances.getLong(rowIndex) == balance && rowHashes.getInt(rowIndex) == rowHash)) {
            return;
        }
        balances.add(balance);
        rowHashes.add(rowHash);
        codeBytes.addElements(
                codeBytes.size(), GiftCardCodes.canonicalizeCode(text).getBytes(StandardCharsets.US_ASCII));
        codeOffsets.add(codeBytes.size());
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        if (roundingError != null && !hasExactLongNumber && roundedRowCount >= MIN_ROUNDED_ROW_COUNT) {
            errorHandler.accept(roundingError);
        }
    }

    @Override
    public int getRowCount() {
        return rows.getRowCount();
    }

    /** Shows the codes, because a key would not tell whether a row was read correctly. */
    @Override
    public List<Record> listFirstRows(int limit) {
        return rows.streamIndexes()
                .limit(limit)
                .<Record>mapToObj(rowIndex -> new ReadRow(getCode(rowIndex), balances.getLong(rowIndex)))
                .toList();
    }

    @Override
    public Stream<Record> streamPartition(int partition, int partitionCount) {
        return rows.streamPartitionIndexes(partition, partitionCount)
                .mapToObj(rowIndex ->
                        new GiftCard(HexFormat.of().toHexDigits(rows.getKey(rowIndex)), balances.getLong(rowIndex)));
    }

    private String getCode(int rowIndex) {
        int offset = codeOffsets.getInt(rowIndex);
        return new String(
                codeBytes.elements(), offset, codeOffsets.getInt(rowIndex + 1) - offset, StandardCharsets.US_ASCII);
    }

    private void checkRounding(CsvRow row) {
        String cell = row.getText("code");
        if (!ROUNDED_NUMBER.matcher(cell).matches()) {
            hasExactLongNumber |= cell.length() > 15 && Skus.isAllDigits(cell);
        } else if (roundedRowCount++ == 0) {
            roundingError = row.createError(
                    "code",
                    "ends in zeros after 15 digits, as every long code of this file does, so a spreadsheet has lost digits."
                            + " Format the column as text and restore its values, or put an apostrophe before each.");
        }
    }
}
