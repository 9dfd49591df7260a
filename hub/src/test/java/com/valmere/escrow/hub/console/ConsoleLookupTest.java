package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Drives the console's look-ups in Chromium. Store 1 has a history, and store 2 is cut off. */
class ConsoleLookupTest extends ConsoleFixture {
    private static final List<Line> LINES = List.of(new Line(FLASH_KEY, 2, Line.NO_PRICE));

    private final BlockEncoder history = new BlockEncoder(1, 0);
    private long position;

    @BeforeAll
    void startChain() throws IOException {
        hubs = startHubs(2);
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 2);
        hubs.send(
                "POST", "/v1/imports/accounts", "{'rows':[{'account':'42','points':90},{'account':'43','points':70}]}");
        launchItem(FLASH_SKU, "Espresso machine", 1_000);
        stores.forEach(store -> store.getSession(FLASH_SKU).reportSums(sums -> sums.addStockChange(FLASH_KEY, 7)));
        hubs.simulator.runFor(1_000);
        blockAccount(stores.getLast(), Keys.ofAccount("42"));
        addOrders();
        addVoidedMovement("delivery", new Operation.Delivery(LINES));
        addVoidedMovement("write-off", new Operation.WriteOff(LINES));
        List<Operation.GiftCardAmount> cards = List.of(
                new Operation.GiftCardAmount(Keys.ofGiftCard(1), "GHJK", 1_500),
                new Operation.GiftCardAmount(Keys.ofGiftCard(2), "MNPQ", 999));
        addOperation(
                "cards", 1, new Operation.Sale(LINES, Operation.NO_ACCOUNT, 0, 0, cards, false, Fulfillment.DEFAULT));
        uploadBlock(stores.getFirst(), history.finish(position), position);
        isolateStores(hubs.simulator, store -> store == 2);
        hubs.simulator.runFor(10_000);
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    private void blockAccount(ScriptedStore store, long accountKey) {
        ScriptedStore.Session session = store.getSession(Keys.getShard(accountKey, SimulatedHubs.SHARD_COUNT));
        // The block joins the report that follows the one in flight.
        session.reportSums(sums -> sums.addCredited(accountKey, 1));
        session.reportSums(sums -> sums.addCredited(accountKey, 1));
        session.reportFields(report -> report.addIntents(Intent.newBuilder()
                .setKey(accountKey)
                .setIsBlock(true)
                .setEpoch(1)
                .setPosition(session.shard == Skus.getShard(FLASH_SKU, SimulatedHubs.SHARD_COUNT) ? 3 : 2)));
        hubs.simulator.runFor(2_000);
    }

    /** Order 1 is edited by 2, which 3 hands over. Order 4 is open. */
    private void addOrders() {
        Operation.Sale order = createSale(Fulfillment.ORDER);
        addOperation("web", 1, order);
        for (int sequence = 2; sequence <= 3; sequence++) {
            Identity replaced = new Identity("web", sequence - 1);
            TillRequest request = createRequest(Identity.REPLACEMENT_TILL, sequence, new Operation.VoidSale(replaced));
            history.add(
                    new RecordedOperation(++position, Simulator.START_WALL_TIME_MS, Mode.CONNECTED, request, order));
            addOperation("web", sequence, createSale(new Fulfillment(sequence == 2, sequence == 2, replaced)));
        }
        addOperation("web", 4, order);
    }

    private static Operation.Sale createSale(Fulfillment fulfillment) {
        return new Operation.Sale(LINES, Operation.NO_ACCOUNT, 0, 0, List.of(), false, fulfillment);
    }

    private void addVoidedMovement(String till, Operation movement) {
        addOperation(till, 1, movement);
        TillRequest request = createRequest(till, 2, new Operation.VoidSale(new Identity(till, 1)));
        history.add(new RecordedOperation(++position, Simulator.START_WALL_TIME_MS, Mode.CONNECTED, request, null)
                .withStock(new StockOutcome(List.of(), movement, List.of())));
    }

