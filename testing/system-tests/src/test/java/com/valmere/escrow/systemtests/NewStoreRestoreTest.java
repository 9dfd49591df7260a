package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Restores the hubs after the opening of a store. */
@StartsChain
class NewStoreRestoreTest extends RunbookFixture {
    @Test
    void stockImportOfANewStoreSurvivesAndIsRepeatable() throws IOException {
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

        destroyAndRestoreHubs();
        assertRestoreIsComplete();

        assertThat(getHubs().getItem(SCARCE_SKU).onHand()).isEqualTo(expectedOnHand);
        hosts.runAsOperator(importCommand);
        assertThat(getHubs().getItem(SCARCE_SKU).onHand()).isEqualTo(expectedOnHand);
    }
}
