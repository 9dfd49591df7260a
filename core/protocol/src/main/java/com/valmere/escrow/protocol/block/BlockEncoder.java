package com.valmere.escrow.protocol.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffectCodec;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.ItemBlockEvent;
import com.valmere.escrow.protocol.wire.TillRange;
import it.unimi.dsi.fastutil.booleans.BooleanArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link Block}, of the lowest version that can hold its operations. Equal operations give equal bytes. Not
 * thread-safe.
 */
public final class BlockEncoder {
    // The flags of a counted line.
    static final int HAS_CORRECTS = 1;
    static final int HAS_PRECEDES = 2;
    static final int HAS_ORDERED = 4;

    // The flags of a fulfillment.
    static final int IS_LOCAL_ONLY = 1;
    static final int IS_ORDER = 2;
    static final int HAS_REPLACES = 4;

    /** Large enough that the dictionaries cost few bytes a sale; small enough to decode for one lookup. */
    public static final int MAX_OPERATION_COUNT = 32_768;

    static final int MAX_LINE_COUNT = 400_000;

    /** Bounds the {@code undone_sales} of a pruned block to about 80 kB. */
    public static final int MAX_UNDONE_SALE_COUNT = 4_096;

    private static final int MAX_TEXT_SIZE_BYTES = 1 << 20;
    private static final int MAX_TILL_COUNT = 4_096;

    private final BlockHeader.Builder header = BlockHeader.newBuilder();
    private final Map<Column, ColumnWriter> columns = new EnumMap<>(Column.class);
    private final KeyDictionary items = new KeyDictionary();
    private final KeyDictionary accounts = new KeyDictionary();
    private final LongArrayList lastPriceByItemId = new LongArrayList();
    private final BooleanArrayList isLastQuantityLargeByItemId = new BooleanArrayList();
    private final Object2IntOpenHashMap<String> indexByTill = new Object2IntOpenHashMap<>();
    private final LongArrayList lastSequenceByTillIndex = new LongArrayList();
    private final BlockIndexer indexer = new BlockIndexer();
    private final RareFieldWriter rareFields;
    private long lastPosition;
    private long digest;

    private int version = FormatVersion.V1;

    public BlockEncoder(int store, long afterPosition) {
        header.setStore(store).setAfterPosition(afterPosition);
        lastPosition = afterPosition;
        for (Column column : Column.values()) {
            columns.put(column, new ColumnWriter());
        }
        rareFields = new RareFieldWriter(
                getWriter(Column.OTHER_NUMBER), getWriter(Column.TEXT_LENGTH), getWriter(Column.TEXT));
    }

