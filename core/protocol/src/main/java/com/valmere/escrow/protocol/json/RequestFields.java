package com.valmere.escrow.protocol.json;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.WriteOffReason;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The values of one request body. An absent field keeps its default. */
final class RequestFields {
    private static final int MIN_SECRET_LENGTH = 16;
    private static final String[] WRITE_OFF_REASONS = Arrays.stream(WriteOffReason.values())
            .map(WriteOffReason::getApiName)
            .toArray(String[]::new);
    private static final Schema LINE = new Schema(Set.of(Field.SKU, Field.QUANTITY), Set.of(Field.UNIT_PRICE));
    private static final Schema GIFT_CARD = new Schema(Set.of(Field.CODE, Field.AMOUNT), Set.of());
    private static final Schema LOCAL_ORIGINAL = new Schema(Set.of(Field.TILL, Field.SEQUENCE), Set.of());
    private static final Schema ORIGINAL_OF_RETURN =
            new Schema(Set.of(Field.STORE, Field.TILL, Field.SEQUENCE), Set.of());

    /** An element of {@code gift_cards}, or the value of {@code gift_card}. */
    record CardAmount(String code, long amount) {}

    final List<Line> lines = new ArrayList<>();
    final Set<String> unknownSkus = new LinkedHashSet<>();
    final List<PendingLine> unknownLines = new ArrayList<>();

    /** Includes the lines of unknown items. */
    int lineCount;

    @Nullable
    String reference;

    @Nullable
    String businessDate;

    long accountKey = Operation.NO_ACCOUNT;
    long earnPoints;
    long redeemPoints;
    long reversePoints;
    long restorePoints;
    boolean hasGoodsInHand;
    boolean isOrder;
    boolean isBlocked;

    /** Null if the body lacks the member. */
    @Nullable
    Boolean isLocalOnly;

    @Nullable
    String code;

    /** Also the {@code points} of an adjustment. */
    long amount;

    long toAccountKey = Operation.NO_ACCOUNT;
    long giftCardKey;
    List<CardAmount> giftCards = List.of();
    boolean isEmptyCard;

    @Nullable
    String toCode;

    BalanceOperation.@Nullable Kind adjustmentKind;

    @Nullable
    RequestFields original;

    /** Whether the body has {@code corrects}. Its value, unless null, is {@link #original}. */
    private boolean hasCorrects;

    private @Nullable Boolean infersCorrections;

    /** Also {@code to_store} and {@code from_store}. */
    int store;

    boolean restock = true;
    boolean infersRebooking = true;
    boolean isFound;
    boolean isTransfer;
    WriteOffReason writeOffReason = WriteOffReason.WRITE_OFF;
    String supplier = "";

    private final ToLongFunction<String> catalog;
    private final @Nullable OperationType type;
    private final LongSet countedKeys;
    private final Set<String> countedUnknownSkus;
    private final Fingerprint linesFingerprint = new Fingerprint();
    private @Nullable String clientSecret;
    private String till = "";
    private long sequence;
    private String sku = "";
    private long quantity;
    private long unitPrice;

    private RequestFields(@Nullable OperationType type, ToLongFunction<String> catalog) {
        this.type = type;
        this.countedKeys = type == OperationType.COUNT ? new LongOpenHashSet() : LongSet.of();
        this.countedUnknownSkus = type == OperationType.COUNT ? new HashSet<>() : Set.of();
        this.catalog = catalog;
    }

    /** @param type null if the request is not a write */
    static RequestFields parse(
            byte[] body, @Nullable OperationType type, Schema schema, ToLongFunction<String> catalog) {
        RequestFields fields = new RequestFields(type, catalog);
        StrictJsonReader.readDocument(body, reader -> fields.readObject(reader, schema));
        return fields;
    }

    Identity getIdentity() {
        return new Identity(till, sequence);
    }

    Fulfillment getFulfillment() {
        Identity replaces = type == OperationType.SALE && original != null ? original.getIdentity() : null;
        boolean isLocal = isOrder || (isLocalOnly != null && isLocalOnly);
        return isLocal || replaces != null ? new Fulfillment(isLocal, isOrder, replaces) : Fulfillment.DEFAULT;
    }

    boolean hasClientSecret() {
        return clientSecret != null;
    }

