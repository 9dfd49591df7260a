package com.valmere.escrow.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.WriteOffReason;
import com.valmere.escrow.store.wire.EncodedRequest;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestCodecTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @EnumSource
    void everyRequestSurvivesARoundTrip(OperationType type) throws InvalidProtocolBufferException {
        for (int i = 0; i < 300; i++) {
            TillRequest request =
                    new TillRequest(createIdentity(), createOperation(type), pickOrNull(""), pickOrNull("2027-01-07"));

            EncodedRequest encoded =
                    EncodedRequest.parseFrom(RequestCodec.encodeRequest(request).toByteString());

            assertThat(RequestCodec.decodeRequest(encoded)).isEqualTo(request);
            assertThat(RequestCodec.getType(encoded)).isEqualTo(type);
        }
    }

    private Operation createOperation(OperationType type) {
        Operation.GiftCardAmount card = new Operation.GiftCardAmount(random.nextLong(), "9XYZ", createQuantity());
        Operation.OriginalSale original = new Operation.OriginalSale(random.nextInt(1, 65_536), createIdentity());
        return switch (type) {
            case SALE ->
                new Operation.Sale(
                        createLines(),
                        random.nextLong(),
                        createQuantity(),
                        createQuantity(),
                        pickOrNull(card),
                        random.nextBoolean());
            case VOID -> new Operation.VoidSale(createIdentity());
            case RETURN ->
                new Operation.Return(
                        createLines(),
                        random.nextLong(),
                        createQuantity(),
                        random.nextBoolean(),
                        pickOrNull(original),
                        createQuantity(),
                        Collections.nCopies(random.nextInt(3), card));
            case DELIVERY ->
                new Operation.Delivery(
                        createLines(),
                        DeliveryReason.of(random.nextBoolean(), random.nextBoolean()),
                        Collections.nCopies(
                                random.nextInt(3), new PendingLine("tea", createQuantity(), createQuantity() - 1)),
                        pickOrNull(createIdentity()));
            case WRITE_OFF ->
                new Operation.WriteOff(
                        createLines(),
                        List.of(WriteOffReason.values()).get(random.nextInt(WriteOffReason.values().length)));
            case COUNT -> new Operation.Count(createLines());
            case ITEM_BLOCK -> new Operation.ItemBlock(createLines(), random.nextBoolean());
            case ACCOUNT_SIGNUP -> new Operation.AccountSignup(random.nextLong());
            case GIFT_CARD_ISSUE -> new Operation.GiftCardIssue(card);
            case SUPPLIER_CHARGE -> new Operation.SupplierCharge("laiterie é", createQuantity());
            case POINT_ADJUSTMENT, ACCOUNT_BLOCK, GIFT_CARD_LOAD, GIFT_CARD_TRANSFER, GIFT_CARD_BLOCK ->
                new BalanceOperation(
                        Stream.of(BalanceOperation.Kind.values())
                                .filter(kind -> kind.getType() == type)
                                .findFirst()
                                .orElseThrow(),
                        new BalanceOperation.Party(random.nextLong(), "9XYZ"),
                        new BalanceOperation.Party(random.nextLong(), "1234"),
                        createQuantity());
        };
    }

    private List<Line> createLines() {
        return Stream.generate(() -> new Line(random.nextLong(1L << 32), createQuantity(), createQuantity() - 1))
                .limit(random.nextInt(5))
                .toList();
    }

    private Identity createIdentity() {
        return new Identity("till " + random.nextInt(), random.nextLong(Long.MAX_VALUE) >> random.nextInt(64));
    }

    private long createQuantity() {
        return random.nextLong(Limits.MAX_QUANTITY) >> random.nextInt(48);
    }

    private <T> T pickOrNull(T value) {
        return random.nextBoolean() ? value : null;
    }
}
