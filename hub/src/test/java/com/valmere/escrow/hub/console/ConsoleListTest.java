package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Drives the console's search, stock list and statement in Chromium. */
class ConsoleListTest extends ConsoleFixture {
    private static final String MARKUP = "<img src=x onerror=alert(1)> Crème & 100%";

    @BeforeAll
    void startChain() throws IOException {
        hubs = startHubs(2);
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 2);
        hubs.send("POST", "/v1/imports/accounts", "{'rows':[{'account':'42','points':1250}]}");
        launchItem(FLASH_SKU, "Espresso machine", 36);
        launchItem("MARKUP", MARKUP, 8);
        ScriptedStore.Session session = stores.getFirst().getSession(FLASH_SKU);
        session.reportSums(sums -> sums.addStockChange(FLASH_KEY, 7));
        ScriptedStore.Session markupSession = stores.getFirst().getSession("MARKUP");
        long markupKey = Keys.ofItem(markupSession.catalogSize - 1, markupSession.shard, SimulatedHubs.SHARD_COUNT);
        markupSession.reportSums(sums -> sums.addStockChange(markupKey, 1));
        uploadHistory(stores.getFirst(), true);
        // A statement has only the operations that the account's shard has merged.
        int accountShard = Keys.getShard(Keys.ofAccount("42"), SimulatedHubs.SHARD_COUNT);
        hubs.simulator.runFor(2_000);
        stores.getFirst().eventCountPerReport = 2;
        stores.getFirst().getSession(accountShard).reportSums(sums -> sums.addCredited(Keys.ofAccount("42"), 498));
        // More items than a shard scans for one query. Every 200th is a tea.
        for (int batch = 0; batch < 12; batch++) {
            String rows = IntStream.range(1_000 * batch, 1_000 * (batch + 1))
                    .mapToObj(index -> "{'sku':'S%d','name':'%s %d','unit':'each','stock':0}"
                            .formatted(index, index % 200 == 0 ? "Green Tea" : "Soap", index))
                    .collect(Collectors.joining(","));
            hubs.send("POST", "/v1/imports/products", "{'rows':[" + rows + "]}");
        }
        hubs.simulator.runFor(3_000);
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    @BeforeEach
    void signIn() {
        openConsole();
    }

    @Test
    void aSearchMatchesWordsInAnyOrderAndHasPages() {
        browser.submitForm("search-form", "TEA green");
        browser.waitForText("#search", "Next page");
        assertThat(browser.countElements("#search tbody tr")).isEqualTo(50);

        browser.click(By.xpath("//*[@id='search']//button[.='Next page']"));
        browser.waitForText("#search", "Previous page");
        assertThat(browser.countElements("#search tbody tr")).isEqualTo(10);
        assertThat(browser.find("#search").getText()).doesNotContain("Soap", "Next page");

        browser.submitForm("search-form", "coffee");
        browser.waitForText("#search", "No item matches.");
        browser.submitForm("search-form", " ");
        browser.waitForText("#search", "name must be text of 1 to 256 characters");
    }

    @Test
    void namesAndSearchTextStayText() {
        browser.submitForm("search-form", "<img CRÈME & 100%");
        browser.waitForText("#search", MARKUP);
        browser.submitForm("stock-form", "1");
        browser.waitForText("#stock", MARKUP);

        assertThat(browser.countElements("main img")).isZero();
    }

    @Test
    void showsAnItemsStoresAStoresStockAndAStatement() throws IOException {
        browser.submitForm("search-form", "espresso");
        browser.click(By.xpath("//*[@id='search']//button[.='" + FLASH_SKU + "']"));
        browser.waitForText("#item tbody", "7 units");
        browser.submitForm("stock-form", "1");
        browser.waitForText("#stock", FLASH_SKU + " · Espresso machine 7 units");
        browser.submitForm("account-form", "42");

        browser.waitForText("#statement", "1 front/3 1041 sale +498");
        browser.waitForText("#statement", "1 office 5 void -498");
        browser.saveScreenshot("console-lists.png");
    }
}
