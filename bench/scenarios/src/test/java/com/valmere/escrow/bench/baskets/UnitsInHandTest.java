package com.valmere.escrow.bench.baskets;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Line;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two stores have a record of 5 each, and a found limit of 12. */
class UnitsInHandTest {
    private static final int PRODUCT = 0;

    private final UnitsInHand units = new UnitsInHand(12);

    UnitsInHandTest() {
        units.setRecords(1, List.of(createLine(5)));
        units.setRecords(2, List.of(createLine(5)));
    }

    @ParameterizedTest
    @CsvSource({"6, true, 1, 6", "30, true, 12, 12", "5, true, 0, 5", "6, false, 0, 0"})
    void unitsInHandBeyondTheRecordGetNoBackorderUpToTheLimit(
            long quantity, boolean isInHand, long minUnits, long maxUnits) {
        units.addSale(1, createLine(quantity), true, isInHand);

        assertThat(List.of(units.getMinUnits(PRODUCT), units.sumMaxUnits(PRODUCT)))
                .containsExactly(minUnits, maxUnits);
    }

    @Test
    void foundUnitsAreNotBeyondTheRecord() {
        units.addSale(1, createLine(9), true, true);
        units.addFind(1, PRODUCT, 3, true);

        assertThat(units.getMinUnits(PRODUCT)).isEqualTo(1);
    }

    @Test
    void aStoreThatSoldWithinItsRecordCanBeChargedWithTheWholeOverrun() {
        units.addSale(1, createLine(9), true, true);
        units.addSale(2, createLine(5), true, true);

        assertThat(units.getMinUnits(PRODUCT)).isZero();
    }

    private static Line createLine(long quantity) {
        return new Line(PRODUCT, quantity, Line.NO_PRICE);
    }
}