    /**
     * Returns a placeholder for the deleted blocks of {@code headers}, so that a history never has a gap. It keeps each
     * till's highest sequence and the unmatched {@code pruned_voids}, which a repair needs, the last time, and the
     * {@code identities} of their operations.
     */
    public static Block createPrunedBlock(
            long afterPosition, long lastPosition, List<BlockHeader> headers, IdentitySet identities) {
        BlockEncoder encoder = new BlockEncoder(headers.getFirst().getStore(), afterPosition);
        encoder.header
                .setIsPruned(true)
                .setPrunedIdentities(identities.toByteString())
                .putAllOrderedUnits(headers.getLast().getOrderedUnitsMap())
                .addAllOpenOrders(headers.getLast().getOpenOrdersList())
                .setLastOrderPosition(headers.getLast().getLastOrderPosition())
                .addAllTills(Block.listHighestSequences(headers));
        headers.stream()
                .flatMap(deleted -> deleted.getPrunedVoidsList().stream())
                .filter(sale -> !identities.mayContain(new Identity(sale.getTill(), sale.getSequence())))
                .distinct()
                .forEach(encoder.header::addPrunedVoids);
        headers.stream()
                .flatMap(deleted -> deleted.getItemBlocksList().stream())
                .filter(event -> event.getPosition() > afterPosition && event.getPosition() <= lastPosition)
                .forEach(encoder.header::addItemBlocks);
        headers.stream()
                .flatMap(deleted -> deleted.getPrunedTransfersList().stream())
                .filter(booking -> booking.getPosition() > afterPosition && booking.getPosition() <= lastPosition)
                .forEach(encoder.header::addPrunedTransfers);
        encoder.header.setTransfersAfterTimeMs(
                headers.stream().mapToLong(Block::getLostTransfersTimeMs).max().orElseThrow());
        long undoneSaleCount =
                headers.stream().mapToLong(BlockHeader::getUndoneSalesCount).sum();
        headers.stream()
                .flatMap(deleted -> deleted.getUndoneSalesList().stream())
                .skip(Math.max(0, undoneSaleCount - MAX_UNDONE_SALE_COUNT))
                .forEach(encoder.header::addUndoneSales);
        headers.stream()
                .map(BlockHeader::getLastTimeMs)
                .filter(timeMs -> timeMs != 0)
                .forEach(encoder.header::setLastTimeMs);
        Block block = encoder.finish(lastPosition);
        if (block.getBytes().size() > Block.MAX_SIZE_BYTES) {
            throw new IllegalArgumentException(encoder.header.getTillsCount() + " tills do not fit one pruned block");
        }
        return block;
    }

    /** Returns whether the block takes no further operation. */
    public boolean isFull() {
        return header.getIsPruned()
                || header.getOperationCount() == MAX_OPERATION_COUNT
                || items.getUseCount() + header.getPendingLineCount() > MAX_LINE_COUNT - Limits.MAX_LINE_COUNT
                || getWriter(Column.STOCK_EFFECT).getLength() >= MAX_LINE_COUNT
                || getWriter(Column.TEXT).getLength() >= MAX_TEXT_SIZE_BYTES
                || indexByTill.size() == MAX_TILL_COUNT;
    }

    /** Returns the position of the last operation, or the start of the block if it has none. */
    public long getLastPosition() {
        return lastPosition;
    }

    public void add(RecordedOperation recorded) {
        if (isFull() || recorded.position() <= lastPosition) {
            throw new IllegalStateException(
                    "cannot add position " + recorded.position() + " after " + lastPosition + ", isFull=" + isFull());
        }
        if (header.getOperationCount() == 0) {
            header.setFirstTimeMs(recorded.recordedAtMs()).setLastTimeMs(recorded.recordedAtMs());
        }
        getWriter(Column.POSITION_DELTA).add(recorded.position() - lastPosition);
        getWriter(Column.TIME_DELTA).addSigned(recorded.recordedAtMs() - header.getLastTimeMs());
        lastPosition = recorded.position();
        digest += OperationFingerprints.computeDigestTerm(recorded);
        header.setLastTimeMs(recorded.recordedAtMs()).setOperationCount(header.getOperationCount() + 1);

        TillRequest request = recorded.request();
        addIdentity(request.identity());
        int flags = Flags.MODES.indexOf(recorded.mode()) << Flags.MODE_SHIFT;
        flags |= rareFields.addOptionalText(request.reference(), Flags.HAS_REFERENCE);
        flags |= rareFields.addOptionalText(request.businessDate(), Flags.HAS_BUSINESS_DATE);
        flags |= recorded.hasRequestId() ? Flags.HAS_REQUEST_ID : 0;
        flags |= addOperation(request.operation(), recorded.voidedSale());
        if (!recorded.foundLines().isEmpty()) {
            addLines(recorded.foundLines());
            flags |= Flags.HAS_FOUND_LINES;
        }
        flags |= addStockOutcome(recorded);
        getWriter(Column.FLAGS).add(flags);
        if ((flags & ~Flags.VERSION_1_MASK) != 0) {
            version = Math.max(version, (flags & ~Flags.VERSION_2_MASK) == 0 ? FormatVersion.V2 : FormatVersion.V4);
        }
        indexer.addOperation(recorded);
        if (OpenOrders.isOrderEvent(recorded)) {
            header.setOrderEventCount(header.getOrderEventCount() + 1);
        }
        if ((flags & Flags.HAS_ORIGINAL) != 0) {
            header.setReversalCount(header.getReversalCount() + 1);
        }
    }

