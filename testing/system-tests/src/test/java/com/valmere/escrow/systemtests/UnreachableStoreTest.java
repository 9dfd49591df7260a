package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A command completes its work on the other stores, and never reports success for a store that it cannot reach. */
@ExtendWith(ChainExtension.class)
class UnreachableStoreTest {
    @Test
    @DedicatedChain(storeCount = 2)
    void resyncRepairsTheOtherStoresAndFails(TestChain chain) throws IOException {
        chain.getCluster().killNodes(NodeId.ofStore(2, 1).getGroupMembers());

        assertThat(chain.runCommand("store", "resync").requireFailure(1)).contains("these stores do not answer: 2");

        assertThat(Generations.getGeneration(chain.getHubs().getStore(1).mergedPosition()))
                .isPositive();
    }

    @Test
    @DedicatedChain(storeCount = 2)
    void retirementAfterAForcedOneFailsWhileTheStoreIsCutOff(TestChain chain) throws IOException {
        chain.partitionStore(2);
        chain.runCommand("store", "retire", "--store", 2, "--force").requireSuccess();

        assertThat(chain.runCommand("store", "retire", "--store", 2, "--timeout-s", 0)
                        .requireFailure(1))
                .contains("has not yet returned its slices and history");

        chain.runCommand("store", "retire", "--store", 2, "--lost").requireSuccess();
    }
}
