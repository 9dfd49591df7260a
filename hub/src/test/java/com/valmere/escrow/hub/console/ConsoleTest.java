package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.HubSettings;
import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import tools.jackson.databind.JsonNode;

/** Drives the console in Chromium, against a simulated chain of 1,800 stores in a storm. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
    private static final int STORE_COUNT = 1_800;
    private static final String FLASH_SKU = "4006381333931";
    private static final IntPredicate IS_CUT_OFF = store -> store > 610 && store <= 910;

    private Browser browser;
    private SimulatedHubs hubs;
    private SimulatorHttpBridge bridge;

    @BeforeAll
    void startChain() throws IOException {
        browser = new Browser();
        hubs = startHubs(STORE_COUNT);
        simulateStorm(hubs.simulator, ScriptedStore.connectStores(hubs.simulator, STORE_COUNT));
        bridge = new SimulatorHttpBridge(hubs, NodeId.ofHub(1, 1));
    }

    private static SimulatedHubs startHubs(int storeCount) {
        Receiver supplier = new Receiver(URI.create("http://supplier.test/"), 0);
        return new SimulatedHubs(
                new Simulator(1, SimulatedHubs.SHARD_COUNT),
                new HubSettings(storeCount, supplier, null, ConsoleTest::answerCharge));
    }

    private static CompletableFuture<HttpSender.Result> answerCharge(Receiver receiver, String key, byte[] body) {
        boolean isRejected = new String(body, StandardCharsets.UTF_8).contains("dairy");
        return CompletableFuture.completedFuture(
                isRejected ? new HttpSender.Answered(422) : new HttpSender.Unanswered("TimeoutException"));
    }

    /** 300 stores are cut off during a flash sale. Three have recovered after overselling, and 87 are recovering. */
    private void simulateStorm(Simulator simulator, List<ScriptedStore> stores) {
        hubs.send("POST", "/v1/imports/accounts", "{'rows':[{'account':'42','points':1250}]}");
        launchItem(FLASH_SKU, "Espresso machine", 36_000);
        launchItem("5012345678900", "Storm lantern", 3_600);
        uploadSale(stores.get(11));
        addCharge(stores.get(11), "bakery-north");
        addCharge(stores.get(46), "dairy-coast");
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
            store.eventCountPerReport = 400_000 + 3_517L * (store.id.group() * 37 % 90);
            store.sell(FLASH_SKU, 2);
        }
        simulator.runFor(1_500);
    }

    private static SimulatedNetwork.Cut isolateStores(Simulator simulator, IntPredicate isIsolated) {
        return simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.STORE && isIsolated.test(id.group()));
    }

    private void launchItem(String sku, String name, long quantity) {
        hubs.send("PUT", "/v1/items/" + sku, "{'name':'" + name + "'}");
        hubs.adjustItem(sku, sku, "{'quantity':" + quantity + ",'reason':'launch','allocation':'even'}");
    }

    /** Serves a history of one sale to the store's gateway. */
    private static void uploadSale(ScriptedStore store) {
        long itemKey = Keys.ofItem(0, Skus.getShard(FLASH_SKU, SimulatedHubs.SHARD_COUNT), SimulatedHubs.SHARD_COUNT);
        Operation.Sale sale =
                new Operation.Sale(List.of(new Line(itemKey, 2, 24_900)), Keys.ofAccount("42"), 498, 0, null);
        BlockEncoder encoder = new BlockEncoder(store.id.group(), 0);
        encoder.add(new RecordedOperation(
                1,
                Simulator.START_WALL_TIME_MS,
                Mode.CONNECTED,
                new TillRequest(new Identity("front/3", 1041), sale, null, null),
                null));
        Block block = encoder.finish(1);
        Rpc<ArchiveRequest, ArchiveResponse> rpc =
                new Rpc<>(store.getContext(), Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        rpc.serve((_, request) -> CompletableFuture.completedFuture(ArchiveResponse.newBuilder()
                .setChunk(block.createChunk(request.getFetch(), 0))
                .build()));
        rpc.call(
                store.getGateway(),
                ArchiveRequest.newBuilder().setAnnounceStore(1).build(),
                10_000);
    }

    private static void addCharge(ScriptedStore store, String supplier) {
        SupplierCharge.Builder charge = SupplierCharge.newBuilder()
                .setPosition(1)
                .setTill("1")
                .setSupplier(supplier)
                .setAmount(184_500);
        store.getSession(store.getGateway().group()).reportFields(report -> report.addSupplierCharges(charge));
    }

    @BeforeEach
    void signIn() {
        openConsole(bridge);
    }

    private void openConsole(SimulatorHttpBridge target) {
        browser.driver.get(target.getUrl());
        if (browser.find("#sign-in").isDisplayed()) {
            browser.submitForm("sign-in", SimulatorHttpBridge.TOKEN);
        }
        browser.waitForText("#totals", "Connected");
    }

    @AfterEach
    void assertNoScriptErrorOrPolicyViolation() {
        assertThat(browser.listErrors()).isEmpty();
    }

    @AfterAll
    void stopBrowser() {
        try (Browser _ = browser;
                SimulatorHttpBridge _ = bridge) {
            // Closes whichever was started.
        }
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
        browser.waitForText("#operation", FLASH_SKU + " 2 24,900");
        browser.waitForText("#store-ranges", "910, silent for up to");
        assertThat(browser.countElements("#store-grid > div")).isEqualTo(STORE_COUNT);
        assertThat(browser.countElements("#store-grid > .partitioned")).isGreaterThanOrEqualTo(210);
        Files.write(Path.of("target", "console.png"), browser.driver.getScreenshotAs(OutputType.BYTES));
        browser.waitForText("#compensation-table", "backorder");

        browser.click(By.cssSelector("#store-grid > [data-store='800']"));
        browser.waitForText("#store-table", "800 partitioned");
        browser.waitForText("#store-table", "unknown unknown");
        assertThat(browser.countElements("#store-table tbody tr")).isEqualTo(1);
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
        browser.waitForText("#action-result", "is now pending");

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
    void showsAFailedActionThatFollowsAPageOfAbandonedOnes() throws IOException {
        SimulatedHubs smallChain = startHubs(1);
        ScriptedStore store =
                ScriptedStore.connectStores(smallChain.simulator, 1).getFirst();
        store.getSession(1).reportFields(report -> {
            for (int sequence = 1; sequence <= 1_001; sequence++) {
                report.addSupplierChargesBuilder()
                        .setPosition(sequence)
                        .setSequence(sequence)
                        .setSupplier("dairy-" + sequence);
            }
        });
        smallChain.simulator.runFor(10_000);
        for (JsonNode action :
                smallChain.get("/v1/external-actions?state=failed").body().get("external_actions")) {
            smallChain.send("POST", "/v1/external-actions/" + action.get("id") + "/resolve", "{'state':'failed'}");
        }

        try (SimulatorHttpBridge smallBridge = new SimulatorHttpBridge(smallChain, NodeId.ofHub(1, 1))) {
            openConsole(smallBridge);
            browser.waitForText("#action-table", "dairy-1001");
            assertThat(browser.driver.findElements(By.cssSelector("#action-table tbody tr")))
                    .hasSize(1);
            openConsole(bridge);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void warnsWhenTheHubIsIsolated() {
        bridge.runExclusively(
                () -> hubs.simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.HUB && id.replica() == 1));

        browser.waitForText("#banner", "cannot confirm that it is up to date");
        browser.waitForText("#store-table tbody td:nth-child(3)", "unknown");
    }
}