    /** Ends the block at {@code blockLastPosition}, which may lie beyond the last operation. Call it once. */
    public Block finish(long blockLastPosition) {
        if (blockLastPosition < lastPosition || blockLastPosition <= header.getAfterPosition()) {
            throw new IllegalArgumentException("blockLastPosition " + blockLastPosition + " precedes " + lastPosition);
        }
        items.writeTo(getWriter(Column.ITEM_DICTIONARY), getWriter(Column.ITEM));
        accounts.writeTo(getWriter(Column.ACCOUNT_DICTIONARY), getWriter(Column.ACCOUNT));
        ByteString.Output body = ByteString.newOutput();
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(body);
            for (Column column : Column.values()) {
                if (column.isStoredIn(version)) {
                    getWriter(column).writeTo(output);
                }
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("writing to memory failed", e);
        }
        return Block.assemble(
                version,
                header.setLastPosition(blockLastPosition)
                        .setIsFull(isFull())
                        .setDigest(digest)
                        .setIndex(indexer.buildIndex()),
                body.toByteString());
    }

    private void addIdentity(Identity identity) {
        long sequence = identity.sequence();
        int tillIndex = indexByTill.getOrDefault(identity.till(), indexByTill.size());
        if (tillIndex == indexByTill.size()) {
            indexByTill.put(identity.till(), tillIndex);
            lastSequenceByTillIndex.add(sequence);
            header.addTillsBuilder().setTill(identity.till()).setMinSequence(sequence);
            getWriter(Column.OTHER_NUMBER).add(sequence);
        }
        TillRange.Builder range = header.getTillsBuilder(tillIndex);
        range.setMinSequence(Math.min(range.getMinSequence(), sequence));
        range.setMaxSequence(Math.max(range.getMaxSequence(), sequence));
        getWriter(Column.TILL).add(tillIndex);
        getWriter(Column.SEQUENCE_DELTA).addSigned(sequence - lastSequenceByTillIndex.set(tillIndex, sequence));
    }

    /** Returns the operation's {@link Flags}, as do the other methods that add an optional part. */
    private int addOperation(Operation operation, Operation.@Nullable Sale voidedSale) {
        return switch (operation) {
            case Operation.Sale sale -> Flags.SALE | addSale(sale);
            case Operation.VoidSale voidSale -> {
                rareFields.addOriginalIdentity(voidSale.original());
                yield Flags.VOID | (voidedSale == null ? 0 : Flags.HAS_ORIGINAL | addSale(voidedSale));
            }
            case Operation.Return saleReturn -> Flags.RETURN | addReturn(saleReturn);
            case Operation.Delivery delivery -> Flags.DELIVERY | addDelivery(delivery);
            case Operation.WriteOff writeOff -> Flags.WRITE_OFF | addWriteOff(writeOff);
            case Operation.Count count -> {
                addLines(count.lines());
                yield Flags.COUNT | addCorrects(count);
            }
            case Operation.ItemBlock block -> addItemBlock(block);
            case Operation.AccountSignup signup -> Flags.ACCOUNT_SIGNUP | addAccount(signup.accountKey());
            case Operation.GiftCardIssue issue -> Flags.GIFT_CARD_ISSUE | rareFields.addGiftCard(issue.giftCard());
            case Operation.SupplierCharge charge -> {
                rareFields.addText(charge.supplier());
                getWriter(Column.OTHER_NUMBER).add(charge.amount());
                yield Flags.SUPPLIER_CHARGE;
            }
            case BalanceOperation change -> {
                version = Math.max(version, FormatVersion.V4);
                yield rareFields.addBalanceOperation(change);
            }
        };
    }