    private void addOperation(String till, long sequence, Operation operation) {
        history.add(new RecordedOperation(
                ++position,
                Simulator.START_WALL_TIME_MS,
                Mode.CONNECTED,
                createRequest(till, sequence, operation),
                null));
    }

    private static TillRequest createRequest(String till, long sequence, Operation operation) {
        return new TillRequest(new Identity(till, sequence), operation, null, null);
    }

    @BeforeEach
    void signIn() {
        openConsole();
    }

    @Test
    void aReplacedOrderNamesItsEditOrItsHandover() {
        assertThat(lookUpOperation("web", 1)).contains("edited by till web, sequence 2");
        assertThat(lookUpOperation("web", 2))
                .contains("handed over by till web, sequence 3")
                .doesNotContain("voided", "reversed");
        assertThat(browser.countElements("#operation .reversed")).isZero();
        assertThat(lookUpOperation("web", 4)).contains("The order is open.");
    }

    @Test
    void aVoidedDeliveryOrWriteOffIsMarkedAndItsVoidIsReadable() {
        for (String till : List.of("delivery", "write-off")) {
            assertThat(lookUpOperation(till, 1)).contains("voided by till " + till + ", sequence 2");
            assertThat(browser.countElements("#operation .reversed")).isEqualTo(1);
            assertThat(lookUpOperation(till, 2))
                    .contains("The voided " + till, "Espresso machine 2 units")
                    .doesNotContain("[object");
        }
    }

    @Test
    void aSaleListsEachGiftCard() {
        assertThat(lookUpOperation("cards", 1))
                .containsPattern("\\*{4}GHJK gc_\\w+ 1,500\n\\*{4}MNPQ gc_\\w+ 999")
                .doesNotContain("[object");
    }

    @Test
    void anAccountShowsItsBlockAndTheStoresThatItMayLack() {
        assertThat(lookUpAccount("42")).contains("blocked", "cut off or recovering: 2.");
        assertThat(lookUpAccount("43")).contains("70").doesNotContain("blocked");
    }

    @Test
    void onlyTheStockOfACutOffStoreHasAWarning() {
        browser.submitForm("stock-form", "2");
        browser.waitForText("#stock", "7 units");
        assertThat(browser.find("#stock").getText()).contains("may lack its latest sales");

        browser.submitForm("stock-form", "1");
        waitForLookup("#stock", "Store 1");
        assertThat(browser.find("#stock").getText()).contains("7 units").doesNotContain("may lack");
    }

    @Test
    void aLookupHasTheCurrentNameOfARenamedItem() {
        lookUpOperation("web", 4);
        bridge.runExclusively(() -> hubs.send("PUT", "/v1/items/" + FLASH_SKU, "{'name':'Steel Espresso machine'}"));

        assertThat(lookUpOperation("web", 3)).contains("Steel Espresso machine");
    }

    @Test
    void aRevocationRemovesTheLookupsOfItsUser() {
        lookUpAccount("43");
        bridge.setRevoked(true);
        try {
            browser.waitForText("#banner", "does not accept this token");
        } finally {
            bridge.setRevoked(false);
        }

        browser.submitForm("sign-in", SimulatorHttpBridge.TOKEN);
        browser.waitForText("#totals", "Connected");

        assertThat(browser.find("#account").getText()
                        + browser.find("#statement").getText())
                .isEmpty();
        assertThat(browser.find("#account-form input").getDomProperty("value")).isEmpty();
    }

    private String lookUpOperation(String till, long sequence) {
        browser.submitForm("operation-form", "1", till, Long.toString(sequence));
        return waitForLookup("#operation", "till " + till + ", sequence " + sequence);
    }

    private String lookUpAccount(String account) {
        browser.submitForm("account-form", account);
        return waitForLookup("#account", "Account " + account);
    }

    private String waitForLookup(String selector, String subject) {
        browser.waitForText(selector, subject + "\nRead at");
        return browser.find(selector).getText();
    }
}
