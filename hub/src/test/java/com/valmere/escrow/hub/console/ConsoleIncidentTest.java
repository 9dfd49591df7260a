package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;
import tools.jackson.databind.JsonNode;

/** Drives the console in Chromium through one incident at a time, each on a new chain of two stores. */
class ConsoleIncidentTest extends ConsoleFixture {
    private List<ScriptedStore> stores;

    @BeforeEach
    void startChain() throws IOException {
        hubs = startHubs(2);
        stores = ScriptedStore.connectStores(hubs.simulator, 2);
        launchItem(FLASH_SKU, "Espresso machine", 1_000);
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    @AfterEach
    void stopChain() {
        browser.driver.get("about:blank");
        bridge.close();
    }

    @Test
    void showsAFailedActionThatFollowsAPageOfAbandonedOnes() {
        addFailedCharges();
        for (JsonNode action :
                hubs.get("/v1/external-actions?state=failed").body().get("external_actions")) {
            hubs.send("POST", "/v1/external-actions/" + action.get("id") + "/resolve", "{'state':'failed'}");
        }

        openConsole();
        browser.waitForText("#action-table", "dairy-1001");
        assertThat(browser.countElements("#action-table tbody tr")).isEqualTo(1);
    }

    @Test
    void equalChargesAreToldApartAndARefreshKeepsTheFocusInItsRow() {
        addChargeInDoubt(1);
        addChargeInDoubt(2);
        JsonNode actions =
                hubs.get("/v1/external-actions?state=in_doubt").body().get("external_actions");
        openConsole();
        browser.waitForText(
                "#action-table tr:nth-child(2)",
                actions.at("/1/idempotency_key").asString());
        WebElement button = browser.driver.findElement(By.xpath("//tr[contains(., 'till 1, sequence 2')]//button"));
        browser.driver.executeScript("arguments[0].focus()", button);

        bridge.runExclusively(() -> {
            resolveAction(actions.get(0));
            addChargeInDoubt(3);
        });
        browser.waitForText("#action-table", "sequence 3");
        assertThat(browser.driver.switchTo().activeElement()).isEqualTo(button);
        assertThat(browser.find("tr:focus-within").getText()).contains("sequence 2");

        bridge.runExclusively(() -> resolveAction(actions.get(1)));
        browser.waitForText("#action-table tbody tr", "sequence 3");
        new Actions(browser.driver).sendKeys(Keys.TAB).perform();
        assertThat(browser.countElements("#account-form :focus")).isEqualTo(1);
    }

    @Test
    void voidedSaleIsMarkedAndItsVoidIsReadable() {
        uploadHistory(stores.getFirst(), true);
        hubs.simulator.runFor(2_000);
        openConsole();

        browser.submitForm("operation-form", "1", "front/3", "1041");
        browser.waitForText("#operation", "voided by till office, sequence 5");
        assertThat(browser.find("#operation .reversed").getText()).contains("earn points");

        browser.submitForm("operation-form", "1", "office", "5");
        browser.waitForText("#operation", "The voided sale");
        assertThat(browser.find("#operation").getText())
                .contains("till front/3, sequence 1041", "Espresso machine 2 units")
                .doesNotContain("{");
    }

    @Test
    void saleOfAStoreThatWasRetiredByForceMayHaveBeenVoided() {
        uploadHistory(stores.getFirst(), false);
        hubs.simulator.runFor(2_000);
        isolateStores(hubs.simulator, store -> store == 1);
        hubs.send("POST", "/v1/stores/1/retire", "{'force':true}");
        openConsole();

        browser.submitForm("operation-form", "1", "front/3", "1041");

        browser.waitForText("#operation", "earn points");
        assertThat(browser.find("#operation").getText()).contains("may have been voided");
    }

    @Test
    void storeThatWasDeclaredLostHasNoEventsToArchive() {
        uploadHistory(stores.getFirst(), false);
        hubs.simulator.runFor(2_000);
        isolateStores(hubs.simulator, store -> store == 1);
        hubs.send("POST", "/v1/stores/1/retire", "{'force':true}");
        assertThat(hubs.send("POST", "/internal/stores/1/rebuild", "{}").status())
                .isEqualTo(200);
        openConsole();

        browser.waitForText("#totals", "Events to archive");
        assertThat(browser.find("#totals").getText()).containsPattern("Events to archive\\s+0\\s");
    }

    @Test
    void lookUpHasItsSubjectAndItsTimeEvenIfItFails() {
        openConsole();
        browser.submitForm("account-form", "77");

        browser.waitForText("#account", "Read at");
        assertThat(browser.find("#account").getText()).containsPattern("Account 77\nRead at [-0-9 :]{19} UTC");
    }

    @Test
    void silenceOutlastsTheShardLeaders() {
        isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(130_000);
        for (int shard = 1; shard <= SimulatedHubs.SHARD_COUNT; shard++) {
            NodeId leader = hubs.awaitLeader(shard);
            hubs.simulator.getHost(leader).crash();
            hubs.startNode(leader);
        }
        hubs.simulator.runFor(7_000);

        openConsole();

        assertThat(browser.find("#store-ranges").getText())
                .containsPattern("2, silent for up to 2 min \\d+ s or longer");
    }

    @Test
    void storeThatSendsItsBacklogIsInRecoveryUntilItIsCutOffAgain() {
        SimulatedNetwork.Cut cut = isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(10_000);
        // Without its script, the store sends no complete report.
        SimulatedHost host = hubs.simulator.getHost(stores.getLast().id);
        host.crash();
        cut.heal();
        Report.Builder report = Report.newBuilder()
                .setStore(2)
                .setShard(1)
                .setEpoch(1)
                .setFormatVersion(FormatVersion.CURRENT)
                .setIsPartial(true)
                .setEndPosition(50_000);
        host.start()
                .network()
                .send(
                        NodeId.ofHub(1, 2),
                        Channel.SESSION,
                        StoreMessage.newBuilder().addReports(report).build().toByteString());
        hubs.simulator.runFor(5_000);

        openConsole();
        browser.waitForText("#store-table", "2 recovery");

        bridge.runExclusively(() -> hubs.simulator.runFor(30_000));
        browser.waitForText("#store-table", "2 partitioned");
    }

    @Test
    void stoppedArchiveNodeIsNoBacklog() {
        uploadHistory(stores.getLast(), false);
        stores.getLast().sell(FLASH_SKU, 1);
        hubs.simulator.runFor(2_000);
        hubs.simulator.getHost(stores.getLast().getGateway()).crash();
        stores.getLast().gatewayHub = 2;
        hubs.simulator.runFor(3_000);

        openConsole();

        assertThat(browser.find("#totals").getText()).contains("Events to archive\n≥ 0");
        browser.waitForText("#store-table tr:nth-child(2) [data-title='To archive']", "unknown");
    }

    @Test
    void voidDoesNotMakeTheSalesRateNegative() {
        ScriptedStore store = stores.getFirst();
        store.sell(FLASH_SKU, 30);
        hubs.simulator.runFor(1_000);
        openConsole();
        browser.submitForm("item-form", FLASH_SKU);
        browser.waitForText("#item", "30 of 1,000 units sold");

        bridge.runExclusively(() -> store.getSession(FLASH_SKU).reportSums(sums -> {
            sums.addCredited(FLASH_KEY, 24);
            sums.addUnsold(FLASH_KEY, 24);
        }));
        browser.waitForText("#item", "6 of 1,000 units sold");
        assertThat(browser.find("#item").getText()).contains("Sold a minute\n0 units");

        bridge.runExclusively(() -> store.sell(FLASH_SKU, 1));
        browser.waitForText("#item", "7 of 1,000 units sold");
        assertThat(browser.find("#item").getText()).containsPattern("Sold a minute\n[1-9]");
    }

    @Test
    void countsOpenActionsBeyondTheFirstPage() {
        addFailedCharges();
        openConsole();

        browser.waitForText("#action-table", "of 1,001 rows");
    }

    @Test
    void warnsThatASaleOfAPartitionedStoreMayBeVoided() {
        uploadHistory(stores.getFirst(), false);
        hubs.simulator.runFor(2_000);
        isolateStores(hubs.simulator, store -> store == 1);
        hubs.simulator.runFor(10_000);
        openConsole();

        browser.submitForm("operation-form", "1", "front/3", "1041");

        browser.waitForText("#operation", "after position 1, so the sale may have been voided");
    }

    @Test
    void salesRateExcludesAMergedBacklog() {
        SimulatedNetwork.Cut cut = isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(10_000);
        openConsole();
        browser.submitForm("item-form", FLASH_SKU);
        browser.waitForText("#item", "Sold a minute\n0 units");

        bridge.runExclusively(() -> {
            cut.heal();
            stores.getLast().beginNewEpoch();
            stores.getLast().sell(FLASH_SKU, 200);
            hubs.simulator.runFor(3_000);
        });

        browser.waitForText("#item", "200 of 1,000 units sold");
        assertThat(browser.find("#item").getText()).doesNotContainPattern("Sold a minute\n[1-9]");
    }

    @Test
    void listsAStoreWithoutStatisticsAsUnknownAndRejectsAnUnknownStore() {
        openConsole();
        browser.waitForText("#refusal-table", "2 unknown unknown unknown");

        browser.submitForm("refusal-form", "9");

        browser.waitForText("#refused-item-table", "Store 9 is not a store of this chain");
    }

    @Test
    void removesThePreviousItemWhileTheHubIsUnavailable() {
        openConsole();
        browser.submitForm("item-form", FLASH_SKU);
        browser.waitForText("#item", "Espresso machine");
        bridge.runExclusively(() -> {
            hubs.simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.HUB && id.replica() == 1);
            hubs.simulator.getHost(NodeId.ofHub(1, 2)).crash();
        });
        browser.waitForText("#banner", "not up to date");

        browser.submitForm("item-form", "other");

        browser.waitForText("#item", "No figures of other");
    }

