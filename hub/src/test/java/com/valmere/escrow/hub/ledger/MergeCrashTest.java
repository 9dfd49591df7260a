package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog is merged exactly once, wherever a crash interrupts it. */
class MergeCrashTest {
    private static final long ACCOUNT = Keys.ofAccount("1000");

    /** Several batches of the merge in each of three fragments. */
    private static final int ACCOUNT_COUNT = 500;

    private static final int FRAGMENT_KEY_COUNT = 200;

    private final ModelChain chain = new ModelChain(3);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aRestoredReplicaMergesRepeatedReportsOnce(int reportCountBeforeCrash) throws IOException {
        long key = chain.addDeliveredItem(2, 2, 26);
        ModelStore store = chain.getStore(1);
        chain.cutStore(store);
        assertThat(chain.sellUnits(chain.getStore(3), key, 30)).isTrue();
        assertThat(store.spend(key, 2)).isTrue();
        LongStream.range(0, ACCOUNT_COUNT).forEach(offset -> store.credit(ACCOUNT + offset, 10, false));
        List<Report> reports = createBacklog(store);
        assertThat(reports).hasSize(4);

        reports.subList(0, reportCountBeforeCrash).forEach(chain::mergeReport);
        chain.followers.add(chain.restoreCopy());
        reports.forEach(chain::mergeReport);
        store.applyReply(chain.createReply(store));
        chain.healStore(store);

        assertThat(LongStream.range(0, ACCOUNT_COUNT)
                        .map(offset -> chain.getBalance(ACCOUNT + offset).getBalance()))
                .containsOnly(10L);
        assertThat(chain.getCompensations())
                .extracting(Compensation::getQuantity)
                .containsExactly(2L);
        assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
    }

    /** Returns the fragments, and the report that begins the epoch. */
    private static List<Report> createBacklog(ModelStore store) {
        store.beginRecovery();
        Report whole = store.createReport(Integer.MAX_VALUE);
        List<Report> reports = new ArrayList<>(
                KeyRangeSums.EMPTY.add(whole.getSums(), FRAGMENT_KEY_COUNT).createReports(whole));
        reports.add(whole.toBuilder()
                .clearSums()
                .setStartPosition(whole.getEndPosition())
                .build());
        return reports;
    }
}
