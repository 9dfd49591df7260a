package com.valmere.escrow.store.log;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.TransferLink;
import com.valmere.escrow.protocol.WriteOffReason;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps between a {@link TillRequest} and its form in commands and log records. */
public final class RequestCodec {
    private RequestCodec() {}

    public static EncodedRequest encodeRequest(TillRequest request) {
        EncodedRequest.Builder encoded = EncodedRequest.newBuilder()
                .setTill(request.identity().till())
                .setSequence(request.identity().sequence());
        if (request.reference() != null) {
            encoded.setReference(request.reference());
        }
        if (request.businessDate() != null) {
            encoded.setBusinessDate(request.businessDate());
        }
        return encodeOperation(encoded, request.operation()).build();
    }

    /** Returns the operation of {@code record}, unless it is a refusal or another kind of event. */
    public static Optional<RecordedOperation> decodeAccepted(LogRecord record) {
        Outcome outcome = record.getOutcome();
        if (!record.hasOutcome() || outcome.hasRefusal()) {
            return Optional.empty();
        }
        return Optional.of(new RecordedOperation(
                record.getPosition(),
                outcome.getRecordedAtMs(),
                ModeCodec.decodeMode(outcome.getMode()),
                decodeRequest(outcome.getRequest()),
                outcome.hasVoidedSale() ? decodeSale(outcome.getVoidedSale()) : null,
                decodeFoundLines(outcome),
                outcome.getFormatVersion() >= FormatVersion.V3,
                StockCodec.decodeStockOutcome(outcome)));
    }

    public static TillRequest decodeRequest(EncodedRequest encoded) {
        return new TillRequest(
                getIdentity(encoded),
                decodeOperation(encoded),
                encoded.hasReference() ? encoded.getReference() : null,
                encoded.hasBusinessDate() ? encoded.getBusinessDate() : null);
    }

    public static Identity getIdentity(EncodedRequest encoded) {
        return new Identity(encoded.getTill(), encoded.getSequence());
    }

    public static Identity getOriginalIdentity(EncodedRequest encoded) {
        return decodeIdentity(encoded.getOriginal());
    }

    public static Identity decodeIdentity(EncodedRequest.Original original) {
        return new Identity(original.getTill(), original.getSequence());
    }

    public static OperationType getType(EncodedRequest encoded) {
        return switch (encoded.getType()) {
            case TYPE_SALE -> OperationType.SALE;
            case TYPE_VOID -> OperationType.VOID;
            case TYPE_RETURN -> OperationType.RETURN;
            case TYPE_DELIVERY -> OperationType.DELIVERY;
            case TYPE_WRITE_OFF -> OperationType.WRITE_OFF;
            case TYPE_ITEM_BLOCK -> OperationType.ITEM_BLOCK;
            case TYPE_COUNT -> OperationType.COUNT;
            case TYPE_ACCOUNT_SIGNUP -> OperationType.ACCOUNT_SIGNUP;
            case TYPE_GIFT_CARD_ISSUE -> OperationType.GIFT_CARD_ISSUE;
            case TYPE_SUPPLIER_CHARGE -> OperationType.SUPPLIER_CHARGE;
            case TYPE_BALANCE_OPERATION ->
                decodeBalanceOperation(encoded).kind().getType();
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown request type " + encoded.getTypeValue());
        };
    }

    public static Operation decodeOperation(EncodedRequest encoded) {
        return switch (getType(encoded)) {
            case SALE -> decodeSale(encoded);
            case VOID -> new Operation.VoidSale(getOriginalIdentity(encoded));
            case RETURN -> decodeReturn(encoded);
            case DELIVERY -> decodeDelivery(encoded);
            case WRITE_OFF ->
                new Operation.WriteOff(
                        decodeLines(encoded),
                        WriteOffReason.findByCode(encoded.getIsTransfer(), encoded.getWasteCode())
                                .orElseThrow(),
                        decodeLink(encoded));
            case COUNT ->
                new Operation.Count(
                        decodeLines(encoded),
                        encoded.hasOriginal() ? getOriginalIdentity(encoded) : null,
                        !encoded.getHasCorrectsMember());
            case ITEM_BLOCK -> new Operation.ItemBlock(decodeLines(encoded), encoded.getIsBlocked());
            case ACCOUNT_SIGNUP -> new Operation.AccountSignup(encoded.getAccountKey());
            case GIFT_CARD_ISSUE -> new Operation.GiftCardIssue(decodeGiftCard(encoded.getGiftCard()));
            case SUPPLIER_CHARGE -> new Operation.SupplierCharge(encoded.getSupplier(), encoded.getAmount());
            case POINT_ADJUSTMENT, ACCOUNT_BLOCK, GIFT_CARD_LOAD, GIFT_CARD_TRANSFER, GIFT_CARD_BLOCK ->
                decodeBalanceOperation(encoded);
        };
    }

