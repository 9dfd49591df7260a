package com.valmere.escrow.protocol.json;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome.CountedLine;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.WriteOffReason;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.util.ByteArrayBuilder;

/**
 * Writes operations as the API shows them. The {@code Fields} methods write members into an object that the caller has
 * started, so that the caller can add its own. Holds no state, so it is as thread-safe as its functions.
 */
public final class OperationWriter {
    /** The default pool of buffers is one deque, for which all threads contend. */
    private static final long MS_PER_MINUTE = 60_000;

    private final LongFunction<String> skuOfKey;
    private final Function<Operation.GiftCardAmount, String> codeOfGiftCard;
    private final @Nullable LongFunction<@Nullable String> publicKeyOfGiftCard;

    /** Creates a writer for a store's history, which masks gift-card codes and has no {@code gift_card_key}. */
    public OperationWriter(LongFunction<String> skuOfKey) {
        this(skuOfKey, OperationWriter::maskCode, _ -> null);
    }

    /** Creates a writer for requests. A card without a code holds its public key, as in a parsed request. */
    public OperationWriter(LongFunction<String> skuOfKey, Function<Operation.GiftCardAmount, String> codeOfGiftCard) {
        this(skuOfKey, codeOfGiftCard, null);
    }

    private OperationWriter(
            LongFunction<String> skuOfKey,
            Function<Operation.GiftCardAmount, String> codeOfGiftCard,
            @Nullable LongFunction<@Nullable String> publicKeyOfGiftCard) {
        this.skuOfKey = skuOfKey;
        this.codeOfGiftCard = codeOfGiftCard;
        this.publicKeyOfGiftCard = publicKeyOfGiftCard;
    }

    /** Creates a writer for the hubs' history, which masks gift-card codes and adds each card's {@code gift_card_key}. */
    public static OperationWriter ofHubHistory(
            LongFunction<String> skuOfKey, LongFunction<@Nullable String> publicKeyOfGiftCard) {
        return new OperationWriter(skuOfKey, OperationWriter::maskCode, publicKeyOfGiftCard);
    }

    private static String maskCode(Operation.GiftCardAmount giftCard) {
        return "****" + GiftCardCodes.maskPin(giftCard.codeSuffix());
    }

    /** Returns, as UTF-8, the JSON object whose members {@code fieldWriter} writes. */
    public static byte[] encodeObject(Consumer<JsonGenerator> fieldWriter) {
        return encodeValue(json -> {
            json.writeStartObject();
            fieldWriter.accept(json);
            json.writeEndObject();
        });
    }

    /** Returns, as UTF-8, the JSON value that {@code valueWriter} writes. */
    public static byte[] encodeValue(Consumer<JsonGenerator> valueWriter) {
        ByteArrayBuilder output = new ByteArrayBuilder();
        try (JsonGenerator json = JsonStreams.FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            valueWriter.accept(json);
        }
        return output.toByteArray();
    }

    /** Writes the members that every success body has. */
    public static void writeSuccessFields(
            JsonGenerator json,
            int store,
            Identity identity,
            OperationType type,
            long position,
            long recordedAtMs,
            Mode mode) {
        json.writeNumberProperty("store", store);
        writeIdentityFields(json, identity);
        json.writeStringProperty("type", type.getApiName());
        json.writeNumberProperty("position", position);
        json.writeStringProperty("recorded_at", formatTime(recordedAtMs));
        json.writeStringProperty("mode", mode.getApiName());
    }

