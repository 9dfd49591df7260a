package com.valmere.escrow.protocol.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockEffectCodec;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.WriteOffReason;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link BlockEncoder} wrote. Time and memory are bounded for any input. */
public final class BlockDecoder {
    /** Above the size of the planes of any block that the encoder accepts. */
    private static final long MAX_PLANES_SIZE_BYTES = 32 << 20;

    private static final int MAX_TEXT_SIZE_BYTES = 4 * Limits.MAX_TEXT_LENGTH;

    /** The found lines of a block's last sale may exceed the encoder's limit. */
    private static final int MAX_LINE_COUNT = Limits.MAX_LINE_COUNT + BlockEncoder.MAX_LINE_COUNT;

    private static final int VOIDED_MOVEMENT_MASK = Flags.HAS_VOIDED_DELIVERY | Flags.HAS_VOIDED_WRITE_OFF;

    private final BlockHeader header;
    private final long afterPosition;
    private final long lastPosition;
    private final Map<Column, ColumnReader> columns;
    private final long[] itemKeys;
    private final long[] accountKeys;
    private final long[] lastPriceByItem;
    /** Unlike in the encoder, this also tells whether an item has been seen: it is null until then. */
    private final @Nullable ColumnReader[] quantityColumnByItem;

    private final long[] lastSequenceByTill;
    private int seenTillCount;
    private int readCount;
    private long position;
    private long timeMs;

    public BlockDecoder(Block block) throws MalformedBlockException {
        this(block, block.getAfterPosition(), block.getLastPosition());
    }

    /** Decodes the operations with positions in {@code (afterPosition, lastPosition]}. */
    public BlockDecoder(Block block, long afterPosition, long lastPosition) throws MalformedBlockException {
        this.afterPosition = afterPosition;
        this.lastPosition = lastPosition;
        header = block.getHeader();
        columns = readColumns(block, EnumSet.allOf(Column.class));
        if (Integer.toUnsignedLong(header.getOperationCount()) > BlockEncoder.MAX_OPERATION_COUNT
                || getReader(Column.ITEM).getLength() > MAX_LINE_COUNT) {
            throw new MalformedBlockException(block + " has too many operations or lines");
        }
        itemKeys = KeyDictionary.readKeys(getReader(Column.ITEM_DICTIONARY), MAX_LINE_COUNT);
        accountKeys = KeyDictionary.readKeys(getReader(Column.ACCOUNT_DICTIONARY), header.getOperationCount());
        lastPriceByItem = new long[itemKeys.length];
        quantityColumnByItem = new ColumnReader[itemKeys.length];
        lastSequenceByTill = new long[header.getTillsCount()];
        position = header.getAfterPosition();
        timeMs = header.getFirstTimeMs();
    }

    /** Returns whether {@code block} has an operation with one of {@code identities}. It decompresses only the first five columns. */
    public static boolean hasIdentity(Block block, Set<Identity> identities) throws MalformedBlockException {
        BlockHeader header = block.getHeader();
        Map<Column, ColumnReader> readers = readColumns(block, EnumSet.range(Column.FLAGS, Column.SEQUENCE_DELTA));
        ColumnReader tillIndexes = Objects.requireNonNull(readers.get(Column.TILL));
        ColumnReader deltas = Objects.requireNonNull(readers.get(Column.SEQUENCE_DELTA));
        int[] tills = new int[Math.clamp(header.getOperationCount(), 0, BlockEncoder.MAX_OPERATION_COUNT)];
        // A till's first sequence is in a later column, but its lowest one is in the header.
        long[] offsets = new long[tills.length];
        long[] lastOffsetByTill = new long[header.getTillsCount()];
        long[] minOffsetByTill = new long[header.getTillsCount()];
        for (int i = 0; i < tills.length; i++) {
            tills[i] = tillIndexes.readBelow(header.getTillsCount());
            lastOffsetByTill[tills[i]] += deltas.readSigned();
            offsets[i] = lastOffsetByTill[tills[i]];
            minOffsetByTill[tills[i]] = Math.min(minOffsetByTill[tills[i]], offsets[i]);
        }
        return IntStream.range(0, tills.length).anyMatch(i -> {
            TillRange range = header.getTills(tills[i]);
            return identities.contains(
                    new Identity(range.getTill(), range.getMinSequence() + offsets[i] - minOffsetByTill[tills[i]]));
        });
    }

    /** Returns whether {@code block} has a void that found no sale. It decompresses only the first column. */
    public static boolean hasUnmatchedVoid(Block block) throws IOException {
        ColumnReader flags =
                new ColumnReader(Column.FLAGS.name(), block.getBody().newCodedInput(), MAX_PLANES_SIZE_BYTES);
        for (int i = 0; i < Math.min(flags.getLength(), BlockEncoder.MAX_OPERATION_COUNT); i++) {
            if ((flags.read() & (Flags.TYPE_MASK | Flags.HAS_ORIGINAL | VOIDED_MOVEMENT_MASK)) == Flags.VOID) {
                return true;
            }
        }
        return false;
    }

