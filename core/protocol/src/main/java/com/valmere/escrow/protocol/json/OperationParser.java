package com.valmere.escrow.protocol.json;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Parses the request bodies of the store API. Every method throws {@link InvalidRequestException} for a body that is
 * not exactly what the API describes. Holds no state, so it is as thread-safe as its catalog.
 */
public final class OperationParser {
    private static final Set<String> RESERVED_TILLS = Set.of(
            PendingLine.TILL,
            Identity.SALVAGE_TILL,
            Identity.IMPORT_TILL,
            Identity.REPLACEMENT_TILL,
            Identity.RETIREMENT_TILL);

    private static final Schema SALE = createWriteSchema(
            Set.of(Field.LINES),
            Set.of(
                    Field.ACCOUNT,
                    Field.EARN_POINTS,
                    Field.REDEEM_POINTS,
                    Field.GIFT_CARD,
                    Field.GIFT_CARDS,
                    Field.GOODS_IN_HAND,
                    Field.LOCAL_ONLY,
                    Field.ORDER,
                    Field.REPLACES));
    private static final Schema VOID = createWriteSchema(Set.of(Field.ORIGINAL), Set.of());
    private static final Schema RETURN = createWriteSchema(
            Set.of(Field.LINES),
            Set.of(
                    Field.ACCOUNT,
                    Field.REVERSE_POINTS,
                    Field.RESTOCK,
                    Field.ORIGINAL,
                    Field.RESTORE_POINTS,
                    Field.GIFT_CARD,
                    Field.GIFT_CARDS));
    private static final Schema DELIVERY = createWriteSchema(
            Set.of(Field.LINES), Set.of(Field.REASON, Field.FROM_STORE, Field.REPLACES, Field.INFER_REBOOKING));
    private static final Schema WRITE_OFF = createWriteSchema(
            Set.of(Field.LINES), Set.of(Field.REASON, Field.TO_STORE, Field.REPLACES, Field.INFER_REBOOKING));
    private static final Schema ITEM_BLOCK = createWriteSchema(Set.of(Field.SKUS, Field.BLOCKED), Set.of());
    private static final Schema COUNT =
            createWriteSchema(Set.of(Field.LINES), Set.of(Field.CORRECTS, Field.INFER_CORRECTIONS));
    private static final Schema ACCOUNT_ONLY = createWriteSchema(Set.of(Field.ACCOUNT), Set.of());
    private static final Schema GIFT_CARD_ISSUE =
            createWriteSchema(Set.of(), Set.of(Field.AMOUNT, Field.EMPTY, Field.CODE, Field.CLIENT_SECRET));
    private static final Schema SUPPLIER_CHARGE = createWriteSchema(Set.of(Field.SUPPLIER, Field.AMOUNT), Set.of());
    private static final Schema PREFETCH =
            new Schema(Set.of(), Set.of(Field.LINES, Field.ACCOUNT, Field.TILL, Field.SEQUENCE));
    private static final Schema GIFT_CARD_LOOKUP = new Schema(Set.of(), Set.of(Field.CODE, Field.GIFT_CARD_KEY));

    private final ToLongFunction<String> catalog;
    private final GiftCardHasher hasher;
    private final BalanceOperationParser balanceParser;

    /** @param catalog maps a sku, in any spelling, to its item key, or to a negative number if there is no such item */
    public OperationParser(ToLongFunction<String> catalog, GiftCardHasher hasher) {
        this.catalog = catalog;
        this.hasher = hasher;
        this.balanceParser = new BalanceOperationParser(hasher);
    }

    /** @param newGiftCardCode the code of the card that a gift-card issue without {@code code} creates; null for any other type */
    public ParsedRequest parseRequest(OperationType type, byte[] body, @Nullable String newGiftCardCode) {
        RequestFields fields = RequestFields.parse(body, type, getSchema(type), catalog);
        String till = fields.getIdentity().till();
        if (RESERVED_TILLS.contains(till)) {
            throw InvalidRequestException.ofField("till", "must not be the reserved name " + till);
        }
        Operation operation = switch (type) {
            case SALE -> createSale(fields);
            case VOID -> createVoid(fields);
            case RETURN -> createReturn(fields);
            case DELIVERY ->
                new Operation.Delivery(
                        requireLines(fields),
                        DeliveryReason.of(fields.isFound, fields.isTransfer),
                        fields.unknownLines,
                        null,
                        createLink(fields, Field.FROM_STORE));
            case WRITE_OFF ->
                new Operation.WriteOff(requireLines(fields), fields.writeOffReason, createLink(fields, Field.TO_STORE));
            case COUNT -> createCount(fields);
            case ITEM_BLOCK -> createItemBlock(fields);
            case ACCOUNT_SIGNUP -> new Operation.AccountSignup(fields.accountKey);
            case GIFT_CARD_ISSUE -> createIssue(fields, requireNonNull(newGiftCardCode, "newGiftCardCode"));
            case SUPPLIER_CHARGE -> new Operation.SupplierCharge(fields.supplier, fields.amount);
            case POINT_ADJUSTMENT -> BalanceOperationParser.createPointAdjustment(fields);
            case ACCOUNT_BLOCK -> BalanceOperationParser.createAccountBlock(fields);
            case GIFT_CARD_LOAD -> balanceParser.createLoad(fields);
            case GIFT_CARD_TRANSFER -> balanceParser.createTransfer(fields);
            case GIFT_CARD_BLOCK -> balanceParser.createGiftCardBlock(fields);
        };
        Fingerprint fingerprint = new Fingerprint().addText(type.getApiName());
        fields.addTo(fingerprint);
        TillRequest request = new TillRequest(fields.getIdentity(), operation, fields.reference, fields.businessDate);
        return new ParsedRequest(
                request,
                fingerprint.getValue(),
                List.copyOf(fields.unknownSkus),
                type == OperationType.GIFT_CARD_ISSUE && fields.code != null
                        ? hasher.canonicalizeCode(fields.code)
                        : null,
                fields.hasClientSecret(),
                type == OperationType.DELIVERY || type == OperationType.WRITE_OFF ? getReplacedMovement(fields) : null,
                fields.infersRebooking);
    }

