package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;

/** Drives the console in Chromium, against a simulated chain of 1,800 stores in a storm. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest extends ConsoleFixture {
    private static final int STORE_COUNT = 1_800;
    private static final IntPredicate IS_CUT_OFF = store -> store > 610 && store <= 910;

    @BeforeAll
    void startChain() throws IOException {
        hubs = startHubs(STORE_COUNT);
        simulateStorm(hubs.simulator, ScriptedStore.connectStores(hubs.simulator, STORE_COUNT));
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    /** 300 stores are cut off during a flash sale. Three have recovered after overselling, and 87 are recovering. */
    private void simulateStorm(Simulator simulator, List<ScriptedStore> stores) {
        hubs.send("POST", "/v1/imports/accounts", "{'rows':[{'account':'42','points':1250}]}");
        launchItem(FLASH_SKU, "Espresso machine", 36_000);
        launchItem("5012345678900", "Storm lantern", 3_600);
        uploadHistory(stores.get(11), false);
        uploadHistory(stores.get(12), false);
        stores.forEach(ConsoleTest::sendStatistics);
        findStock(stores.get(46));
        addCharge(stores.get(11), "bakery-north", 7);
        addCharge(stores.get(46), "dairy-coast", 31);
        SimulatedNetwork.Cut cut = isolateStores(simulator, IS_CUT_OFF);
        stores.stream().filter(store -> !IS_CUT_OFF.test(store.id.group())).forEach(store -> store.sell(FLASH_SKU, 17));
        hubs.adjustItem(FLASH_SKU, "damage", "{'quantity':-6000,'reason':'damaged'}");
        hubs.adjustItem("5012345678900", "flood", "{'quantity':-3600,'reason':'flooded'}");

        cut.heal();
        cut = isolateStores(simulator, IS_CUT_OFF.and(store -> store > 613));
        for (ScriptedStore store : stores.subList(610, 613)) {
            store.beginNewEpoch();
            store.sell("5012345678900", 2);
        }
        simulator.runFor(1_500);

        cut.heal();
        isolateStores(simulator, IS_CUT_OFF.and(store -> store > 700));
        for (ScriptedStore store : stores.subList(613, 700)) {
            store.beginNewEpoch();
            store.appliesDirectives = false;
            // A session that applies no directive would expire.
            store.getContext().loop().scheduleRepeatedly(3_000, store::beginNewEpoch);
            store.eventCountPerReport = 400_000 + 3_517L * (store.id.group() * 37 % 90);
            store.sell(FLASH_SKU, 2);
        }
        simulator.runFor(1_500);
    }

    /** Stores 611 to 613 refused sales during their cut. */
    private static void sendStatistics(ScriptedStore store) {
        int number = store.id.group();
        long refusedCount = number > 610 && number <= 613 ? 21L * (614 - number) : 0;
        SaleStatistics.Builder statistics = SaleStatistics.newBuilder()
                .setStore(number)
                .setSaleCount(4_000 + number)
                .addAllRefusedCounts(List.of(0L, number % 3L, refusedCount, 0L, 0L))
                .setSampledBasketCount(1_000)
                .setCoveredBasketCount(1_000 - (int) refusedCount - number % 13);
        if (refusedCount > 0) {
            statistics
                    .addRefusedItemsBuilder()
                    .setSku("5012345678900")
                    .setRefusedCount(refusedCount)
                    .setStoreCount(1);
        }
        store.getContext()
                .network()
                .send(store.getGateway(), Channel.STATISTICS, statistics.build().toByteString());
    }

    /** Sells 750 g of goods in hand that the ledger does not have. */
    private void findStock(ScriptedStore store) {
        hubs.send("PUT", "/v1/items/GOUDA", "{'name':'Gouda, mature','unit':'gram'}");
        ScriptedStore.Session session = store.getSession("GOUDA");
        long itemKey = Keys.ofItem(session.catalogSize - 1, session.shard, SimulatedHubs.SHARD_COUNT);
        session.reportSums(sums -> {
            sums.addFound(itemKey, 750);
            sums.addStockChange(itemKey, 0);
        });
    }

    @BeforeEach
    void signIn() {
        openConsole();
    }

    @Test
    @Order(1)
    void showsTheStormAtFullSize() throws IOException {
        browser.click(By.xpath("//*[@id='risk-table']//button[.='5012345678900']"));
        browser.waitForText("#item", "Storm lantern");
        browser.submitForm("item-form", FLASH_SKU);
        browser.submitForm("account-form", "42");

        browser.waitForText("#item", "Espresso machine");
        browser.waitForText("#account", "1,250");
        browser.submitForm("operation-form", "12", "front/3", "1041");
        browser.waitForText("#operation", FLASH_SKU + " · Espresso machine 2 units 24,900");
        browser.waitForText("#store-ranges", "910, silent for up to");
        assertThat(browser.countElements("#store-grid > div")).isEqualTo(STORE_COUNT);
        assertThat(browser.countElements("#store-grid > .partitioned")).isGreaterThanOrEqualTo(210);
        browser.saveScreenshot("console.png");
        browser.waitForText("#compensation-table", "Storm lantern 611 backorder 2 units");

        browser.click(By.cssSelector("#store-grid > [data-store='800']"));
        browser.waitForText("#store-table", "800 partitioned");
        browser.waitForText("#store-table", "unknown unknown");
        assertThat(browser.countElements("#store-table tbody tr")).isEqualTo(1);
    }

    @Test
    @Order(2)
    void everyCellAndButtonFitsAPhone() throws IOException {
        browser.submitForm("item-form", FLASH_SKU);
        browser.submitForm("operation-form", "12", "front/3", "1041");
        browser.waitForText("#item", "Espresso machine");
        browser.waitForText("#operation", "Espresso machine");
        browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 390, "height", 4_400, "deviceScaleFactor", 1, "mobile", false));
        try {
            browser.saveScreenshot("console-phone.png");
            assertThat(browser.driver.executeScript("""
                    return [...document.querySelectorAll('td, dd, button, input')]
                        .filter((element) => element.getBoundingClientRect().right > 390)
                        .map((element) => element.outerHTML)""")).isEqualTo(List.of());
        } finally {
            browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void showsRefusalsAndRecountsOfTheChainAndOfOneStore() {
        browser.waitForText("#refusal-table tbody tr", "611 93.7% 4,611 1.4% 2 exhausted, 63 partitioned");
        browser.waitForText("#refused-item-table", "Storm lantern 126 3");
        browser.waitForText("#recount-table", "47 GOUDA Gouda, mature 0 g 750 g");

        browser.click(By.xpath("//*[@id='refusal-table']//button[.='612']"));

        browser.waitForText("#refused-item-table", "Storm lantern 42 1");
        browser.waitForText("#recount-table", "No record");
    }

    @Test
    void dropsCompensationsThatTheHubsHaveLost() {
        browser.waitForText("#compensation-table", "Storm lantern 611");
        bridge.replaceHubs(startHubs(STORE_COUNT));
        try {
            browser.waitForText("#compensation-table", "No overrun has occurred.");
        } finally {
            bridge.replaceHubs(hubs);
        }
    }

    @Test
    void saysWhyAnOperationMayBeMissing() {
        browser.submitForm("operation-form", "12", "front/3", "1042");

        browser.waitForText("#operation", "no accepted operation with this till and sequence through position 1");
    }

    @Test
    void showsNothingWithoutAValidToken() {
        browser.click(By.id("sign-out"));
        browser.waitForText("#sign-in", "Sign in");
        browser.submitForm("sign-in", "wrong");

        browser.waitForText("#banner", "does not accept this token");
        assertThat(browser.find("#dashboard").isDisplayed()).isFalse();
        assertThat(browser.countElements("#store-grid > div")).isZero();
    }

    @Test
    void rendersUserTextAsText() {
        String markup = "<img src=x onerror=alert(1)>";
        bridge.runExclusively(() -> hubs.send("PUT", "/v1/items/markup", "{'name':'" + markup + "'}"));

        browser.submitForm("item-form", "markup");
        browser.waitForText("#item", markup);
        browser.submitForm("item-form", markup);
        browser.waitForText("#item", "no item with sku " + markup);

        assertThat(browser.countElements("img")).isZero();
    }

    @Test
    void retriesAndResolvesExternalActions() {
        browser.click(By.xpath("//tr[contains(., 'dairy')]//button[.='Retry']"));
        browser.driver.switchTo().alert().accept();
        browser.waitForText("#action-result", "is now failed");

        browser.click(By.xpath("//tr[contains(., 'bakery')]//button[.='Mark done']"));
        Alert prompt = browser.driver.switchTo().alert();
        prompt.sendKeys("on the statement");
        prompt.accept();
        browser.waitForText("#action-result", "is now done");

        bridge.runExclusively(() -> assertThat(
                        hubs.get("/v1/external-actions?state=done").body().toString())
                .contains("bakery", "on the statement"));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void warnsWhenTheHubIsIsolated() {
        bridge.runExclusively(
                () -> hubs.simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.HUB && id.replica() == 1));

        browser.waitForText("#banner", "cannot confirm that it is up to date");
        browser.waitForText("#store-table tbody td:nth-child(3)", "unknown");
        browser.waitForText("#node-status", "last known state");
    }
}