    /** Returns the next operation, or null after the last. */
    public @Nullable RecordedOperation readNext() throws MalformedBlockException {
        while (readCount < header.getOperationCount() && position < lastPosition) {
            readCount++;
            RecordedOperation recorded = readRecordedOperation();
            if (position > afterPosition && position <= lastPosition) {
                return recorded;
            }
        }
        return null;
    }

    public void forEachRemaining(Consumer<RecordedOperation> consumer) throws MalformedBlockException {
        for (RecordedOperation recorded = readNext(); recorded != null; recorded = readNext()) {
            consumer.accept(recorded);
        }
    }

    private static Map<Column, ColumnReader> readColumns(Block block, Set<Column> firstColumns)
            throws MalformedBlockException {
        Map<Column, ColumnReader> columns = new EnumMap<>(Column.class);
        CodedInputStream input = block.getBody().newCodedInput();
        long remainingBytes = MAX_PLANES_SIZE_BYTES;
        try {
            for (Column column : firstColumns) {
                if (!column.isStoredIn(block.getVersion())) {
                    continue;
                }
                ColumnReader reader = new ColumnReader(column.name(), input, remainingBytes);
                remainingBytes -= reader.getSizeBytes();
                columns.put(column, reader);
            }
        } catch (IOException e) {
            throw new MalformedBlockException(block + " has an invalid body: " + e.getMessage(), e);
        }
        return columns;
    }

    private RecordedOperation readRecordedOperation() throws MalformedBlockException {
        long positionDelta = getReader(Column.POSITION_DELTA).read();
        if (positionDelta <= 0 || positionDelta > header.getLastPosition() - position) {
            throw new MalformedBlockException("position delta " + positionDelta + " is invalid at " + position);
        }
        position += positionDelta;
        timeMs += getReader(Column.TIME_DELTA).readSigned();
        int flags = (int) getReader(Column.FLAGS).read();
        Identity identity = readIdentity();
        String reference = isSet(flags, Flags.HAS_REFERENCE) ? readText() : null;
        String businessDate = isSet(flags, Flags.HAS_BUSINESS_DATE) ? readText() : null;
        Operation operation = readOperation(flags);
        Operation.Sale voidedSale =
                operation instanceof Operation.VoidSale && isSet(flags, Flags.HAS_ORIGINAL) ? readSale(flags) : null;
        List<Line> foundLines = isSet(flags, Flags.HAS_FOUND_LINES) ? readLines() : List.of();
        TillRequest request = new TillRequest(identity, operation, reference, businessDate);
        RecordedOperation recorded = new RecordedOperation(
                position, timeMs, getMode(flags), request, voidedSale, foundLines, isSet(flags, Flags.HAS_REQUEST_ID));
        return isSet(flags, ~Flags.VERSION_2_MASK) ? recorded.withStock(readStockOutcome(recorded, flags)) : recorded;
    }

    private StockOutcome readStockOutcome(RecordedOperation recorded, int flags) throws MalformedBlockException {
        ColumnReader numbers = columns.get(Column.STOCK_EFFECT);
        if (numbers == null) {
            throw new MalformedBlockException("flags " + flags + " need a block of version 4");
        }
        int voidedType = isSet(flags, Flags.HAS_VOIDED_DELIVERY) ? Flags.DELIVERY : Flags.WRITE_OFF;
        Operation voided =
                isSet(flags, VOIDED_MOVEMENT_MASK) ? readOperation((flags & ~Flags.TYPE_MASK) | voidedType) : null;
        List<Line> lines = recorded.withStock(new StockOutcome(List.of(), voided, List.of()))
                .getLines();
        List<StockOutcome.CountedLine> countedLines = new ArrayList<>();
        while (isSet(flags, Flags.HAS_COUNTED_LINES) && countedLines.size() < lines.size()) {
            long difference = numbers.readSigned();
            long effectiveAtMs = timeMs + numbers.readSigned();
            long laterChange = numbers.readSigned();
            long lineFlags = numbers.read();
            long ordered = (lineFlags & BlockEncoder.HAS_ORDERED) == 0 ? 0 : numbers.read();
            Identity corrects = (lineFlags & BlockEncoder.HAS_CORRECTS) == 0 ? null : readOriginalIdentity();
            Identity precedes = (lineFlags & BlockEncoder.HAS_PRECEDES) == 0 ? null : readOriginalIdentity();
            countedLines.add(
                    new StockOutcome.CountedLine(difference, effectiveAtMs, corrects, laterChange, precedes, ordered));
        }
        Identity replaces = isSet(flags, Flags.HAS_REPLACED_MOVEMENT) ? readOriginalIdentity() : null;
        try {
            List<StockEffect> effects = isSet(flags, Flags.HAS_STOCK_EFFECTS)
                    ? StockEffectCodec.readEffects(lines, numbers::read)
                    : List.of();
            return new StockOutcome(countedLines, voided, effects, replaces);
        } catch (IllegalArgumentException e) {
            throw new MalformedBlockException("position " + position + " has an invalid stock effect", e);
        }
    }

