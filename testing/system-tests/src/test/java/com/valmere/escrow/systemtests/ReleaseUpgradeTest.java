package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.systemtests.harness.PreviousRelease;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades a chain of each release before 0.4.0. */
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
@ParameterizedClass
@EnumSource(value = PreviousRelease.class, to = "VERSION_3")
class ReleaseUpgradeTest extends UpgradeFixture {
    @Parameter
    private PreviousRelease release;

    @Override
    PreviousRelease getRelease() {
        return release;
    }

    @BeforeEach
    void recordBacklogs() throws IOException {
        recordPartitionedOperations();
    }

    @Test
    @StartsChain
    void hubsAreMigratedAndStoresUpgradedWhileTillsSell() throws IOException {
        List<Receipt> sales = new ArrayList<>();
        try (SalesLoad load = startSales()) {
            migrateHubsHostByHost(load);
            if (release == PreviousRelease.VERSION_3) {
                upgradeStoresNodeByNode(load);
            }
            sales.addAll(load.stopTills());
        }
        if (release != PreviousRelease.VERSION_3) {
            restartStoresOnThisBuild();
        }
        try (SalesLoad load = startSales()) {
            // Any command moves a cut-off store to version 3, but it reaches version 4 only once it is connected.
            Map<String, ?> writeOff = Map.of("lines", createLines("gouda", 1), "reason", "expired");
            assertThat(createTill(3).postOperation("/v1/write-offs", writeOff).getProblemCode())
                    .isEqualTo("upgrade_incomplete");
            reconnectStore(3);
            waitForCurrentVersion();
            load.waitForProgress();
            sales.addAll(load.stopTills());
        }

        runEscrow("backup", "enable", "--url", "file:" + directory.resolve("repository"));
        assertDataIsIntact(sales);
        assertNewFeaturesWork();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @StartsChain
    void stoppedChainStartsOnThisBuild(boolean isKilled) throws IOException {
        List<Receipt> sales;
        try (SalesLoad load = startSales()) {
            load.waitForProgress();
            sales = load.stopTills();
        }
        if (isKilled) {
            cluster.killNodes(client.getDeployment().nodes().stream()
                    .map(NodePlacement::id)
                    .toList());
        }
        runPreviousEscrow("cluster", "down");

        runEscrow("cluster", "up", "--old-lib", release.findMigrationLibrary());

        waitForCurrentVersion();
        assertDataIsIntact(sales);
        assertNewFeaturesWork();
        // Each store's log now has commands of two versions.
        cluster.killAll();
        runEscrow("cluster", "up");
        assertCleanAudit();

        ItemDocument expected = hubs.getItem("gouda");
        cluster.killNodes(listHubNodes(TestChain.HUBS));
        runEscrow("cluster", "restore");
        runEscrow("cluster", "up");
        assertCleanAudit();
        assertThat(hubs.getItem("gouda").onHand()).isEqualTo(expected.onHand());
    }
}
