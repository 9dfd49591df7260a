package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restores the hubs from a backup that precedes the opening of a store. */
@StartsChain
class NewStoreRestoreTest extends RunbookFixture {
    @Test
    void stockImportOfANewStoreIsRepeatableBeforeTheMerge() throws IOException {
        List<String> backedUpHosts = HUB_HOSTS.subList(0, 2);
        for (String host : backedUpHosts) {
            hosts.runOnHosts(List.of(host), readRunbook("Back up the hubs").getFirst());
        }
        hosts.runAsOperator(readRunbook("Open a store").getFirst());
        reopenClient();
        installFiles(STORE_2_HOSTS);
        formatAndStart(STORE_2_HOSTS);
        waitForMode(2, "connected");
        Files.writeString(
                hosts.getOperatorDirectory().root().resolveSibling("stock.csv"), "store,sku,stock\n2,kettle,100\n");
        String importCommand = "escrow import stock --dir chain stock.csv";
        hosts.runAsOperator(importCommand);
        getHubs().waitForPropagation();
        createTill(2).sellItem(SCARCE_SKU, 20);
        waitUntilMerged(2);
        long expectedOnHand = getHubs().getItem(SCARCE_SKU).onHand();

        for (String host : HUB_HOSTS) {
            hosts.destroyHost(host);
        }
        List<String> restoreSteps = readRunbook("Restore the hubs");
        installFiles(HUB_HOSTS);
        hosts.runOnHosts(backedUpHosts, restoreSteps.get(0));
        hosts.runOnHosts(HUB_HOSTS, readDeployStep(START_STEP));
        hosts.runAsOperator(restoreSteps.get(1).strip() + " --catalog-only");
        hosts.runAsOperator(importCommand);
        hosts.runAsOperator(restoreSteps.get(1));

        assertThat(getHubs().getItem(SCARCE_SKU).onHand()).isEqualTo(expectedOnHand);
        assertThat(hosts.runAsOperator(restoreSteps.get(2))).contains("Audit passed");
    }
}
