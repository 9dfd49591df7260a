package com.valmere.escrow.cli.demo;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.audit.Audit;
import com.valmere.escrow.admin.audit.AuditReport;
import com.valmere.escrow.client.Identity;
import com.valmere.escrow.client.Line;
import com.valmere.escrow.client.Operation;
import com.valmere.escrow.client.Request;
import com.valmere.escrow.client.Result;
import com.valmere.escrow.client.TillClient;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.hub.audit.HubAudit;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.localcluster.TemporaryCluster;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A store sells through a cut, on real processes. Every printed figure is read from the running chain. */
public final class Demo {
    private static final String SKU = "espresso-machine";
    private static final int STOCK = 12;
    private static final String MILK_SKU = "milk";
    private static final int MILK_QUANTITY = 24;
    private static final int RECLAIMED_SALE_QUANTITY = 2;
    private static final List<Integer> CUT_STORES = List.of(1);
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);

    /** The default delay is 10 s, which would only make the viewer wait. */
    private static final long RECLAIM_DELAY_MS = 1_000;

    private final Narrator narrator;
    private final LocalCluster cluster;
    private final DeploymentClient client;
    private final StubSupplier supplier;
    private final HubClient hubs;
    private final TillClient firstStore;
    private final TillClient secondStore;
    private long lastSequence;

    private Demo(Narrator narrator, LocalCluster cluster, DeploymentClient client, StubSupplier supplier) {
        this.narrator = narrator;
        this.cluster = cluster;
        this.client = client;
        this.supplier = supplier;
        hubs = client.createHubClient();
        firstStore = client.createTillClient(1, REQUEST_TIMEOUT);
        secondStore = client.createTillClient(2, REQUEST_TIMEOUT);
    }

    public static void runDemo(PrintWriter output) throws IOException {
        Narrator narrator = new Narrator(output);
        narrator.beginStep(
                "Start a chain",
                "Two stores of three processes each, three hubs, and a proxy on every link\nbetween them.");
        Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));
        Path chargeFile = Files.createTempFile(temporaryDirectory, "escrow-demo-", ".jsonl");
        chargeFile.toFile().deleteOnExit();
        try (StubSupplier supplier = StubSupplier.start(0, chargeFile, true);
                TemporaryCluster chain =
                        new TemporaryCluster(temporaryDirectory, createSettings(supplier), LocalNetwork::ofBasePort);
                DeploymentClient client = chain.getCluster().openClient()) {
            new Demo(narrator, chain.getCluster(), client, supplier).runSteps();
        }
        output.println("\nThe chain is stopped. To start one that stays: escrow cluster up --dir /tmp/chain");
    }

    private static ChainSettings createSettings(StubSupplier supplier) {
        Timeouts defaults = Timeouts.DEFAULT;
        Timeouts timeouts = new Timeouts(
                defaults.reportIntervalMs(),
                defaults.leaseMs(),
                defaults.sessionTimeoutMs(),
                RECLAIM_DELAY_MS,
                defaults.borrowTimeoutMs());
        return new ChainSettings(1, 2, timeouts, Receiver.ofDeduplicating(supplier.getUrl()), null);
    }

    private void runSteps() throws IOException {
        cluster.startAll();
        narrator.printResult(client.getDeployment().nodes().size() + " nodes run, and both stores are connected.");
        deliverMilk();
        allocateStock();
        sellWhileConnected();
        sellWhileCutOff();
        sellReclaimedStock();
        healAndCompensate();
        showSupplierCharge();
        auditChain();
    }

    private void deliverMilk() {
        narrator.beginStep(
                "Deliver " + MILK_QUANTITY + " bottles of milk to store 1",
                "The goods join the store's slice: the units that it may sell without asking.");
        hubs.putItem(MILK_SKU, Map.of("name", "Whole milk"));
        hubs.waitForPropagation();
        printAcceptance(
                "Book the delivery",
                firstStore.submit(createIdentity(), Operation.Delivery.of(List.of(new Line(MILK_SKU, MILK_QUANTITY)))));
    }

    private void allocateStock() {
        narrator.beginStep(
                "Stock " + STOCK + " espresso machines",
                "These are in no store yet, so the hubs split them into slices.");
        hubs.putItem(SKU, Map.of("name", "Espresso machine"));
        hubs.adjustItem(SKU, Map.of("quantity", STOCK, "reason", "launch", "allocation", "even"), "launch");
        hubs.waitForPropagation();
        narrator.printResult(
                "Store 1 holds " + getSlice(firstStore) + ", and store 2 holds " + getSlice(secondStore) + ".");
    }

    private void sellWhileConnected() {
        narrator.beginStep(
                "Sell one at store 1, and send the request twice",
                "A sale is on two of the store's disks before its answer. A retry is harmless.");
        Request sale = createSale(SKU, 1);
        Result result = firstStore.submit(sale);
        printAcceptance("First request", result);
        narrator.requireThat(
                "the second request has the same result",
                firstStore.submit(sale).equals(result));
        narrator.printResult("Second request: " + describeResult(result) + ", replayed");
        narrator.waitUntil("the hubs count one sale", () -> hubs.getItem(SKU).sold() == 1);
        printLedger();
    }

    private void sellWhileCutOff() throws IOException {
        narrator.beginStep(
                "Cut store 1 off",
                "Its link now drops everything. It keeps selling, but only its slice. Unique\nactions are refused, and irreversible ones are queued.");
        cluster.getLinks().cutStores(CUT_STORES);
        narrator.waitUntil("store 1 notices the cut", () -> isInMode(1, "partitioned"));
        printAcceptance(
                "Sell all " + MILK_QUANTITY + " bottles", firstStore.submit(createSale(MILK_SKU, MILK_QUANTITY)));
        long slice = getSlice(firstStore);
        printAcceptance("Sell the whole slice of " + slice + " machines", firstStore.submit(createSale(SKU, slice)));
        printRefusal("Sell one more", firstStore.submit(createSale(SKU, 1)));
        printRefusal(
                "Issue a gift card",
                firstStore.submit(createIdentity(), Operation.GiftCardIssue.withRandomSecret(5_000)));
        supplier.setBehavior(_ ->
                supplier.listCharges().isEmpty() ? StubSupplier.Behavior.LOSE_REPLY : StubSupplier.Behavior.ACCEPT);
        printAcceptance(
                "Charge a supplier",
                firstStore.submit(createIdentity(), new Operation.SupplierCharge("roastery", 90_000)));
    }

    private void sellReclaimedStock() {
        narrator.beginStep(
                "Sell out store 2, and then sell " + RECLAIMED_SALE_QUANTITY + " more",
                "The hubs cannot know that store 1 has sold its slice. So that no stock is\nstranded, they grant part of it again, up to the item's oversell limit.");
        long slice = getSlice(secondStore);
        printAcceptance("Sell the whole slice of " + slice, secondStore.submit(createSale(SKU, slice)));
        narrator.waitUntil(
                "store 1's slice may be reclaimed",
                () -> hubs.api().getJson("/v1/stores/1").path("is_reclaimable").asBoolean());
        narrator.waitUntil(
                "store 2 sells reclaimed stock",
                () -> secondStore.submit(createSale(SKU, RECLAIMED_SALE_QUANTITY)) instanceof Result.Accepted);
        narrator.printResult("Sold " + RECLAIMED_SALE_QUANTITY + " reclaimed units. The oversell limit is "
                + hubs.getItem(SKU).oversellLimit() + ".");
    }

    private void healAndCompensate() throws IOException {
        narrator.beginStep(
                "Heal the link",
                "Store 1 reports its sales. The chain has sold more than it owned, and that\noverrun gets exactly one compensation.");
        narrator.requireThat("no charge ran in the cut", supplier.listCharges().isEmpty());
        cluster.getLinks().healStores(CUT_STORES);
        narrator.waitUntil(
                "store 1 recovers",
                () -> isInMode(1, "connected") && !hubs.listCompensations().isEmpty());
        printLedger();
        List<HubClient.Compensation> compensations = hubs.listCompensations();
        narrator.requireThat("there is one compensation", compensations.size() == 1);
        HubClient.Compensation compensation = compensations.getFirst();
        narrator.printResult("1 compensation: a " + compensation.action() + " of " + compensation.quantity()
                + " units, for store " + compensation.store() + ".");
    }

    private void showSupplierCharge() {
        narrator.beginStep(
                "The queued supplier charge runs",
                "The supplier's first reply is lost, so the hub retries with the same key.");
        narrator.waitUntil(
                "the charge is done",
                () -> hubs.streamList("/v1/external-actions", "external_actions")
                        .anyMatch(action -> action.path("state").asString().equals("done")));
        narrator.requireThat(
                "the supplier was charged once", supplier.listCharges().size() == 1);
        narrator.printResult("The supplier got " + supplier.getRequestCount() + " requests, and recorded 1 charge.");
    }

    private void auditChain() {
        narrator.beginStep("Audit", "Each hub recomputes its balances from its archive of the stores' history.");
        AuditReport report = Audit.auditChain(client, Audit.DEFAULT_TIMEOUT);
        narrator.requireThat("the audit passes: " + report, report.isPassed());
        for (HubAudit hub : report.hubs()) {
            narrator.printResult("Hub " + hub.hub() + ": " + hub.operationCount() + " operations, no difference.");
        }
    }

    private void printLedger() {
        ItemDocument item = hubs.getItem(SKU);
        narrator.printResult(
                "The ledger: " + item.sold() + " sold, " + item.onHand() + " on hand, " + item.debt() + " owed.");
    }

    private Identity createIdentity() {
        return new Identity("1", ++lastSequence);
    }

    private Request createSale(String sku, long quantity) {
        return new Request(createIdentity(), Operation.Sale.of(List.of(new Line(sku, quantity))));
    }

    private static long getSlice(TillClient store) {
        return store.findItemSlice(SKU).orElseThrow();
    }

    private void printAcceptance(String request, Result result) {
        printExpectedResult(request, result, Result.Accepted.class);
    }

    private void printRefusal(String request, Result result) {
        printExpectedResult(request, result, Result.Refused.class);
    }

    private void printExpectedResult(String request, Result result, Class<? extends Result> expectedType) {
        narrator.requireThat(
                "'" + request + "' is " + expectedType.getSimpleName() + ", but got " + result,
                expectedType.isInstance(result));
        narrator.printResult(request + ": " + describeResult(result));
    }

    private static String describeResult(Result result) {
        String description = switch (result) {
            case Result.Accepted accepted ->
                "accepted at position " + accepted.position() + " (" + accepted.mode() + ")";
            case Result.Refused refused -> "refused, " + refused.code() + " (" + refused.mode() + ")";
            default -> result.toString();
        };
        return description.toLowerCase(Locale.ROOT);
    }

    private boolean isInMode(int store, String mode) {
        return client.createStoreClient(store)
                .getJson("/v1/status")
                .path("mode")
                .asString()
                .equals(mode);
    }
}
