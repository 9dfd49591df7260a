package com.valmere.escrow.hub.console;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.browser.Browser;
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
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** One browser for a test class, and the means to set up the simulated hubs that it shows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleFixture {
    static final String FLASH_SKU = "4006381333931";
    static final long FLASH_KEY =
            Keys.ofItem(0, Skus.getShard(FLASH_SKU, SimulatedHubs.SHARD_COUNT), SimulatedHubs.SHARD_COUNT);

    Browser browser;
    SimulatedHubs hubs;
    SimulatorHttpBridge bridge;

    @BeforeAll
    void startBrowser() {
        browser = new Browser();
    }

    static SimulatedHubs startHubs(int storeCount) {
        Receiver supplier = new Receiver(URI.create("http://supplier.test/"), 0);
        return new SimulatedHubs(
                new Simulator(1, SimulatedHubs.SHARD_COUNT),
                new HubSettings(storeCount, supplier, null, ConsoleFixture::answerCharge));
    }

    private static CompletableFuture<HttpSender.Result> answerCharge(
            Receiver receiver, String key, byte[] body, BooleanSupplier maySend) {
        boolean isRejected = new String(body, StandardCharsets.UTF_8).contains("dairy");
        return CompletableFuture.completedFuture(
                isRejected ? new HttpSender.Answered(422) : new HttpSender.Unanswered("TimeoutException"));
    }

    static SimulatedNetwork.Cut isolateStores(Simulator simulator, IntPredicate isIsolated) {
        return simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.STORE && isIsolated.test(id.group()));
    }

    void launchItem(String sku, String name, long quantity) {
        hubs.send("PUT", "/v1/items/" + sku, "{'name':'" + name + "'}");
        hubs.adjustItem(sku, sku, "{'quantity':" + quantity + ",'reason':'launch','allocation':'even'}");
    }

    /** Serves a history of one sale, and its void if {@code isVoided}, to the store's gateway. */
    static void uploadHistory(ScriptedStore store, boolean isVoided) {
        Operation.Sale sale =
                new Operation.Sale(List.of(new Line(FLASH_KEY, 2, 24_900)), Keys.ofAccount("42"), 498, 0, null);
        Identity identity = new Identity("front/3", 1041);
        BlockEncoder encoder = new BlockEncoder(store.id.group(), 0);
        encoder.add(new RecordedOperation(
                1, Simulator.START_WALL_TIME_MS, Mode.CONNECTED, new TillRequest(identity, sale, null, null), null));
        if (isVoided) {
            TillRequest request =
                    new TillRequest(new Identity("office", 5), new Operation.VoidSale(identity), null, null);
            encoder.add(new RecordedOperation(2, Simulator.START_WALL_TIME_MS, Mode.CONNECTED, request, sale));
        }
        long position = isVoided ? 2 : 1;
        uploadBlock(store, encoder.finish(position), position);
    }

    /** Serves {@code block}, which is the store's whole history through {@code position}, to the store's gateway. */
    static void uploadBlock(ScriptedStore store, Block block, long position) {
        Rpc<ArchiveRequest, ArchiveResponse> rpc =
                new Rpc<>(store.getContext(), Channel.ARCHIVE, ArchiveRequest.parser(), ArchiveResponse.parser());
        rpc.serve((_, request) -> CompletableFuture.completedFuture(ArchiveResponse.newBuilder()
                .setChunk(block.createChunk(request.getFetch(), 0))
                .build()));
        rpc.call(
                store.getGateway(),
                ArchiveRequest.newBuilder().setAnnounceStore(position).build(),
                10_000);
    }

    static void addCharge(ScriptedStore store, String supplier, long sequence) {
        SupplierCharge.Builder charge = SupplierCharge.newBuilder()
                .setPosition(1)
                .setTill("1")
                .setSequence(sequence)
                .setSupplier(supplier)
                .setAmount(184_500);
        store.getSession(store.getGateway().group()).reportFields(report -> report.addSupplierCharges(charge));
    }

    void openConsole() {
        browser.driver.get(bridge.getUrl());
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
}
