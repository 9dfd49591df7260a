package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Point;
import org.openqa.selenium.WebElement;

/** Drives the console's long lists in Chromium. A cut has put more items of two shards at risk than one refresh reads. */
class ConsoleCatalogTest extends ConsoleFixture {
    private static final int ITEM_COUNT = 11_000;
    private static final int BATCH_ROW_COUNT = 1_000;
    private static final int RECOUNT_COUNT = 521;

    @BeforeAll
    void startChain() throws IOException {
        hubs = startHubs(3);
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 3);
        // A scripted store answers no stock row. The shard itself applies those of a version 3 store.
        stores.forEach(store -> store.formatVersion = FormatVersion.V3);
        hubs.simulator.runFor(10_000);
        importRows(
                "products",
                index -> "{'sku':'S%d','name':'%s %d','unit':'%s','stock':0}"
                        .formatted(
                                index, index % 100 == 0 ? "Tea" : "Soap", index, isWeighed(index) ? "gram" : "each"));
        importRows(
                "stock",
                index -> "{'store':1,'sku':'S%1$d','stock':%2$d},{'store':2,'sku':'S%1$d','stock':%2$d}"
                        .formatted(index, isWeighed(index) ? 300_000 : 35));
        launchItem("LANTERN", "Storm lantern", 3_000);
        hubs.send("PUT", "/v1/items/GOUDA", "{'name':'Gouda','unit':'gram'}");
        launchItem("GOUDA", "Gouda", 90_000);
        hubs.simulator.runFor(20_000);
        stores.getLast().getSession(1).reportSums(sums -> {
            for (int index = 0; index < RECOUNT_COUNT; index++) {
                long key = Keys.ofItem(index, 1, SimulatedHubs.SHARD_COUNT);
                sums.addFound(key, 1);
                sums.addStockChange(key, 0);
            }
        });
        sendRefusals(stores.getLast());
        isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(10_000);
        removeStock("LANTERN", 3_000);
        removeStock("GOUDA", 90_000);
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    /** The cut-off store keeps a third of the item, which is the last of its shard. That exceeds any other item's margin. */
    private void removeStock(String sku, long quantity) {
        assertThat(hubs.adjustItem(sku, "flood-" + sku, "{'quantity':-" + quantity + ",'reason':'flooded'}")
                        .status())
                .isBetween(200, 201);
    }

    private static boolean isWeighed(int index) {
        return index < 300;
    }

    private void importRows(String kind, IntFunction<String> formatRow) {
        for (int firstIndex = 0; firstIndex < ITEM_COUNT; firstIndex += BATCH_ROW_COUNT) {
            String rows = IntStream.range(firstIndex, firstIndex + BATCH_ROW_COUNT)
                    .mapToObj(formatRow)
                    .collect(Collectors.joining(","));
            assertThat(hubs.send("POST", "/v1/imports/" + kind, "{'rows':[" + rows + "]}")
                            .status())
                    .isEqualTo(200);
        }
    }

    /** The other stores send no figures. */
    private static void sendRefusals(ScriptedStore store) {
        SaleStatistics statistics = SaleStatistics.newBuilder()
                .setStore(store.id.group())
                .setSaleCount(100)
                .addAllRefusedCounts(List.of(0L, 0L, 40L, 0L, 0L))
                .setSampledBasketCount(100)
                .setCoveredBasketCount(90)
                .build();
        store.getContext().network().send(store.getGateway(), Channel.STATISTICS, statistics.toByteString());
    }

    @BeforeEach
    void signIn() {
        openConsole();
    }

    @Test
    void ranksAllItemsAtRiskSeparatelyForEachUnit() throws IOException {
        browser.waitForText("#risk-table [data-key='each']", "the first 200 of 10,701 rows");

        assertThat(browser.find("#risk-table [data-key='each'] tbody tr").getText())
                .startsWith("LANTERN ");
        assertThat(browser.find("#risk-table [data-key='gram'] tbody tr").getText())
                .startsWith("GOUDA ");
        assertThat(browser.find("#risk-table").getText()).doesNotContain("incomplete");
        browser.saveScreenshot("console-catalog.png");
    }

    @Test
    void everyRecountIsOnAPageWithItsShortfall() {
        browser.waitForText("#recount-table", "500 rows");
        assertThat(browser.countElements("#recount-table td[data-title=\"Item's shortfall\"]"))
                .isEqualTo(500);

        browser.click(By.xpath("//*[@id='recount-table']//button[.='Next page']"));
        browser.waitForText("#recount-table", "Previous page");

        assertThat(browser.countElements("#recount-table tbody tr")).isEqualTo(RECOUNT_COUNT - 500);
    }

    @Test
    void pagingKeepsTheFocusAndThePositionOfItsButton() {
        // The panels above have their final heights.
        browser.waitForText("#risk-table", "of 10,701 rows");
        browser.submitForm("search-form", "tea");
        browser.waitForText("#search", "Next page");
        WebElement nextButton = browser.find("#search .pager button");
        Point location = nextButton.getLocation();

        nextButton.click();
        browser.waitForText("#search", "page 2\nRead at");

        assertThat(browser.driver.switchTo().activeElement()).isEqualTo(nextButton);
        assertThat(nextButton.getLocation()).isEqualTo(location);

        nextButton.click();
        browser.waitForText("#search", "page 3\nRead at");

        WebElement focused = browser.driver.switchTo().activeElement();
        assertThat(focused.getText()).isEqualTo("Previous page");
        assertThat(focused.getLocation().getY()).isEqualTo(location.getY());
    }

    @Test
    void aStoreWithRefusalsPrecedesThoseWithAnUnknownCoverage() {
        browser.waitForText("#refusal-table", "Stores with an unknown coverage: 1–2.");

        assertThat(browser.find("#refusal-table tbody tr").getText()).startsWith("3 90.0% 100 40.0%");
    }

    @Test
    void aPhoneShowsTheLengthOfEachListAboveItsRows() throws IOException {
        browser.submitForm("search-form", "tea");
        browser.submitForm("item-form", "S10999");
        browser.waitForText("#search", "Next page");
        browser.waitForText("#item", "Exclusive pool");
        browser.waitForText("#risk-table", "of 10,701 rows");
        browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 390, "height", 4_800, "deviceScaleFactor", 1, "mobile", true));
        try {
            browser.saveScreenshot("console-catalog-phone.png");

            assertThat(browser.find("#search .scroll").getText()).startsWith("50 rows");
            assertThat(browser.find("#recount-table .scroll").getText()).startsWith("500 rows");
            assertThat(browser.driver.executeScript("return document.documentElement.scrollWidth"))
                    .isEqualTo(390L);
        } finally {
            browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }
}