    public static BalanceOperation decodeBalanceOperation(EncodedRequest encoded) {
        EncodedRequest.BalanceFields fields = encoded.getBalanceOperation();
        return new BalanceOperation(
                BalanceOperation.Kind.findByCode(fields.getKind()).orElseThrow(),
                new BalanceOperation.Party(fields.getSourceKey(), fields.getSourceCodeSuffix()),
                new BalanceOperation.Party(fields.getTargetKey(), fields.getTargetCodeSuffix()),
                fields.getAmount());
    }

    /** Returns whether {@code outcome} has blocked the source of its balance operation. */
    public static boolean isAcceptedBlock(Outcome outcome) {
        return outcome.getRequest().hasBalanceOperation()
                && !outcome.hasRefusal()
                && decodeBalanceOperation(outcome.getRequest()).blocksSource();
    }

    public static Operation.Sale decodeSale(EncodedRequest encoded) {
        return new Operation.Sale(
                new EncodedLines(encoded),
                encoded.getAccountKey(),
                encoded.getEarnPoints(),
                encoded.getRedeemPoints(),
                decodeGiftCards(encoded),
                encoded.getHasGoodsInHand(),
                decodeFulfillment(encoded));
    }

    /** Returns the default for any request but a sale. */
    public static Fulfillment decodeFulfillment(EncodedRequest encoded) {
        Identity replaces = isReplacement(encoded) ? getOriginalIdentity(encoded) : null;
        return encoded.getIsLocalOnly() || replaces != null
                ? new Fulfillment(encoded.getIsLocalOnly(), encoded.getIsOrder(), replaces)
                : Fulfillment.DEFAULT;
    }

    public static boolean isReplacement(EncodedRequest encoded) {
        return encoded.hasOriginal() && encoded.getType() == EncodedRequest.Type.TYPE_SALE;
    }

    /** Returns whether the store has logged this void together with the next event, the operation that replaces its original. */
    public static boolean isReplacementVoid(LogRecord record) {
        return (record.getOutcome().hasVoidedSale() || record.getOutcome().hasVoidedMovement())
                && record.getOutcome().getRequest().getTill().equals(Identity.REPLACEMENT_TILL);
    }

    public static List<Line> decodeFoundLines(Outcome outcome) {
        return outcome.hasFound() ? decodeQuantities(outcome.getFound()) : List.of();
    }

    public static List<Line> decodeQuantities(KeyQuantities quantities) {
        return IntStream.range(0, quantities.getKeysCount())
                .mapToObj(i -> new Line(quantities.getKeys(i), quantities.getQuantities(i), Line.NO_PRICE))
                .toList();
    }

    public static List<PendingLine> decodePendingLines(EncodedRequest encoded) {
        return encoded.getPendingLinesList().stream()
                .map(line -> new PendingLine(line.getSku(), line.getQuantity(), line.getUnitPrice()))
                .toList();
    }

    /** Returns the newest feature, from version 4 on, without which a node would misread {@code encoded}. */
    public static Optional<FormatFeature> findRequiredFeature(EncodedRequest encoded) {
        if (encoded.hasReplacedMovement() || encoded.getIsNewMovement()) {
            return Optional.of(FormatFeature.REBOOKINGS);
        }
        if (encoded.getType() == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE
                && (encoded.getIsPreprinted() || encoded.getGiftCard().getAmount() == 0)) {
            return Optional.of(FormatFeature.PREPRINTED_GIFT_CARDS);
        }
        if (encoded.hasBalanceOperation()) {
            return Optional.of(FormatFeature.BALANCE_OPERATIONS);
        }
        if (encoded.getType() == EncodedRequest.Type.TYPE_ITEM_BLOCK) {
            return Optional.of(FormatFeature.LOCAL_ITEM_BLOCKS);
        }
        if (encoded.getOtherStore() != 0) {
            return Optional.of(FormatFeature.TRANSFER_LINKS);
        }
        if (encoded.getWasteCode() != 0) {
            return Optional.of(FormatFeature.WASTE_REASONS);
        }
        if (encoded.getFurtherGiftCardsCount() > 0) {
            return Optional.of(FormatFeature.SEVERAL_GIFT_CARDS);
        }
        if (!decodeFulfillment(encoded).isDefault()) {
            return Optional.of(FormatFeature.ORDERS);
        }
        return encoded.getHasCorrectsMember() ? Optional.of(FormatFeature.COUNT_DIFFERENCES) : Optional.empty();
    }