    void addTo(Fingerprint fingerprint) {
        fingerprint.addText(till).addLong(sequence).addText(reference).addText(businessDate);
        fingerprint.addLong(linesFingerprint.getValue()).addLong(accountKey);
        fingerprint.addLong(earnPoints).addLong(redeemPoints).addLong(reversePoints);
        CardAmount firstCard = giftCards.isEmpty() ? null : giftCards.getFirst();
        fingerprint
                .addText(firstCard == null ? code : firstCard.code())
                .addLong(firstCard == null ? amount : firstCard.amount());
        for (int i = 1; i < giftCards.size(); i++) {
            fingerprint
                    .addText(giftCards.get(i).code())
                    .addLong(giftCards.get(i).amount());
        }
        fingerprint.addText(supplier).addLong(store);
        fingerprint.addLong(restock ? 1 : 0).addLong(isFound ? 1 : 0);
        // A request that version 1 could express keeps the fingerprint that its stored outcome has.
        if (restorePoints > 0 || hasGoodsInHand || isTransfer) {
            fingerprint.addLong(restorePoints).addLong(hasGoodsInHand ? 1 : 0).addLong(isTransfer ? 1 : 0);
        }
        if (writeOffReason.getWasteCode() != 0) {
            fingerprint.addText(writeOffReason.getApiName());
        }
        if (isBlocked) {
            fingerprint.addText(Field.BLOCKED.jsonName);
        }
        if (adjustmentKind != null) {
            fingerprint.addLong(adjustmentKind.getCode()).addLong(toAccountKey);
        }
        if (giftCardKey != 0 || toCode != null) {
            fingerprint.addLong(giftCardKey).addText(toCode);
        }
        if (clientSecret != null) {
            // Fingerprint is invertible, so it must not receive the secret itself.
            fingerprint.addLong(
                    ByteBuffer.wrap(Sha256.computeDigest(clientSecret)).getLong());
        }
        getFulfillment().addTo(fingerprint);
        if (isExplicitCount()) {
            fingerprint.addText(Field.CORRECTS.jsonName);
        }
        if (!infersRebooking) {
            fingerprint.addText(Field.INFER_REBOOKING.jsonName);
        }
        if (original != null) {
            original.addTo(fingerprint);
        }
    }

    /** Returns whether the body states which count it corrects, or that it corrects none. */
    boolean isExplicitCount() {
        return (hasCorrects && original != null) || (infersCorrections == null ? hasCorrects : !infersCorrections);
    }

    private void readObject(StrictJsonReader reader, Schema schema) {
        reader.readObject(schema, field -> readValue(reader, field));
    }

    private void readValue(StrictJsonReader reader, Field field) {
        switch (field) {
            case TILL -> till = readTill(reader);
            case SEQUENCE -> sequence = reader.readInteger(0, Long.MAX_VALUE);
            case REFERENCE -> reference = reader.readText(0, Limits.MAX_TEXT_LENGTH);
            case BUSINESS_DATE -> businessDate = reader.readText(0, Limits.MAX_TEXT_LENGTH);
            case LINES -> reader.readArray(() -> readLine(reader));
            case SKUS -> reader.readArray(() -> readBlockedSku(reader));
            case BLOCKED -> isBlocked = reader.readBoolean();
            case SKU -> sku = reader.readText(1, Skus.MAX_LENGTH);
            case QUANTITY -> quantity = reader.readInteger(type == OperationType.COUNT ? 0 : 1, Limits.MAX_QUANTITY);
            case UNIT_PRICE -> unitPrice = reader.readInteger(0, Limits.MAX_QUANTITY);
            case ACCOUNT -> accountKey = reader.readAccountKey();
            case EARN_POINTS -> earnPoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case REDEEM_POINTS -> redeemPoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case REVERSE_POINTS -> reversePoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case RESTORE_POINTS -> restorePoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case GOODS_IN_HAND -> hasGoodsInHand = reader.readBoolean();
            case GIFT_CARD, GIFT_CARDS -> readGiftCards(reader, field);
            case CODE -> code = reader.readText(1, GiftCardCodes.MAX_TEXT_LENGTH);
            case EMPTY -> isEmptyCard = reader.readBoolean();
            case TO_CODE -> toCode = reader.readText(1, GiftCardCodes.MAX_TEXT_LENGTH);
            case GIFT_CARD_KEY -> giftCardKey = reader.readGiftCardKey();
            case TO_ACCOUNT -> toAccountKey = reader.readAccountKey();
            case POINTS -> amount = reader.readInteger(0, Limits.MAX_QUANTITY);
            case CLIENT_SECRET -> clientSecret = reader.readText(MIN_SECRET_LENGTH, Limits.MAX_TEXT_LENGTH);
            case AMOUNT -> amount = reader.readInteger(1, Limits.MAX_QUANTITY);
            case LOCAL_ONLY -> isLocalOnly = reader.readBoolean();
            case ORDER -> isOrder = reader.readBoolean();
            case ORIGINAL, REPLACES -> readOriginal(reader);
            case CORRECTS -> {
                hasCorrects = true;
                if (!reader.isAtNull()) {
                    readOriginal(reader);
                }
            }
            case INFER_CORRECTIONS -> infersCorrections = reader.readBoolean();
            case INFER_REBOOKING -> infersRebooking = reader.readBoolean();
            case STORE, TO_STORE, FROM_STORE -> store = (int) reader.readInteger(1, Limits.MAX_STORE_COUNT);
            case RESTOCK -> restock = reader.readBoolean();
            case REASON -> readReason(reader);
            case SUPPLIER -> supplier = reader.readText(1, Limits.MAX_TEXT_LENGTH);
            default -> throw new IllegalStateException("no store request has the field " + field);
        }
    }