    private Identity readIdentity() throws MalformedBlockException {
        int till = getReader(Column.TILL).readBelow(Math.min(seenTillCount + 1, lastSequenceByTill.length));
        if (till == seenTillCount) {
            lastSequenceByTill[seenTillCount++] = readOtherNumber();
        }
        lastSequenceByTill[till] += getReader(Column.SEQUENCE_DELTA).readSigned();
        return new Identity(header.getTills(till).getTill(), lastSequenceByTill[till]);
    }

    private Operation readOperation(int flags) throws MalformedBlockException {
        return switch (flags & Flags.TYPE_MASK) {
            case Flags.SALE -> readSale(flags);
            case Flags.VOID -> new Operation.VoidSale(readOriginalIdentity());
            case Flags.RETURN -> readReturn(flags);
            case Flags.DELIVERY -> readDelivery(flags);
            case Flags.WRITE_OFF -> readWriteOff(flags);
            case Flags.COUNT ->
                new Operation.Count(
                        readLines(),
                        isSet(flags, Flags.HAS_CORRECTS) ? readOriginalIdentity() : null,
                        !isSet(flags, Flags.IS_INFERENCE_DISABLED));
            case Flags.ITEM_BLOCK -> new Operation.ItemBlock(readLines(), readOtherNumber() != 0);
            case Flags.ACCOUNT_SIGNUP -> new Operation.AccountSignup(readAccount(flags));
            case Flags.GIFT_CARD_ISSUE -> new Operation.GiftCardIssue(readGiftCard());
            case Flags.SUPPLIER_CHARGE -> new Operation.SupplierCharge(readText(), readOtherNumber());
            case Flags.BALANCE_OPERATION -> readBalanceOperation();
            default -> throw new MalformedBlockException("flags " + flags + " have no known operation type");
        };
    }

    private BalanceOperation readBalanceOperation() throws MalformedBlockException {
        long code = readOtherNumber();
        return new BalanceOperation(
                BalanceOperation.Kind.findByCode(code)
                        .orElseThrow(() -> new MalformedBlockException("no balance operation has the code " + code)),
                new BalanceOperation.Party(readOtherNumber(), readText()),
                new BalanceOperation.Party(readOtherNumber(), readText()),
                readOtherNumber());
    }

    private Operation.Sale readSale(int flags) throws MalformedBlockException {
        return new Operation.Sale(
                readLines(),
                readAccount(flags),
                getReader(Column.EARNED_POINTS).read(),
                getReader(Column.DEBITED_POINTS).read(),
                readGiftCards(flags),
                isSet(flags, Flags.HAS_GOODS_IN_HAND),
                isSet(flags, Flags.HAS_FULFILLMENT) ? readFulfillment() : Fulfillment.DEFAULT);
    }

    private Fulfillment readFulfillment() throws MalformedBlockException {
        int flags = (int) readOtherNumber();
        return new Fulfillment(
                isSet(flags, BlockEncoder.IS_LOCAL_ONLY),
                isSet(flags, BlockEncoder.IS_ORDER),
                isSet(flags, BlockEncoder.HAS_REPLACES) ? readOriginalIdentity() : null);
    }

    private Operation.Return readReturn(int flags) throws MalformedBlockException {
        return new Operation.Return(
                readLines(),
                readAccount(flags),
                getReader(Column.DEBITED_POINTS).read(),
                isSet(flags, Flags.IS_RESTOCKED),
                isSet(flags, Flags.HAS_ORIGINAL)
                        ? new Operation.OriginalSale((int) readOtherNumber(), readOriginalIdentity())
                        : null,
                isSet(flags, Flags.HAS_REFUND) ? readOtherNumber() : 0,
                readGiftCards(flags));
    }

    private Operation.WriteOff readWriteOff(int flags) throws MalformedBlockException {
        long wasteCode = isSet(flags, Flags.HAS_WASTE_REASON) ? readOtherNumber() : 0;
        return new Operation.WriteOff(
                readLines(),
                WriteOffReason.findByCode(isSet(flags, Flags.IS_TRANSFER), wasteCode)
                        .orElseThrow(() -> new MalformedBlockException("no waste reason has the code " + wasteCode)),
                readTransferLink(flags));
    }