    private static @Nullable Identity getReplacedMovement(RequestFields fields) {
        Identity replaces = fields.original == null ? null : fields.original.getIdentity();
        if (fields.getIdentity().equals(replaces)) {
            throw InvalidRequestException.ofField("replaces", "must differ from the request's own till and sequence");
        }
        return replaces;
    }

    public Prefetch parsePrefetch(byte[] body) {
        RequestFields fields = RequestFields.parse(body, null, PREFETCH, catalog);
        if (fields.lineCount == 0 && fields.accountKey == Operation.NO_ACCOUNT) {
            throw InvalidRequestException.ofField("lines", "or account is required");
        }
        return new Prefetch(fields.lines, fields.accountKey);
    }

    /** Returns the gift card that the body names. */
    public BalanceOperation.Party parseGiftCardLookup(byte[] body) {
        return balanceParser.getCard(RequestFields.parse(body, null, GIFT_CARD_LOOKUP, catalog));
    }

    static Schema createWriteSchema(Set<Field> requiredFields, Set<Field> optionalFields) {
        return new Schema(
                addFields(requiredFields, Field.TILL, Field.SEQUENCE),
                addFields(optionalFields, Field.REFERENCE, Field.BUSINESS_DATE));
    }

    private static Set<Field> addFields(Set<Field> fields, Field first, Field second) {
        Set<Field> union = EnumSet.of(first, second);
        union.addAll(fields);
        return union;
    }

    private static Schema getSchema(OperationType type) {
        return switch (type) {
            case SALE -> SALE;
            case VOID -> VOID;
            case RETURN -> RETURN;
            case DELIVERY -> DELIVERY;
            case WRITE_OFF -> WRITE_OFF;
            case COUNT -> COUNT;
            case ITEM_BLOCK -> ITEM_BLOCK;
            case ACCOUNT_SIGNUP, ACCOUNT_BLOCK -> ACCOUNT_ONLY;
            case GIFT_CARD_ISSUE -> GIFT_CARD_ISSUE;
            case SUPPLIER_CHARGE -> SUPPLIER_CHARGE;
            case POINT_ADJUSTMENT -> BalanceOperationParser.POINT_ADJUSTMENT;
            case GIFT_CARD_LOAD -> BalanceOperationParser.GIFT_CARD_LOAD;
            case GIFT_CARD_TRANSFER -> BalanceOperationParser.GIFT_CARD_TRANSFER;
            case GIFT_CARD_BLOCK -> BalanceOperationParser.GIFT_CARD_BLOCK;
        };
    }

    private Operation createSale(RequestFields fields) {
        requireAccountFor(Field.EARN_POINTS, fields.earnPoints, fields);
        requireAccountFor(Field.REDEEM_POINTS, fields.redeemPoints, fields);
        List<Operation.GiftCardAmount> giftCards = createGiftCards(fields);
        boolean movesValue = fields.earnPoints > 0 || fields.redeemPoints > 0 || !giftCards.isEmpty();
        List<Line> lines = movesValue ? fields.lines : requireLines(fields);
        return new Operation.Sale(
                lines,
                fields.accountKey,
                fields.earnPoints,
                fields.redeemPoints,
                giftCards,
                fields.hasGoodsInHand,
                createFulfillment(fields, movesValue));
    }