    private void readGiftCards(StrictJsonReader reader, Field field) {
        List<CardAmount> cards = new ArrayList<>();
        Runnable cardReader = () -> {
            if (cards.size() == Limits.MAX_GIFT_CARD_COUNT) {
                throw InvalidRequestException.ofField(
                        "gift_cards", "must have at most " + Limits.MAX_GIFT_CARD_COUNT + " elements");
            }
            readObject(reader, GIFT_CARD);
            cards.add(new CardAmount(requireNonNull(code), amount));
        };
        if (field == Field.GIFT_CARDS) {
            reader.readArray(cardReader);
        } else {
            cardReader.run();
        }
        if (!cards.isEmpty()) {
            if (!giftCards.isEmpty()) {
                throw InvalidRequestException.ofField("gift_cards", "must be absent with gift_card");
            }
            giftCards = cards;
        }
    }

    private void readOriginal(StrictJsonReader reader) {
        original = new RequestFields(type, catalog);
        original.readObject(reader, type == OperationType.RETURN ? ORIGINAL_OF_RETURN : LOCAL_ORIGINAL);
    }

    private void readReason(StrictJsonReader reader) {
        if (type == OperationType.POINT_ADJUSTMENT) {
            adjustmentKind =
                    BalanceOperation.Kind.valueOf(reader.readChoice("goodwill", "expiry", "transfer", "closure")
                            .toUpperCase(Locale.ROOT));
            return;
        }
        if (type == OperationType.WRITE_OFF) {
            writeOffReason =
                    WriteOffReason.valueOf(reader.readChoice(WRITE_OFF_REASONS).toUpperCase(Locale.ROOT));
            isTransfer = writeOffReason == WriteOffReason.TRANSFER;
            return;
        }
        String reason = reader.readChoice("delivery", "found", "transfer");
        isFound = reason.equals("found");
        isTransfer = reason.equals("transfer");
    }

    private void readLine(StrictJsonReader reader) {
        startLine("lines");
        readObject(reader, LINE);
        addLine();
    }

    private void readBlockedSku(StrictJsonReader reader) {
        startLine("skus");
        sku = reader.readText(1, Skus.MAX_LENGTH);
        addLine();
    }

    private void startLine(String field) {
        if (++lineCount > Limits.MAX_LINE_COUNT) {
            throw new InvalidRequestException(
                    413, "too_many_lines", field, "must have at most " + Limits.MAX_LINE_COUNT + " elements");
        }
        unitPrice = Line.NO_PRICE;
    }

    private void addLine() {
        long itemKey = catalog.applyAsLong(sku);
        if (type == OperationType.COUNT && !addCountedItem(itemKey)) {
            throw InvalidRequestException.ofField(
                    "lines[" + (lineCount - 1) + "].sku", "repeats the item " + sku + "; send its total in one line");
        }
        linesFingerprint.addText(Skus.canonicalize(sku)).addLong(quantity).addLong(unitPrice);
        if (itemKey >= 0) {
            lines.add(new Line(itemKey, quantity, unitPrice));
        } else {
            unknownSkus.add(sku);
            unknownLines.add(new PendingLine(sku, quantity, unitPrice));
        }
    }

    /** Returns false for a repeated item, even an unknown one: a retry after its creation must get the same answer. */
    private boolean addCountedItem(long itemKey) {
        return itemKey >= 0
                ? countedKeys.add(itemKey)
                : Skus.listLookupSkus(sku).stream().distinct().allMatch(countedUnknownSkus::add);
    }

    private static String readTill(StrictJsonReader reader) {
        return reader.isAtInteger()
                ? Long.toString(reader.readInteger(Long.MIN_VALUE, Long.MAX_VALUE))
                : reader.readText(1, Limits.MAX_TILL_LENGTH);
    }
}
