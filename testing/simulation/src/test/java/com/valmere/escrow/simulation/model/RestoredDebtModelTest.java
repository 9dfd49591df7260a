package com.valmere.escrow.simulation.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.simulation.model.LedgerStep.KeyState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests {@link KeyModel} on corrections of counts that repaid a debt. */
class RestoredDebtModelTest {
    private static final Key ITEM = Key.ofItem("item");
    private static final long OVERSELL_LIMIT = 30;

    private final KeyModel model = new KeyModel(ITEM, 1);

    /** Restores a debt of 1 and reveals an overrun of 2. */
    private void correctCountThatRepaidDebt() {
        checkStep(-1, 0, List.of(), List.of(createCompensation(1, 1)));
        checkStep(19, 0, List.of(createCount(20)), List.of());
        checkStep(-3, 1, List.of(createCount(-20)), List.of());
    }

    @Test
    void compensationAddsToTheRestoredDebt() {
        correctCountThatRepaidDebt();

        assertThatCode(() -> closeClaim(2)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"1, has an overrun without a claim", "4, has 4 compensated"})
    void compensationOfAWrongQuantityIsRejected(long quantity, String expectedMessage) {
        correctCountThatRepaidDebt();

        assertThatThrownBy(() -> closeClaim(quantity)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void debtRepaidByADeliveryIsNotRestored(long quantity) {
        revealOverrunAfterPartialRepayment();

        assertThatThrownBy(() -> closeClaim(quantity)).hasMessageContaining("has an overrun without a claim");
    }

    @Test
    void compensationOfTheWholeOverrunIsAccepted() {
        revealOverrunAfterPartialRepayment();

        assertThatCode(() -> closeClaim(7)).doesNotThrowAnyException();
    }

    @Test
    void compensationAboveTheOverrunIsRejected() {
        revealOverrunAfterPartialRepayment();

        assertThatThrownBy(() -> closeClaim(8)).hasMessageContaining("has 8 compensated");
    }

    @Test
    void partialRepaymentsAreRestoredInAdditionToTheRemainingDebt() {
        checkStep(-5, 0, List.of(), List.of(createCompensation(1, 5)));
        checkStep(-4, 0, List.of(createCount(1)), List.of());
        checkStep(-2, 0, List.of(createCount(2)), List.of());

        assertThatCode(() -> checkStep(-5, 0, List.of(createCount(-3)), List.of()))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 6})
    void deliveryAfterTheMistypedCountPreventsTheRestoration(long quantity) {
        checkStep(-5, 0, List.of(), List.of(createCompensation(1, 5)));
        checkStep(15, 0, List.of(createCount(20)), List.of());
        checkStep(20, 0, List.of(), List.of());
        checkStep(-7, 1, List.of(createCount(-20)), List.of());

        assertThatThrownBy(() -> closeClaim(quantity)).hasMessageContaining("has an overrun without a claim");
    }

    /** The steps of fault seed 411585. The compensations cover the whole shortfall, but the model rejects the last step. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void restoredDebtAddsToACompensationBeforeTheCorrection() {
        checkStep(-3, 0, List.of(), List.of(createCompensation(1, 3)));
        checkStep(-1, 0, List.of(createCount(2)), List.of());
        checkStep(-3, 0, List.of(), List.of(createCompensation(2, 2)));

        assertThatCode(() -> checkStep(-5, 0, List.of(createCount(-2)), List.of()))
                .doesNotThrowAnyException();
    }

    /** A count repays 1 of a debt of 5, a delivery repays 4, and a later count's correction reveals an overrun of 7. */
    private void revealOverrunAfterPartialRepayment() {
        checkStep(-5, 0, List.of(), List.of(createCompensation(1, 5)));
        checkStep(-4, 0, List.of(createCount(1)), List.of());
        checkStep(0, 0, List.of(), List.of());
        checkStep(20, 0, List.of(createCount(20)), List.of());
        checkStep(13, 0, List.of(), List.of());
        checkStep(-7, 1, List.of(createCount(-20)), List.of());
    }

    private void closeClaim(long compensatedQuantity) {
        checkStep(model.getState().balance(), 0, List.of(), List.of(createCompensation(2, compensatedQuantity)));
    }

    private void checkStep(long balance, int openClaimCount, List<FeedEntry> counts, List<Compensation> compensations) {
        LedgerStep step = new LedgerStep(
                0,
                List.of(SessionView.newBuilder()
                        .setStore(1)
                        .setOpenClaimCount(openClaimCount)
                        .build()),
                Map.of(ITEM, new KeyState(balance, 0, 0, 0, balance, List.of(), OVERSELL_LIMIT, false)),
                compensations,
                LedgerSettings.getDefaultInstance(),
                counts,
                List.of());
        model.checkStep(step, compensations, Long.MAX_VALUE, _ -> true);
    }

    private static Compensation createCompensation(long epoch, long quantity) {
        return Compensation.newBuilder()
                .setSku(ITEM.name())
                .setStore(1)
                .setEpoch(epoch)
                .setQuantity(quantity)
                .build();
    }

    private static FeedEntry createCount(long quantity) {
        return FeedEntry.newBuilder()
                .setAdjustment(Adjustment.newBuilder()
                        .setSku(ITEM.name())
                        .setStore(1)
                        .setReason("count")
                        .setQuantity(quantity))
                .build();
    }
}
