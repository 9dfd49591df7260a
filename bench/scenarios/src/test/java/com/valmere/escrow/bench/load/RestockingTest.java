package com.valmere.escrow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.check.ItemTotals;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.SalesPlan;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestockingTest {
    private final Chain chain = new SimulatedChain(1, 2, 2);

    @Test
    void everyRunStartsWithItsOwnShelves() {
        for (int saleCount : List.of(1_000, 5_000, 100)) {
            Traffic traffic = Traffic.createSynthetic(1, 2, 1, 100, 0, OperationMix.SALES_ONLY)
                    .withShelves(_ -> new SalesPlan(saleCount, Duration.ZERO));

            Restocking.importAndStock(chain, traffic, _ -> {});

            assertThat(ItemTotals.readLedger(chain, traffic.getProducts()).balances())
                    .containsExactly(traffic.getProducts().stream()
                            .mapToLong(Product::stock)
                            .toArray());
        }
    }
}
