package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.StockObservation;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyRangeSumsTest {
    @Test
    void eachKeyOccursOnceWithTheSumsOfAllParts() {
        Random random = new Random(1);
        KeySumsBuilder expected = new KeySumsBuilder();
        KeyRangeSums sums = KeyRangeSums.EMPTY;
        for (int partIndex = 0; partIndex < 50; partIndex++) {
            KeySumsBuilder part = new KeySumsBuilder();
            part.addStockChange(random.nextInt(40), -1);
            part.addCount(
                    StockObservation.newBuilder().setKey(random.nextInt(40)).setQuantity(random.nextInt(9)));
            part.addSpent(Keys.ofGiftCard(random.nextInt(20)), 5);
            expected.addAll(part.build());
            sums = sums.add(part.build(), 7);
        }

        KeySumsBuilder actual = new KeySumsBuilder();
        sums.ranges().forEach(actual::addAll);
        assertThat(actual.build()).isEqualTo(expected.build());
        assertThat(sums.getKeyCount()).isEqualTo(expected.getKeyCount());
        assertThat(sums.ranges()).allMatch(range -> range.getKeyCount() <= 7);
    }
}
