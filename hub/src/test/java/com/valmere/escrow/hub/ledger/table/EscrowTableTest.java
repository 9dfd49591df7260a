package com.valmere.escrow.hub.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EscrowTableTest {
    private record Store(int getStore, BitSet getSharedItems) implements Holder {
        Store(int number) {
            this(number, new BitSet());
        }
    }

    private final EscrowTable table = new EscrowTable(1, 1);
    private final Store first = new Store(1);

    @Test
    void aViewFindsItsCellAfterAnotherViewHasMovedIt() {
        Item item = table.addItem();
        item.setHeld(first, 7);
        IntStream.range(2, 100).forEach(store -> table.getItem(0).setHeld(new Store(store), 1));

        item.setHeld(first, item.getHeld(first) + 1);

        assertThat(table.getItem(0).getHeld(first)).isEqualTo(8);
        assertThat(item.hasConsistentTotals()).isTrue();
    }

    @Test
    void twoViewsAgreeWhileAFrozenCopyKeepsTheOldValues() {
        table.addItem().setHeld(first, 7);
        EscrowTable frozen = table.freeze();
        Item reader = table.getItem(0);
        assertThat(reader.getHeld(first)).isEqualTo(7);

        table.getItem(0).setHeld(first, 9);

        assertThat(List.of(reader.getHeld(first), reader.getTotalHeld())).containsOnly(9L);
        assertThat(List.of(frozen.getItem(0).getHeld(first), frozen.getItem(0).getTotalHeld()))
                .containsOnly(7L);
    }

    @ParameterizedTest
    @ValueSource(ints = {Cells.HELD, Cells.STANDBY, Cells.STOCK})
    void aCellThatDriftsFromItsTotalIsDetected(int field) {
        Item item = table.addItem();
        item.addStock(first, 5);
        item.setCellField(field, item.getCellField(field) + 1);

        assertThatIllegalStateException()
                .isThrownBy(() -> item.checkInvariant(item.hasConsistentTotals(), "totals"))
                .withMessageStartingWith("key 0 violates 'totals'");
    }

    @Test
    void anImpossibleSliceOrDebtIsRefused() {
        Item item = table.addItem();
        item.addBalance(-3, 0);

        assertThatIllegalStateException().isThrownBy(() -> item.setHeld(first, -1));
        assertThatIllegalStateException().isThrownBy(() -> item.setStandby(first, 1));
        assertThatIllegalStateException().isThrownBy(() -> item.setDebt(4));
    }
}