    @Test
    void stockAtRiskExcludesTheStandbyPartsOfConnectedStores() {
        // A scripted store answers no stock row. The shard itself applies those of a version 3 store.
        stores.forEach(store -> store.formatVersion = FormatVersion.V3);
        hubs.simulator.runFor(10_000);
        hubs.send(
                "POST", "/v1/imports/products", "{'rows':[{'sku':'kettle','name':'Kettle','unit':'each','stock':0}]}");
        hubs.send(
                "POST",
                "/v1/imports/stock",
                "{'rows':[{'store':1,'sku':'kettle','stock':35},{'store':2,'sku':'kettle','stock':35}]}");
        hubs.simulator.runFor(5_000);
        isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(10_000);
        JsonNode slices = hubs.get("/v1/items/kettle/slices").body().get("slices");
        long exclusive = slices.at("/0/exclusive").asLong();
        assertThat(slices.at("/0/held").asLong()).isGreaterThan(exclusive);

        openConsole();

        long partitionedHeld = slices.at("/1/held").asLong();
        long held = slices.at("/0/held").asLong() + partitionedHeld;
        browser.waitForText(
                "#risk-table", "Kettle 70 units %d units %d unit".formatted(held, exclusive + partitionedHeld - 70));
    }

    @Test
    void aReadOnlyTokenIsOfferedNoAction() {
        addChargeInDoubt(1);
        browser.driver.get(bridge.getUrl());
        browser.submitForm("sign-in", SimulatorHttpBridge.READ_TOKEN);

        browser.waitForText("#action-table", "bakery");

        assertThat(browser.countElements("#action-table button")).isZero();
        assertThat(browser.find("#action-table").getText()).contains("Only a token with the scope admin");
        browser.driver.executeScript("sessionStorage.clear()");
    }