    private int addCorrects(Operation.Count count) {
        if (count.corrects() != null) {
            rareFields.addOriginalIdentity(count.corrects());
        }
        return (count.corrects() == null ? 0 : Flags.HAS_CORRECTS)
                | (count.infersCorrection() ? 0 : Flags.IS_INFERENCE_DISABLED);
    }

    private int addStockOutcome(RecordedOperation recorded) {
        StockOutcome stock = recorded.stock();
        int flags = 0;
        if (stock.voidedMovement() != null) {
            flags |= addOperation(stock.voidedMovement(), null) & ~Flags.TYPE_MASK;
            flags |= stock.voidedMovement() instanceof Operation.Delivery
                    ? Flags.HAS_VOIDED_DELIVERY
                    : Flags.HAS_VOIDED_WRITE_OFF;
        }
        ColumnWriter numbers = getWriter(Column.STOCK_EFFECT);
        for (StockOutcome.CountedLine line : stock.countedLines()) {
            flags |= Flags.HAS_COUNTED_LINES;
            numbers.addSigned(line.difference());
            numbers.addSigned(line.effectiveAtMs() - recorded.recordedAtMs());
            numbers.addSigned(line.laterChange());
            numbers.add((line.corrects() == null ? 0 : HAS_CORRECTS)
                    | (line.precedes() == null ? 0 : HAS_PRECEDES)
                    | (line.ordered() == 0 ? 0 : HAS_ORDERED));
            if (line.ordered() != 0) {
                numbers.add(line.ordered());
            }
            if (line.corrects() != null) {
                rareFields.addOriginalIdentity(line.corrects());
            }
            if (line.precedes() != null) {
                rareFields.addOriginalIdentity(line.precedes());
            }
        }
        if (stock.replaces() != null) {
            flags |= Flags.HAS_REPLACED_MOVEMENT;
            rareFields.addOriginalIdentity(stock.replaces());
        }
        if (!stock.effects().isEmpty()) {
            flags |= Flags.HAS_STOCK_EFFECTS;
            StockEffectCodec.writeEffects(recorded.getLines(), stock.effects(), numbers::add);
        }
        return flags;
    }

    private int addSale(Operation.Sale sale) {
        addLines(sale.lines());
        getWriter(Column.EARNED_POINTS).add(sale.earnPoints());
        getWriter(Column.DEBITED_POINTS).add(sale.redeemPoints());
        return addAccount(sale.accountKey())
                | rareFields.addGiftCards(sale.giftCards())
                | (sale.hasGoodsInHand() ? Flags.HAS_GOODS_IN_HAND : 0)
                | addFulfillment(sale.fulfillment());
    }

    private int addFulfillment(Fulfillment fulfillment) {
        if (fulfillment.isDefault()) {
            return 0;
        }
        Identity replaces = fulfillment.replaces();
        getWriter(Column.OTHER_NUMBER)
                .add((fulfillment.isLocalOnly() ? IS_LOCAL_ONLY : 0)
                        | (fulfillment.isOrder() ? IS_ORDER : 0)
                        | (replaces == null ? 0 : HAS_REPLACES));
        if (replaces != null) {
            rareFields.addOriginalIdentity(replaces);
        }
        return Flags.HAS_FULFILLMENT;
    }

    private int addReturn(Operation.Return saleReturn) {
        addLines(saleReturn.lines());
        getWriter(Column.DEBITED_POINTS).add(saleReturn.reversePoints());
        int flags = addAccount(saleReturn.accountKey()) | (saleReturn.restock() ? Flags.IS_RESTOCKED : 0);
        Operation.OriginalSale original = saleReturn.original();
        if (original != null) {
            getWriter(Column.OTHER_NUMBER).add(original.store());
            rareFields.addOriginalIdentity(original.identity());
            flags |= Flags.HAS_ORIGINAL;
        }
        if (saleReturn.hasRefund()) {
            getWriter(Column.OTHER_NUMBER).add(saleReturn.restorePoints());
            flags |= Flags.HAS_REFUND | rareFields.addGiftCards(saleReturn.giftCards());
        }
        return flags;
    }