    private static Fulfillment createFulfillment(RequestFields fields, boolean movesValue) {
        Fulfillment fulfillment = fields.getFulfillment();
        if (fields.isOrder && fields.isLocalOnly != null && !fields.isLocalOnly) {
            throw InvalidRequestException.ofField("local_only", "must not be false in an order");
        }
        if (fields.isOrder && movesValue) {
            throw InvalidRequestException.ofField(
                    "order",
                    "excludes earn_points, redeem_points and gift cards; send them in the sale that replaces the order");
        }
        if (fulfillment.isLocalOnly() && fields.hasGoodsInHand) {
            throw InvalidRequestException.ofField("goods_in_hand", "must not be true with local_only or order");
        }
        if (fulfillment.replaces() != null && fields.getIdentity().equals(fulfillment.replaces())) {
            throw InvalidRequestException.ofField("replaces", "must differ from the sale's own till and sequence");
        }
        return fulfillment;
    }

    private Operation createIssue(RequestFields fields, String generatedCode) {
        if (fields.isEmptyCard == (fields.amount > 0)) {
            throw InvalidRequestException.ofField(
                    "amount", fields.isEmptyCard ? "must be absent with \"empty\": true" : "is required");
        }
        if (fields.code != null && !GiftCardCodes.isValidCode(fields.code)) {
            throw InvalidRequestException.ofField("code", GiftCardCodes.CODE_REQUIREMENT);
        }
        return new Operation.GiftCardIssue(
                createGiftCard(Objects.requireNonNullElse(fields.code, generatedCode), fields.amount));
    }

    private static @Nullable TransferLink createLink(RequestFields fields, Field storeField) {
        if (fields.store == 0) {
            return null;
        }
        if (!fields.isTransfer) {
            throw InvalidRequestException.ofField(storeField.jsonName, "needs the reason transfer");
        }
        if (fields.reference == null || fields.reference.isBlank()) {
            throw InvalidRequestException.ofField("reference", "is required with " + storeField.jsonName);
        }
        return new TransferLink(fields.store, fields.reference);
    }

    private static Operation createVoid(RequestFields fields) {
        Identity original = requireNonNull(fields.original).getIdentity();
        if (original.equals(fields.getIdentity())) {
            throw InvalidRequestException.ofField("original", "must differ from the void's own till and sequence");
        }
        return new Operation.VoidSale(original);
    }

    private static Operation createItemBlock(RequestFields fields) {
        if (fields.lineCount == 0) {
            throw InvalidRequestException.ofField("skus", "must have at least one element");
        }
        return new Operation.ItemBlock(fields.lines, fields.isBlocked);
    }

    private static Operation createCount(RequestFields fields) {
        Identity corrects = fields.original == null ? null : fields.original.getIdentity();
        if (fields.getIdentity().equals(corrects)) {
            throw InvalidRequestException.ofField("corrects", "must differ from the count's own till and sequence");
        }
        return new Operation.Count(requireLines(fields), corrects, !fields.isExplicitCount());
    }

    private Operation createReturn(RequestFields fields) {
        requireAccountFor(Field.REVERSE_POINTS, fields.reversePoints, fields);
        requireAccountFor(Field.RESTORE_POINTS, fields.restorePoints, fields);
        RequestFields original = fields.original;
        boolean hasRefund = fields.restorePoints > 0 || !fields.giftCards.isEmpty();
        if (hasRefund && original == null) {
            throw InvalidRequestException.ofField("original", "is required with gift_card or restore_points");
        }
        return new Operation.Return(
                fields.reversePoints > 0 || hasRefund ? fields.lines : requireLines(fields),
                fields.accountKey,
                fields.reversePoints,
                fields.restock,
                original == null ? null : new Operation.OriginalSale(original.store, original.getIdentity()),
                fields.restorePoints,
                createGiftCards(fields));
    }

    private List<Operation.GiftCardAmount> createGiftCards(RequestFields fields) {
        if (fields.giftCards.isEmpty()) {
            return List.of();
        }
        List<Operation.GiftCardAmount> giftCards = new ArrayList<>();
        for (RequestFields.CardAmount element : fields.giftCards) {
            Operation.GiftCardAmount card = createGiftCard(element.code(), element.amount());
            if (giftCards.stream().anyMatch(earlier -> earlier.key() == card.key())) {
                throw InvalidRequestException.ofField(
                        "gift_cards[" + giftCards.size() + "].code", "repeats a card; send its total in one element");
            }
            giftCards.add(card);
        }
        return giftCards;
    }

    private Operation.GiftCardAmount createGiftCard(String code, long amount) {
        return new Operation.GiftCardAmount(hasher.computeKey(code), hasher.getSuffix(code), amount);
    }

    private static List<Line> requireLines(RequestFields fields) {
        if (fields.lineCount == 0) {
            throw InvalidRequestException.ofField("lines", "must have at least one element");
        }
        return fields.lines;
    }

    private static void requireAccountFor(Field pointsField, long points, RequestFields fields) {
        if (points > 0 && fields.accountKey == Operation.NO_ACCOUNT) {
            throw InvalidRequestException.ofField("account", "is required with " + pointsField.jsonName);
        }
    }
}