    @Test
    void anAbandonedActionIsCalledSo() {
        addChargeInDoubt(1);
        openConsole();

        browser.click(By.xpath("//button[.='Abandon']"));
        browser.driver.switchTo().alert().accept();

        browser.waitForText("#action-result", "is now abandoned.");
    }

    @Test
    void aChangeAfterAnotherOperatorsSaysThatItWasNotMade() {
        addChargeInDoubt(1);
        JsonNode action = hubs.get("/v1/external-actions?state=in_doubt").body().at("/external_actions/0");
        openConsole();
        browser.click(By.xpath("//button[.='Retry']"));
        bridge.runExclusively(() -> resolveAction(action));

        browser.driver.switchTo().alert().accept();

        browser.waitForText("#action-result", "Your change was not made");
    }

    @Test
    void anOutageIsDescribedWithoutTheBrowsersError() {
        addChargeInDoubt(1);
        openConsole();
        bridge.setAnswering(false);
        browser.waitForText("#banner", "not up to date");
        assertThat(browser.find("#banner").getText())
                .contains("does not answer")
                .doesNotContain("Error");

        browser.click(By.xpath("//button[.='Retry']"));
        browser.driver.switchTo().alert().accept();

        browser.waitForText("#action-result", "may or may not have changed");
    }

    private void addFailedCharges() {
        stores.getFirst().getSession(1).reportFields(report -> {
            for (int sequence = 1; sequence <= 1_001; sequence++) {
                report.addSupplierChargesBuilder()
                        .setPosition(sequence)
                        .setSequence(sequence)
                        .setSupplier("dairy-" + sequence);
            }
        });
        hubs.simulator.runFor(10_000);
    }

    private void addChargeInDoubt(long sequence) {
        addCharge(stores.getFirst(), "bakery", sequence);
        hubs.simulator.runFor(2_000);
    }

    private void resolveAction(JsonNode action) {
        hubs.send("POST", "/v1/external-actions/" + action.get("id") + "/resolve", "{'state':'done'}");
    }
}
