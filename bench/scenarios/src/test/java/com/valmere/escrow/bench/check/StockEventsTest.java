package com.valmere.escrow.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.check.StockEvents.FalseRefusals;
import com.valmere.escrow.bench.check.StockEvents.ShortLine;
import com.valmere.escrow.traffic.Product;
import java.util.List;
import org.junit.jupiter.api.Test;

class StockEventsTest {
    private static final int ORDINARY = 0;
    private static final int SCARCE = 1;
    private static final List<Product> PRODUCTS =
            List.of(new Product("milk", false, 1_000, false), new Product("truffle", false, 2, true));

    @Test
    void refusalIsFalseOnlyIfTheChainHadEveryShortLineAtThatTime() {
        StockEvents events = new StockEvents();
        events.addChange(40, SCARCE, 1);
        events.addChange(20, SCARCE, -2);
        events.addRefusal(50, List.of(new ShortLine(SCARCE, 2, 0)));
        events.addRefusal(30, List.of(new ShortLine(SCARCE, 1, 0), new ShortLine(ORDINARY, 1, 0)));
        events.addRefusal(10, List.of(new ShortLine(SCARCE, 1, 0)));
        events.addRefusal(60, List.of(new ShortLine(ORDINARY, 5, 0)));

        FalseRefusals refusals =
                events.countFalseRefusals(new ItemTotals(new long[] {1_000, 2}, new long[2]), PRODUCTS);

        assertThat(refusals).isEqualTo(new FalseRefusals(2, 3, 2));
    }
}