    /** Writes one entry of a store's history: the members of its success body and of its request. */
    public void writeRecordedFields(JsonGenerator json, int store, RecordedOperation recorded) {
        TillRequest request = recorded.request();
        OperationType type = OperationType.of(request.operation());
        writeSuccessFields(
                json, store, request.identity(), type, recorded.position(), recorded.recordedAtMs(), recorded.mode());
        writeContentFields(json, request, recorded.stock().countedLines());
        if (request.operation() instanceof Operation.GiftCardIssue issue) {
            writeGiftCardCode(json, issue.giftCard());
        }
        if (request.operation() instanceof Operation.Sale sale && sale.hasGoodsInHand()) {
            writeLines(json, "found_lines", recorded.foundLines());
        }
        writeReplaces(json, recorded.stock().replaces());
        if (recorded.voidedSale() != null) {
            json.writeObjectPropertyStart("voided_sale");
            writeSaleFields(json, recorded.voidedSale());
            json.writeEndObject();
        }
        if (recorded.stock().voidedMovement() instanceof Operation.Delivery delivery) {
            json.writeObjectPropertyStart("voided_delivery");
            writeLines(json, "lines", delivery.lines());
            json.writeStringProperty("reason", delivery.reason().getApiName());
            writeVoidedLink(json, "from_store", delivery.link());
            json.writeEndObject();
        } else if (recorded.stock().voidedMovement() instanceof Operation.WriteOff writeOff) {
            json.writeObjectPropertyStart("voided_write_off");
            writeWriteOffFields(json, writeOff);
            writeVoidedLink(json, "to_store", writeOff.link());
            json.writeEndObject();
        }
    }

    private static void writeVoidedLink(JsonGenerator json, String storeField, @Nullable TransferLink link) {
        if (link != null) {
            json.writeNumberProperty(storeField, link.otherStore());
            json.writeStringProperty("reference", link.reference());
        }
    }

