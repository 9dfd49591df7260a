package com.valmere.escrow.admin.importing;

import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Limits;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Gift cards in circulation. Only their keys leave this process. Primitive columns hold a card in about 80 bytes. */
final class GiftCardTable implements ImportTable {
    private record GiftCard(String codeHash, long balance) {}

    private record ReadRow(String code, long balance) {}

    private final GiftCardHasher hasher;
    private final KeyedRows rows = new KeyedRows("code");
    private final LongArrayList balances = new LongArrayList();
    private final IntArrayList rowHashes = new IntArrayList();
    private final ByteArrayList codeBytes = new ByteArrayList();
    private final IntArrayList codeOffsets = IntArrayList.of(0);
    private final RoundedNumbers roundedCodes = new RoundedNumbers("code");
    private final IdentifierSeries series = new IdentifierSeries("code");

    GiftCardTable(GiftCardHasher hasher) {
        this.hasher = hasher;
    }

    @Override
    public List<List<String>> listHeaders() {
        return List.of(List.of("code", "balance"));
    }

    @Override
    public void addRow(CsvRow row) {
        // A code may be grouped like a barcode or a number, unlike a sku.
        String cell = row.getText("code");
        String text = GiftCardCodes.isValidCode(cell) ? cell : row.getIdentifier("code");
        if (!GiftCardCodes.isValidCode(text)) {
            throw row.createError("code", GiftCardCodes.CODE_REQUIREMENT + ".");
        }
        long balance = readBalance(row);
        String code = hasher.canonicalizeCode(text);
        roundedCodes.addIdentifier(row, code);
        long key = hasher.computeKey(text);
        // Two spellings of one code may be two cards of the earlier system.
        int rowHash = 31 * row.hashExtraFields() + text.hashCode();
        if (!rows.addKey(
                key, row, rowIndex -> balances.getLong(rowIndex) == balance && rowHashes.getInt(rowIndex) == rowHash)) {
            return;
        }
        balances.add(balance);
        rowHashes.add(rowHash);
        codeBytes.addElements(codeBytes.size(), code.getBytes(StandardCharsets.US_ASCII));
        codeOffsets.add(codeBytes.size());
        series.addRow(row, text, balance);
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        roundedCodes.finishRows(errorHandler);
        series.finishRows(errorHandler);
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

    /** 50.00 would otherwise be read as 50 minor units, a hundredth of its value. */
    private static long readBalance(CsvRow row) {
        if (row.isAmbiguousNumber("balance")
                || row.parseNumber("balance", 0, Limits.MAX_QUANTITY).scale() > 0) {
            throw row.createError(
                    "balance",
                    "has decimals or separators. Write minor units in plain digits, such as 5000 for 50.00.");
        }
        return row.getInteger("balance", 0, Limits.MAX_QUANTITY);
    }
}