    private Operation.Delivery readDelivery(int flags) throws MalformedBlockException {
        return new Operation.Delivery(
                readLines(),
                DeliveryReason.of(isSet(flags, Flags.IS_FOUND), isSet(flags, Flags.IS_TRANSFER)),
                isSet(flags, Flags.HAS_PENDING_LINES) ? readPendingLines() : List.of(),
                isSet(flags, Flags.HAS_ORIGINAL_DELIVERY) ? readOriginalIdentity() : null,
                readTransferLink(flags));
    }

    private @Nullable TransferLink readTransferLink(int flags) throws MalformedBlockException {
        return isSet(flags, Flags.HAS_TRANSFER_LINK)
                ? new TransferLink(getReader(Column.OTHER_NUMBER).readBelow(Limits.MAX_STORE_COUNT + 1), readText())
                : null;
    }

    private List<PendingLine> readPendingLines() throws MalformedBlockException {
        PendingLine[] lines = new PendingLine[getReader(Column.LINE_COUNT).readBelow(Limits.MAX_LINE_COUNT + 1)];
        for (int i = 0; i < lines.length; i++) {
            lines[i] = new PendingLine(readText(), readOtherNumber(), readOtherNumber() + Line.NO_PRICE);
        }
        return Arrays.asList(lines);
    }

    private List<Line> readLines() throws MalformedBlockException {
        ColumnReader items = getReader(Column.ITEM);
        ColumnReader smallQuantities = getReader(Column.SMALL_QUANTITY);
        ColumnReader largeQuantities = getReader(Column.LARGE_QUANTITY);
        ColumnReader priceChanges = getReader(Column.IS_PRICE_CHANGED);
        Line[] lines = new Line[getReader(Column.LINE_COUNT).readBelow(Limits.MAX_LINE_COUNT + 1)];
        for (int i = 0; i < lines.length; i++) {
            int item = items.readBelow(itemKeys.length);
            ColumnReader quantities = quantityColumnByItem[item];
            if (quantities == null || priceChanges.read() != 0) {
                lastPriceByItem[item] = getReader(Column.PRICE).read() + Line.NO_PRICE;
            }
            long quantity = (quantities == null ? smallQuantities : quantities).read();
            quantityColumnByItem[item] =
                    quantity >= Column.LARGE_QUANTITY_THRESHOLD ? largeQuantities : smallQuantities;
            lines[i] = new Line(itemKeys[item], quantity, lastPriceByItem[item]);
        }
        return Arrays.asList(lines);
    }

    private long readAccount(int flags) throws MalformedBlockException {
        return isSet(flags, Flags.HAS_ACCOUNT)
                ? accountKeys[getReader(Column.ACCOUNT).readBelow(accountKeys.length)]
                : Operation.NO_ACCOUNT;
    }

    private List<Operation.GiftCardAmount> readGiftCards(int flags) throws MalformedBlockException {
        if (!isSet(flags, Flags.HAS_GIFT_CARD)) {
            return List.of();
        }
        int cardCount = isSet(flags, Flags.HAS_SEVERAL_GIFT_CARDS)
                ? getReader(Column.OTHER_NUMBER).readBelow(Limits.MAX_GIFT_CARD_COUNT + 1)
                : 1;
        List<Operation.GiftCardAmount> giftCards = new ArrayList<>(cardCount);
        while (giftCards.size() < cardCount) {
            giftCards.add(readGiftCard());
        }
        return giftCards;
    }

    private Operation.GiftCardAmount readGiftCard() throws MalformedBlockException {
        return new Operation.GiftCardAmount(readOtherNumber(), readText(), readOtherNumber());
    }

    private Identity readOriginalIdentity() throws MalformedBlockException {
        return new Identity(readText(), readOtherNumber());
    }

    private long readOtherNumber() throws MalformedBlockException {
        return getReader(Column.OTHER_NUMBER).read();
    }

    private String readText() throws MalformedBlockException {
        byte[] bytes = new byte[getReader(Column.TEXT_LENGTH).readBelow(MAX_TEXT_SIZE_BYTES + 1)];
        ColumnReader text = getReader(Column.TEXT);
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) text.read();
        }
        return new String(bytes, UTF_8);
    }

    private static Mode getMode(int flags) throws MalformedBlockException {
        int index = (flags >> Flags.MODE_SHIFT) & Flags.MODE_MASK;
        if (index >= Flags.MODES.size()) {
            throw new MalformedBlockException("mode index is out of range: " + index);
        }
        return Flags.MODES.get(index);
    }

    private static boolean isSet(int flags, int flag) {
        return (flags & flag) != 0;
    }

    private ColumnReader getReader(Column column) {
        return Objects.requireNonNull(columns.get(column));
    }
}
