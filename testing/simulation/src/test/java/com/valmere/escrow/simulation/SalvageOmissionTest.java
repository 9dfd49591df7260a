package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A salvage reports the data that it cannot compare with the history. */
class SalvageOmissionTest extends SalvageFixture {
    @Test
    void nodesThatDoNotAnswerAreReportedAsNotExamined() {
        assertThat(listOmissions()).isEmpty();
        List<NodeId> stoppedNodes = Stream.concat(
                        Stream.of(STORE_NODES.getFirst()), ApiClient.getStoreNodes(2).stream())
                .toList();
        stoppedNodes.forEach(node -> simulator.getHost(node).crash());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(salvage.diagnoseStores(STORES))
                .flatMap(Diagnosis::silentNodes)
                .isEqualTo(stoppedNodes);
        assertThat(listOmissions()).singleElement().asString().startsWith("store 2 has no node that answers");
        assertThat(listFindings()).isEmpty();
    }

    @Test
    void saleOfAnOldCopyInPrunedHistoryIsListed() throws IOException {
        // An equal hash does not prove an equal request.
        forkStore(() -> sellItems(1, 10), () -> {
            lastSequence = 0;
            sellItems(1, 10);
        });
        shiftWallClocks(listHubNodes(), 10);
        assertThat(pruneHistory(7)).isOne();
        simulator.runFor(COMPACTION_TIME_MS);

        salvageStore();

        assertThat(listUnconfirmedSequences()).containsExactly(1L);
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("the log of store 1");
    }

    private List<String> listOmissions() {
        return salvage.diagnoseStores(STORES).stream()
                .flatMap(Diagnosis::describeOmissions)
                .toList();
    }
}