    /** Writes the lines of a count, each with its element of {@code countedLines} unless that is empty. */
    public void writeCountedLines(JsonGenerator json, List<Line> lines, List<CountedLine> countedLines) {
        json.writeArrayPropertyStart("lines");
        for (int i = 0; i < lines.size(); i++) {
            Line line = lines.get(i);
            json.writeStartObject();
            writeLineFields(json, skuOfKey.apply(line.itemKey()), line.quantity(), line.unitPrice());
            if (!countedLines.isEmpty()) {
                CountedLine counted = countedLines.get(i);
                if (counted.ordered() != 0) {
                    json.writeNumberProperty("ordered", counted.ordered());
                }
                json.writeNumberProperty("difference", counted.difference());
                json.writeStringProperty("effective_at", formatTime(counted.effectiveAtMs()));
                if (counted.corrects() != null) {
                    writeIdentity(json, "corrects", counted.corrects());
                }
            }
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    /** Returns the body that a till sends for {@code request}. */
    public byte[] encodeRequest(TillRequest request) {
        return encodeObject(json -> {
            writeIdentityFields(json, request.identity());
            writeContentFields(json, request, List.of());
        });
    }

    private void writeContentFields(JsonGenerator json, TillRequest request, List<CountedLine> countedLines) {
        if (request.reference() != null) {
            json.writeStringProperty("reference", request.reference());
        }
        if (request.businessDate() != null) {
            json.writeStringProperty("business_date", request.businessDate());
        }
        switch (request.operation()) {
            case Operation.Sale sale -> writeSaleFields(json, sale);
            case Operation.VoidSale voidSale -> writeIdentity(json, "original", voidSale.original());
            case Operation.Return saleReturn -> writeReturnFields(json, saleReturn);
            case Operation.Delivery delivery -> writeDeliveryFields(json, delivery);
            case Operation.WriteOff writeOff -> {
                writeWriteOffFields(json, writeOff);
                if (writeOff.link() != null) {
                    json.writeNumberProperty("to_store", writeOff.link().otherStore());
                }
            }
            case Operation.Count count -> {
                writeCountedLines(json, count.lines(), countedLines);
                if (count.corrects() != null) {
                    writeIdentity(json, "corrects", count.corrects());
                } else if (!count.infersCorrection()) {
                    json.writeNullProperty("corrects");
                }
            }
            case Operation.ItemBlock block -> {
                json.writeArrayPropertyStart("skus");
                block.lines().forEach(line -> json.writeString(skuOfKey.apply(line.itemKey())));
                json.writeEndArray();
                json.writeBooleanProperty("blocked", block.isBlocked());
            }
            case Operation.AccountSignup signup -> writeAccount(json, signup.accountKey());
            case Operation.GiftCardIssue issue
            when issue.giftCard().amount() == 0 -> json.writeBooleanProperty("empty", true);
            case Operation.GiftCardIssue issue ->
                json.writeNumberProperty("amount", issue.giftCard().amount());
            case Operation.SupplierCharge charge -> {
                json.writeStringProperty("supplier", charge.supplier());
                json.writeNumberProperty("amount", charge.amount());
            }
            case BalanceOperation change -> writeBalanceFields(json, change);
        }
    }

    private void writeBalanceFields(JsonGenerator json, BalanceOperation change) {
        if (change.source().isPresent()) {
            writeParty(json, "", change.source());
        }
        if (change.target().isPresent()) {
            writeParty(json, change.source().isPresent() ? "to_" : "", change.target());
        }
        if (change.kind().getType() == OperationType.POINT_ADJUSTMENT) {
            json.writeNumberProperty("points", change.amount());
            json.writeStringProperty("reason", change.kind().getApiName());
        } else if (change.amount() > 0) {
            json.writeNumberProperty("amount", change.amount());
        }
    }

    private void writeParty(JsonGenerator json, String prefix, BalanceOperation.Party party) {
        if (!Keys.isGiftCard(party.key())) {
            json.writeStringProperty(prefix + "account", Keys.formatAccount(party.key()));
            return;
        }
        boolean hasCode = !party.codeSuffix().isEmpty();
        if (hasCode) {
            json.writeStringProperty(
                    prefix + "code",
                    codeOfGiftCard.apply(new Operation.GiftCardAmount(party.key(), party.codeSuffix(), 0)));
        }
        if (publicKeyOfGiftCard == null && !hasCode) {
            json.writeStringProperty(prefix + "gift_card_key", Keys.formatGiftCard(party.key()));
        } else {
            writePublicKey(json, prefix, party.key());
        }
    }

    private void writePublicKey(JsonGenerator json, String prefix, long ledgerKey) {
        String publicKey = publicKeyOfGiftCard == null ? null : publicKeyOfGiftCard.apply(ledgerKey);
        if (publicKey != null) {
            json.writeStringProperty(prefix + "gift_card_key", publicKey);
        }
    }

    private void writeWriteOffFields(JsonGenerator json, Operation.WriteOff writeOff) {
        writeLines(json, "lines", writeOff.lines());
        if (writeOff.reason() != WriteOffReason.WRITE_OFF) {
            json.writeStringProperty("reason", writeOff.reason().getApiName());
        }
    }

    private void writeSaleFields(JsonGenerator json, Operation.Sale sale) {
        writeLines(json, "lines", sale.lines());
        writeAccount(json, sale.accountKey());
        writePoints(json, "earn_points", sale.earnPoints());
        writePoints(json, "redeem_points", sale.redeemPoints());
        writeGiftCards(json, sale.giftCards());
        if (sale.hasGoodsInHand()) {
            json.writeBooleanProperty("goods_in_hand", true);
        }
        writeFulfillmentFields(json, sale.fulfillment());
    }

    public static void writeFulfillmentFields(JsonGenerator json, Fulfillment fulfillment) {
        if (fulfillment.isLocalOnly()) {
            json.writeBooleanProperty("local_only", true);
        }
        if (fulfillment.isOrder()) {
            json.writeBooleanProperty("order", true);
        }
        writeReplaces(json, fulfillment.replaces());
    }

    /** Writes nothing if {@code replaces} is null. */
    public static void writeReplaces(JsonGenerator json, @Nullable Identity replaces) {
        if (replaces != null) {
            writeIdentity(json, "replaces", replaces);
        }
    }

    private void writeGiftCards(JsonGenerator json, List<Operation.GiftCardAmount> giftCards) {
        if (giftCards.size() == 1) {
            json.writeName("gift_card");
            writeGiftCard(json, giftCards.getFirst());
        } else if (!giftCards.isEmpty()) {
            json.writeArrayPropertyStart("gift_cards");
            giftCards.forEach(giftCard -> writeGiftCard(json, giftCard));
            json.writeEndArray();
        }
    }

    private void writeGiftCard(JsonGenerator json, Operation.GiftCardAmount giftCard) {
        json.writeStartObject();
        writeGiftCardCode(json, giftCard);
        json.writeNumberProperty("amount", giftCard.amount());
        json.writeEndObject();
    }

    private void writeGiftCardCode(JsonGenerator json, Operation.GiftCardAmount giftCard) {
        json.writeStringProperty("code", codeOfGiftCard.apply(giftCard));
        writePublicKey(json, "", giftCard.key());
    }

    private void writeDeliveryFields(JsonGenerator json, Operation.Delivery delivery) {
        writeLines(json, "lines", delivery.lines());
        json.writeStringProperty("reason", delivery.reason().getApiName());
        if (delivery.link() != null) {
            json.writeNumberProperty("from_store", delivery.link().otherStore());
        }
        writePendingLines(json, delivery.pendingLines());
        if (delivery.original() != null) {
            writeIdentity(json, "original", delivery.original());
        }
    }

    private void writeReturnFields(JsonGenerator json, Operation.Return saleReturn) {
        writeLines(json, "lines", saleReturn.lines());
        writeAccount(json, saleReturn.accountKey());
        writePoints(json, "reverse_points", saleReturn.reversePoints());
        writePoints(json, "restore_points", saleReturn.restorePoints());
        writeGiftCards(json, saleReturn.giftCards());
        json.writeBooleanProperty("restock", saleReturn.restock());
        if (saleReturn.original() != null) {
            json.writeObjectPropertyStart("original");
            json.writeNumberProperty("store", saleReturn.original().store());
            writeIdentityFields(json, saleReturn.original().identity());
            json.writeEndObject();
        }
    }

    public void writeLines(JsonGenerator json, String name, List<Line> lines) {
        json.writeArrayPropertyStart(name);
        for (Line line : lines) {
            writeLine(json, skuOfKey.apply(line.itemKey()), line.quantity(), line.unitPrice());
        }
        json.writeEndArray();
    }

    /** Writes nothing if {@code lines} is empty. */
    public static void writePendingLines(JsonGenerator json, List<PendingLine> lines) {
        if (!lines.isEmpty()) {
            json.writeArrayPropertyStart("pending_lines");
            lines.forEach(line -> writeLine(json, line.sku(), line.quantity(), line.unitPrice()));
            json.writeEndArray();
        }
    }

    private static void writeLine(JsonGenerator json, String sku, long quantity, long unitPrice) {
        json.writeStartObject();
        writeLineFields(json, sku, quantity, unitPrice);
        json.writeEndObject();
    }

    private static void writeLineFields(JsonGenerator json, String sku, long quantity, long unitPrice) {
        json.writeStringProperty("sku", sku);
        json.writeNumberProperty("quantity", quantity);
        if (unitPrice != Line.NO_PRICE) {
            json.writeNumberProperty("unit_price", unitPrice);
        }
    }

    private static void writeIdentity(JsonGenerator json, String name, Identity identity) {
        json.writeObjectPropertyStart(name);
        writeIdentityFields(json, identity);
        json.writeEndObject();
    }

    /** Equals {@link Instant#toString}, whose general formatter took half of the time of a receipt. */
    static String formatTime(long unixTimeMs) {
        LocalDateTime time = LocalDateTime.ofInstant(Instant.ofEpochMilli(unixTimeMs), ZoneOffset.UTC);
        return time + (unixTimeMs % MS_PER_MINUTE == 0 ? ":00Z" : "Z");
    }

    private static void writeIdentityFields(JsonGenerator json, Identity identity) {
        json.writeStringProperty("till", identity.till());
        json.writeNumberProperty("sequence", identity.sequence());
    }

    private static void writeAccount(JsonGenerator json, long accountKey) {
        if (accountKey != Operation.NO_ACCOUNT) {
            json.writeStringProperty("account", Keys.formatAccount(accountKey));
        }
    }

    private static void writePoints(JsonGenerator json, String name, long points) {
        if (points != 0) {
            json.writeNumberProperty(name, points);
        }
    }
}