    /** Returns whether the till sent a type or a field that a node of format version 1 would misread. */
    public static boolean needsVersion2(EncodedRequest encoded) {
        return encoded.getType() == EncodedRequest.Type.TYPE_COUNT
                || encoded.getHasGoodsInHand()
                || encoded.getIsTransfer()
                || encoded.getRestorePoints() > 0
                || (encoded.getType() == EncodedRequest.Type.TYPE_RETURN && encoded.hasGiftCard());
    }

    private static EncodedRequest.Builder encodeOperation(EncodedRequest.Builder encoded, Operation operation) {
        return switch (operation) {
            case Operation.Sale sale -> encodeSale(encoded, sale);
            case Operation.VoidSale voidSale ->
                encoded.setType(EncodedRequest.Type.TYPE_VOID).setOriginal(encodeOriginal(0, voidSale.original()));
            case Operation.Return saleReturn -> encodeReturn(encoded, saleReturn);
            case Operation.Delivery delivery -> encodeDelivery(encoded, delivery);
            case Operation.WriteOff writeOff ->
                encodeLines(encodeLink(encoded, writeOff.link()), writeOff.lines())
                        .setType(EncodedRequest.Type.TYPE_WRITE_OFF)
                        .setIsTransfer(writeOff.isTransfer())
                        .setWasteCode(writeOff.reason().getWasteCode());
            case Operation.Count count -> encodeCount(encoded, count);
            case Operation.ItemBlock block ->
                encodeLines(encoded, block.lines())
                        .setType(EncodedRequest.Type.TYPE_ITEM_BLOCK)
                        .setIsBlocked(block.isBlocked());
            case Operation.AccountSignup signup ->
                encoded.setType(EncodedRequest.Type.TYPE_ACCOUNT_SIGNUP).setAccountKey(signup.accountKey());
            case Operation.GiftCardIssue issue ->
                encoded.setType(EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE).setGiftCard(encodeGiftCard(issue.giftCard()));
            case Operation.SupplierCharge charge ->
                encoded.setType(EncodedRequest.Type.TYPE_SUPPLIER_CHARGE)
                        .setSupplier(charge.supplier())
                        .setAmount(charge.amount());
            case BalanceOperation change ->
                encoded.setType(EncodedRequest.Type.TYPE_BALANCE_OPERATION)
                        .setBalanceOperation(EncodedRequest.BalanceFields.newBuilder()
                                .setKind(change.kind().getCode())
                                .setSourceKey(change.source().key())
                                .setSourceCodeSuffix(change.source().codeSuffix())
                                .setTargetKey(change.target().key())
                                .setTargetCodeSuffix(change.target().codeSuffix())
                                .setAmount(change.amount()));
        };
    }

    private static EncodedRequest.Builder encodeSale(EncodedRequest.Builder encoded, Operation.Sale sale) {
        Fulfillment fulfillment = sale.fulfillment();
        if (fulfillment.replaces() != null) {
            encoded.setOriginal(encodeOriginal(0, fulfillment.replaces()));
        }
        encodeGiftCards(encoded, sale.giftCards());
        return encodeLines(encoded, sale.lines())
                .setType(EncodedRequest.Type.TYPE_SALE)
                .setAccountKey(sale.accountKey())
                .setEarnPoints(sale.earnPoints())
                .setRedeemPoints(sale.redeemPoints())
                .setHasGoodsInHand(sale.hasGoodsInHand())
                .setIsLocalOnly(fulfillment.isLocalOnly())
                .setIsOrder(fulfillment.isOrder());
    }

    private static EncodedRequest.Builder encodeCount(EncodedRequest.Builder encoded, Operation.Count count) {
        if (count.corrects() != null) {
            encoded.setOriginal(encodeOriginal(0, count.corrects()));
        }
        return encodeLines(encoded, count.lines())
                .setType(EncodedRequest.Type.TYPE_COUNT)
                .setHasCorrectsMember(!count.infersCorrection());
    }

    private static EncodedRequest.Builder encodeReturn(EncodedRequest.Builder encoded, Operation.Return saleReturn) {
        Operation.OriginalSale original = saleReturn.original();
        if (original != null) {
            encoded.setOriginal(encodeOriginal(original.store(), original.identity()));
        }
        encodeGiftCards(encoded, saleReturn.giftCards());
        return encodeLines(encoded, saleReturn.lines())
                .setType(EncodedRequest.Type.TYPE_RETURN)
                .setAccountKey(saleReturn.accountKey())
                .setReversePoints(saleReturn.reversePoints())
                .setRestorePoints(saleReturn.restorePoints())
                .setRestock(saleReturn.restock());
    }