    private int addItemBlock(Operation.ItemBlock block) {
        version = Math.max(version, FormatVersion.V4);
        addLines(block.lines());
        getWriter(Column.OTHER_NUMBER).add(block.isBlocked() ? 1 : 0);
        ItemBlockEvent.Builder event =
                header.addItemBlocksBuilder().setPosition(lastPosition).setIsBlocked(block.isBlocked());
        block.lines().forEach(line -> event.addKeys(line.itemKey()));
        return Flags.ITEM_BLOCK;
    }

    private int addWriteOff(Operation.WriteOff writeOff) {
        addLines(writeOff.lines());
        return (writeOff.isTransfer() ? Flags.IS_TRANSFER : 0)
                | rareFields.addOptionalNumber(writeOff.reason().getWasteCode(), Flags.HAS_WASTE_REASON)
                | rareFields.addTransferLink(writeOff.link());
    }

    private int addDelivery(Operation.Delivery delivery) {
        addLines(delivery.lines());
        int flags = switch (delivery.reason()) {
            case DELIVERY -> 0;
            case FOUND -> Flags.IS_FOUND;
            case TRANSFER -> Flags.IS_TRANSFER;
        };
        flags |= addPendingLines(delivery.pendingLines());
        if (delivery.original() != null) {
            rareFields.addOriginalIdentity(delivery.original());
            flags |= Flags.HAS_ORIGINAL_DELIVERY;
        }
        return flags | rareFields.addTransferLink(delivery.link());
    }

    private int addPendingLines(List<PendingLine> lines) {
        if (lines.isEmpty()) {
            return 0;
        }
        header.setPendingLineCount(header.getPendingLineCount() + lines.size());
        getWriter(Column.LINE_COUNT).add(lines.size());
        for (PendingLine line : lines) {
            rareFields.addText(line.sku());
            getWriter(Column.OTHER_NUMBER).add(line.quantity());
            getWriter(Column.OTHER_NUMBER).add(line.unitPrice() - Line.NO_PRICE);
        }
        return Flags.HAS_PENDING_LINES;
    }

    private void addLines(List<Line> lines) {
        getWriter(Column.LINE_COUNT).add(lines.size());
        ColumnWriter smallQuantities = getWriter(Column.SMALL_QUANTITY);
        ColumnWriter largeQuantities = getWriter(Column.LARGE_QUANTITY);
        ColumnWriter priceChanges = getWriter(Column.IS_PRICE_CHANGED);
        for (Line line : lines) {
            int itemId = items.addKey(line.itemKey());
            boolean isPriceWritten = itemId == lastPriceByItemId.size();
            if (isPriceWritten) {
                lastPriceByItemId.add(line.unitPrice());
                isLastQuantityLargeByItemId.add(false);
            } else {
                isPriceWritten = lastPriceByItemId.set(itemId, line.unitPrice()) != line.unitPrice();
                priceChanges.add(isPriceWritten ? 1 : 0);
            }
            if (isPriceWritten) {
                getWriter(Column.PRICE).add(line.unitPrice() - Line.NO_PRICE);
            }
            boolean wasLarge =
                    isLastQuantityLargeByItemId.set(itemId, line.quantity() >= Column.LARGE_QUANTITY_THRESHOLD);
            (wasLarge ? largeQuantities : smallQuantities).add(line.quantity());
        }
    }

    private int addAccount(long accountKey) {
        if (accountKey == Operation.NO_ACCOUNT) {
            return 0;
        }
        accounts.addKey(accountKey);
        return Flags.HAS_ACCOUNT;
    }

    private ColumnWriter getWriter(Column column) {
        return Objects.requireNonNull(columns.get(column));
    }
}
