package com.valmere.escrow.store.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredBacklogSumsTest {
    /** The shard subtracts {@code settledSpent} from net sales, so a gross value would hide the sales of a later cut. */
    @Test
    void settledSpentExcludesUnsoldUnits() {
        long key = Keys.ofItem(0, 1, 1);
        RestoredBacklogSums restoredSums = new RestoredBacklogSums(1, Long2LongMaps.EMPTY_MAP);
        LogRecord settledRecord = LogRecord.newBuilder().setPosition(1).build();
        KeySumsBuilder sums = new KeySumsBuilder();

        restoredSums.addEffect(sums, settledRecord, Effects.Sum.SPENT, key, 5);
        restoredSums.addEffect(sums, settledRecord, Effects.Sum.UNSOLD, key, 2);

        List<Long> settledQuantities = new ArrayList<>();
        KeySumsReader.forEach(sums.build(), sum -> settledQuantities.add(sum.settledSpent));
        assertThat(settledQuantities).containsExactly(3L);
    }

    @Test
    void theUncoveredUnitsOfAConnectedTransferAreNoSalesOfACut() {
        long key = Keys.ofItem(0, 1, 1);
        RestoredBacklogSums restoredSums = new RestoredBacklogSums(0, Long2LongMaps.EMPTY_MAP);
        LogRecord.Builder record = LogRecord.newBuilder().setPosition(1);
        record.getOutcomeBuilder().setMode(SessionMode.SESSION_MODE_CONNECTED);
        KeySumsBuilder sums = new KeySumsBuilder();

        restoredSums.addEffect(sums, record.build(), Effects.Sum.SPENT, key, 4);
        restoredSums.addEffect(sums, record.build(), Effects.Sum.OVERDRAFT, key, 2);

        List<Long> connectedQuantities = new ArrayList<>();
        KeySumsReader.forEach(sums.build(), sum -> connectedQuantities.add(sum.connectedSpent));
        assertThat(connectedQuantities).containsExactly(6L);
    }
}
