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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests {@link KeyModel} on a correction that restores a debt of 1 and reveals an overrun of 2. */
class RestoredDebtModelTest {
    private static final Key ITEM = Key.ofItem("item");
    private static final long OVERSELL_LIMIT = 3;

    private final KeyModel model = new KeyModel(ITEM, 1);

    @BeforeEach
    void correctCountThatRepaidDebt() {
        checkStep(-1, 0, List.of(), List.of(createCompensation(1, 1)));
        checkStep(19, 0, List.of(createCount(20)), List.of());
        checkStep(-3, 1, List.of(createCount(-20)), List.of());
    }

    @Test
    void compensationAddsToTheRestoredDebt() {
        assertThatCode(() -> closeClaim(2)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({"1, has an overrun without a claim", "4, has 4 compensated"})
    void compensationOfAWrongQuantityIsRejected(long quantity, String expectedMessage) {
        assertThatThrownBy(() -> closeClaim(quantity)).hasMessageContaining(expectedMessage);
    }

    private void closeClaim(long compensatedQuantity) {
        checkStep(-3, 0, List.of(), List.of(createCompensation(2, compensatedQuantity)));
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
