package com.valmere.escrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.client.Operation.Count;
import com.valmere.escrow.client.Operation.GiftCardPayment;
import com.valmere.escrow.client.Operation.Sale;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import tools.jackson.databind.json.JsonMapper;

/** A till saves its requests with a mapper of its own, and sends what it reads back. */
class SavedRequestTest {
    private static final JsonMapper MAPPER = JsonMapper.shared();
    private static final Identity IDENTITY = new Identity("7", 3);
    private static final List<Line> LINES = List.of(new Line("tea", 2), new Line("milk", 1, 99L));
    private static final List<GiftCardPayment> PAYMENTS = List.of(new GiftCardPayment("A", 1));
    private static final List<Operation> OPERATIONS = List.of(
            Sale.of(LINES),
            Sale.of(LINES).withPoints("1001", 3, 4).withGiftCard("A", 5).withGoodsInHand(),
            Sale.ofOrder(LINES).withReplacedOrder(IDENTITY).withGiftCards(PAYMENTS),
            new Operation.VoidSale(IDENTITY),
            Operation.Return.of(LINES).withoutRestock().withGiftCard("A", 5),
            Operation.Return.of(LINES)
                    .withOriginal(2, IDENTITY)
                    .withReversedPoints("1001", 3)
                    .withRestoredPoints("1001", 4)
                    .withGiftCards(PAYMENTS),
            Operation.Delivery.of(LINES),
            Operation.Delivery.ofTransfer(LINES, 2),
            new Operation.WriteOff(LINES),
            Operation.WriteOff.ofTransfer(LINES, 2),
            new Count(LINES),
            Count.ofNewCount(LINES),
            Count.ofCorrection(IDENTITY, LINES),
            new Operation.AccountSignup("1001"),
            Operation.GiftCardIssue.withRandomSecret(5),
            Operation.GiftCardIssue.ofEmptyCard(),
            Operation.GiftCardIssue.ofPreprintedCard("A", 5),
            Operation.PointAdjustment.ofTransfer("1001", 3, "1002"),
            Operation.PointAdjustment.ofClosure("1001", 0),
            new Operation.AccountBlock("1001"),
            new Operation.GiftCardLoad("A", 5),
            Operation.GiftCardBlock.ofCode("A"),
            Operation.GiftCardBlock.ofKey("B").createTransfer("C", 5),
            new Operation.ItemBlock(List.of("tea"), false),
            new Operation.SupplierCharge("dairy", 5));

    @Test
    void samplesCoverEveryOperation() {
        assertThat(OPERATIONS).<Object>map(Object::getClass).contains((Object[])
                Operation.class.getPermittedSubclasses());
    }

    @ParameterizedTest
    @FieldSource("OPERATIONS")
    void savedOperationIsEqual(Operation operation) {
        assertThat(MAPPER.readValue(MAPPER.writeValueAsString(operation), operation.getClass()))
                .isEqualTo(operation);
    }

    @ParameterizedTest
    @FieldSource("OPERATIONS")
    void savedRequestIsEqual(Operation operation) {
        Request request = new Request(IDENTITY, operation, "receipt-1", "2027-01-31");

        assertThat(MAPPER.readValue(MAPPER.writeValueAsString(request), Request.class))
                .isEqualTo(request);
    }

    @Test
    void loadsOperationsThatRelease040Saved() {
        assertThat(MAPPER.readValue("{\"lines\":[],\"corrects\":null}", Count.class))
                .isEqualTo(new Count(List.of()));
        assertThat(MAPPER.readValue("{\"lines\":[],\"corrects\":{\"till\":\"7\",\"sequence\":3}}", Count.class))
                .isEqualTo(Count.ofCorrection(IDENTITY, List.of()));
        assertThat(MAPPER.readValue("""
                {"lines":[],"account":null,"earnPoints":0,"redeemPoints":0,"giftCard":null,"replaces":null,"giftCards":null}""", Sale.class)).isEqualTo(Sale.of(List.of()));
    }
}
