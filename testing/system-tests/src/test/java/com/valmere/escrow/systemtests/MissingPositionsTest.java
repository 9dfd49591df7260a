package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The hubs have recorded positions of store 1 that no log has, as they do in a resync from too old a backup. */
@ExtendWith(ChainExtension.class)
class MissingPositionsTest {
    @Test
    @DedicatedChain
    void salvageThatRestartsNoStoreFailsUntilTheMissingPositionsAreAccepted(TestChain chain) {
        putMissingRange(chain);

        assertThat(chain.runCommand("store", "salvage").requireFailure(1))
                .contains("the stores [1] have positions that neither the hubs nor any log has");

        assertThat(chain.runCommand("audit", "--timeout-s", "1").toString())
                .contains("store 1 has positions", "is incomplete")
                .doesNotContain("Start the stopped nodes", "escrow store rebuild");

        chain.runCommand("store", "salvage", "--accept-missing").requireSuccess();
        assertThat(chain.runCommand("store", "salvage").requireSuccess()).contains("Nothing to salvage");
        chain.runCommand("audit").requireSuccess();
    }

    @Test
    @DedicatedChain
    void missingPositionsOfARetiredStoreFailTheAuditUntilTheyAreAccepted(TestChain chain) {
        putMissingRange(chain);
        chain.runCommand("store", "retire", "--store", "1").requireSuccess();
        chain.runCommand("audit", "--timeout-s", "1").requireFailure(1);

        chain.runCommand("store", "salvage", "--accept-missing").requireSuccess();

        chain.runCommand("audit").requireSuccess();
    }

    private static void putMissingRange(TestChain chain) {
        chain.getHubs()
                .api()
                .sendRequest("PUT", "/v1/stores/1/missing-range?after=1&last=24", null)
                .requireSuccess();
    }
}
