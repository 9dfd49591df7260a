package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.systemtests.harness.StartsChain;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs the runbooks of a chain without a repository. */
@StartsChain
class OldCopyRestoreTest extends RunbookFixture {
    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void salesAfterTheCopyComeBackFromTheStore() throws IOException {
        List<String> copiedHosts = HUB_HOSTS.subList(0, 2);
        for (String host : copiedHosts) {
            hosts.runOnHosts(List.of(host), readRunbook("Copy the hubs").getFirst());
        }
        waitForMode(1, "connected");
        ItemDocument expected = recordWritesBeforeHubLoss();

        for (String host : HUB_HOSTS) {
            hosts.destroyHost(host);
        }
        List<String> steps = readRunbook("Restore from an old copy");
        installFiles(HUB_HOSTS);
        hosts.runOnHosts(copiedHosts, steps.getFirst());
        hosts.runOnHosts(HUB_HOSTS, readDeployStep(START_STEP));
        waitUntilAsserted(() -> assertThat(
                        hosts.runCommand("escrow backup status --dir chain").requireFailure(1))
                .contains("waits for 'escrow backup finish-restore'")
                .doesNotContain("waits for the stores"));
        waitForMode(1, "connected");
        hosts.runAsOperator(IMPORT_NEW_ITEMS);

        assertThat(hosts.runAsOperator(steps.getLast())).contains("Audit passed");
        assertWritesSurvivedHubLoss(expected);
        assertThat(getHubs().listCompensations()).isEmpty();
    }
}