    private static Operation.Return decodeReturn(EncodedRequest encoded) {
        Operation.OriginalSale original = encoded.hasOriginal()
                ? new Operation.OriginalSale(encoded.getOriginal().getStore(), getOriginalIdentity(encoded))
                : null;
        return new Operation.Return(
                decodeLines(encoded),
                encoded.getAccountKey(),
                encoded.getReversePoints(),
                encoded.getRestock(),
                original,
                encoded.getRestorePoints(),
                decodeGiftCards(encoded));
    }

    private static EncodedRequest.Builder encodeDelivery(EncodedRequest.Builder encoded, Operation.Delivery delivery) {
        for (PendingLine line : delivery.pendingLines()) {
            encoded.addPendingLines(EncodedRequest.PendingLine.newBuilder()
                    .setSku(line.sku())
                    .setQuantity(line.quantity())
                    .setUnitPrice(line.unitPrice()));
        }
        if (delivery.original() != null) {
            encoded.setOriginal(encodeOriginal(0, delivery.original()));
        }
        return encodeLines(encodeLink(encoded, delivery.link()), delivery.lines())
                .setType(EncodedRequest.Type.TYPE_DELIVERY)
                .setIsFound(delivery.reason() == DeliveryReason.FOUND)
                .setIsTransfer(delivery.reason() == DeliveryReason.TRANSFER);
    }

    private static Operation.Delivery decodeDelivery(EncodedRequest encoded) {
        return new Operation.Delivery(
                decodeLines(encoded),
                DeliveryReason.of(encoded.getIsFound(), encoded.getIsTransfer()),
                decodePendingLines(encoded),
                encoded.hasOriginal() ? getOriginalIdentity(encoded) : null,
                decodeLink(encoded));
    }

    private static EncodedRequest.Builder encodeLink(EncodedRequest.Builder encoded, @Nullable TransferLink link) {
        return link == null ? encoded : encoded.setOtherStore(link.otherStore()).setReference(link.reference());
    }

    private static @Nullable TransferLink decodeLink(EncodedRequest encoded) {
        return encoded.getOtherStore() == 0 ? null : new TransferLink(encoded.getOtherStore(), encoded.getReference());
    }

    public static EncodedRequest.Builder encodeLines(EncodedRequest.Builder encoded, List<Line> lines) {
        return encoded.setItemKeys(Column.encodeColumn(lines, Line::itemKey))
                .setQuantities(Column.encodeColumn(lines, Line::quantity))
                .setUnitPrices(Column.encodeColumn(lines, line -> CodedOutputStream.encodeZigZag64(line.unitPrice())));
    }

    public static List<Line> decodeLines(EncodedRequest encoded) {

        Column keys = new Column(encoded.getItemKeys());
        Column quantities = new Column(encoded.getQuantities());
        Column prices = new Column(encoded.getUnitPrices());
        List<Line> lines = new ArrayList<>(quantities.countValues());
        while (keys.hasValue()) {
            lines.add(new Line(
                    keys.readValue(), quantities.readValue(), CodedInputStream.decodeZigZag64(prices.readValue())));
        }
        return lines;
    }

    public static EncodedRequest.Original.Builder encodeOriginal(int store, Identity identity) {
        return EncodedRequest.Original.newBuilder()
                .setStore(store)
                .setTill(identity.till())
                .setSequence(identity.sequence());
    }

    private static EncodedRequest.GiftCard.Builder encodeGiftCard(Operation.GiftCardAmount giftCard) {
        return EncodedRequest.GiftCard.newBuilder()
                .setKey(giftCard.key())
                .setCodeSuffix(giftCard.codeSuffix())
                .setAmount(giftCard.amount());
    }

    private static void encodeGiftCards(EncodedRequest.Builder encoded, List<Operation.GiftCardAmount> giftCards) {
        for (Operation.GiftCardAmount giftCard : giftCards) {
            if (encoded.hasGiftCard()) {
                encoded.addFurtherGiftCards(encodeGiftCard(giftCard));
            } else {
                encoded.setGiftCard(encodeGiftCard(giftCard));
            }
        }
    }

    public static List<Operation.GiftCardAmount> decodeGiftCards(EncodedRequest encoded) {
        return encoded.hasGiftCard()
                ? Stream.concat(Stream.of(encoded.getGiftCard()), encoded.getFurtherGiftCardsList().stream())
                        .map(RequestCodec::decodeGiftCard)
                        .toList()
                : List.of();
    }

    private static Operation.GiftCardAmount decodeGiftCard(EncodedRequest.GiftCard giftCard) {
        return new Operation.GiftCardAmount(giftCard.getKey(), giftCard.getCodeSuffix(), giftCard.getAmount());
    }
}
