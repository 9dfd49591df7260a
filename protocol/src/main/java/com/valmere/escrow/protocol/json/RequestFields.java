package com.valmere.escrow.protocol.json;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.StrictJsonReader.Schema;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The values of one request body. An absent field keeps its default. */
final class RequestFields {
    private static final int MAX_CODE_LENGTH = 64;
    private static final Schema LINE = new Schema(Field.toSet(Field.SKU, Field.QUANTITY), Field.UNIT_PRICE.bit);
    private static final Schema GIFT_CARD = new Schema(Field.toSet(Field.CODE, Field.AMOUNT), 0);
    private static final Schema ORIGINAL_OF_VOID = new Schema(Field.toSet(Field.TILL, Field.SEQUENCE), 0);
    private static final Schema ORIGINAL_OF_RETURN =
            new Schema(Field.toSet(Field.STORE, Field.TILL, Field.SEQUENCE), 0);

    final List<Line> lines = new ArrayList<>();
    final Set<String> unknownSkus = new LinkedHashSet<>();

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

    @Nullable
    String code;

    long amount;

    @Nullable
    RequestFields original;

    int store;
    boolean restock = true;
    boolean isFound;
    String supplier = "";

    private final ToLongFunction<String> catalog;
    private final Fingerprint linesFingerprint = new Fingerprint();
    private String till = "";
    private long sequence;
    private String sku = "";
    private long quantity;
    private long unitPrice;

    private RequestFields(ToLongFunction<String> catalog) {
        this.catalog = catalog;
    }

    static RequestFields parse(byte[] body, Schema schema, ToLongFunction<String> catalog) {
        RequestFields fields = new RequestFields(catalog);
        StrictJsonReader.readDocument(body, reader -> fields.readObject(reader, schema));
        return fields;
    }

    Identity getIdentity() {
        return new Identity(till, sequence);
    }

    void addTo(Fingerprint fingerprint) {
        fingerprint.addText(till).addLong(sequence).addText(reference).addText(businessDate);
        fingerprint.addLong(linesFingerprint.getValue()).addLong(accountKey);
        fingerprint.addLong(earnPoints).addLong(redeemPoints).addLong(reversePoints);
        fingerprint.addText(code).addLong(amount).addText(supplier).addLong(store);
        fingerprint.addLong(restock ? 1 : 0).addLong(isFound ? 1 : 0);
        if (original != null) {
            original.addTo(fingerprint);
        }
    }

    private void readObject(StrictJsonReader reader, Schema schema) {
        reader.readObject(schema, field -> readValue(reader, schema, field));
    }

    private void readValue(StrictJsonReader reader, Schema schema, Field field) {
        switch (field) {
            case TILL -> till = readTill(reader);
            case SEQUENCE -> sequence = reader.readInteger(0, Long.MAX_VALUE);
            case REFERENCE -> reference = reader.readText(0, Limits.MAX_TEXT_LENGTH);
            case BUSINESS_DATE -> businessDate = reader.readText(0, Limits.MAX_TEXT_LENGTH);
            case LINES -> reader.readArray(() -> readLine(reader));
            case SKU -> sku = reader.readText(1, Skus.MAX_LENGTH);
            case QUANTITY -> quantity = reader.readInteger(1, Limits.MAX_QUANTITY);
            case UNIT_PRICE -> unitPrice = reader.readInteger(0, Limits.MAX_QUANTITY);
            case ACCOUNT -> accountKey = reader.readAccountKey();
            case EARN_POINTS -> earnPoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case REDEEM_POINTS -> redeemPoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case REVERSE_POINTS -> reversePoints = reader.readInteger(0, Limits.MAX_QUANTITY);
            case GIFT_CARD -> readObject(reader, GIFT_CARD);
            case CODE -> code = reader.readText(1, MAX_CODE_LENGTH);
            case AMOUNT -> amount = reader.readInteger(1, Limits.MAX_QUANTITY);
            case ORIGINAL -> {
                boolean isReturn = (schema.requiredFields() & Field.LINES.bit) != 0;
                original = new RequestFields(catalog);
                original.readObject(reader, isReturn ? ORIGINAL_OF_RETURN : ORIGINAL_OF_VOID);
            }
            case STORE -> store = (int) reader.readInteger(1, Limits.MAX_STORE_COUNT);
            case RESTOCK -> restock = reader.readBoolean();
            case REASON -> isFound = reader.readChoice("delivery", "found").equals("found");
            case SUPPLIER -> supplier = reader.readText(1, Limits.MAX_TEXT_LENGTH);
            default -> throw new IllegalStateException("no store request has the field " + field);
        }
    }

    private void readLine(StrictJsonReader reader) {
        if (++lineCount > Limits.MAX_LINE_COUNT) {
            throw new InvalidRequestException(
                    413, "too_many_lines", "lines", "must have at most " + Limits.MAX_LINE_COUNT + " elements");
        }
        unitPrice = Line.NO_PRICE;
        readObject(reader, LINE);
        String canonicalSku = Skus.canonicalize(sku);
        linesFingerprint.addText(canonicalSku).addLong(quantity).addLong(unitPrice);
        long itemKey = catalog.applyAsLong(canonicalSku);
        if (itemKey >= 0) {
            lines.add(new Line(itemKey, quantity, unitPrice));
        } else {
            unknownSkus.add(sku);
        }
    }

    private static String readTill(StrictJsonReader reader) {
        return reader.isAtInteger()
                ? Long.toString(reader.readInteger(Long.MIN_VALUE, Long.MAX_VALUE))
                : reader.readText(1, Limits.MAX_TILL_LENGTH);
    }
}
