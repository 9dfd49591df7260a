package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.client.Identity;
import com.valmere.escrow.client.Line;
import com.valmere.escrow.client.Mode;
import com.valmere.escrow.client.Operation;
import com.valmere.escrow.client.Operation.Sale;
import com.valmere.escrow.client.Request;
import com.valmere.escrow.client.Result;
import com.valmere.escrow.client.ShortageCause;
import com.valmere.escrow.client.StoreException;
import com.valmere.escrow.client.TillClient;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Waits;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/till-guide.md with the Java client and with the Python example. */
@ExtendWith(ChainExtension.class)
class TillIntegrationTest {
    private static final int STORE = 1;
    private static final List<NodeId> NODES = NodeId.ofStore(STORE, 1).getGroupMembers();

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    private final String till = "lane " + TestChain.createUniqueNumber();
    private long lastSequence;
    private TestChain chain;
    private List<URI> nodeUrls;
    private TillClient client;

    @TempDir
    private Path journalDirectory;

    @BeforeEach
    void createClient(TestChain testChain) {
        chain = testChain;
        nodeUrls = NODES.stream()
                .map(node -> chain.getClient().getDeployment().getNode(node).getUrl())
                .toList();
        client = new TillClient(httpClient, nodeUrls, chain.getClient().getTillToken(STORE), Duration.ofMinutes(1));
    }

    @Test
    void javaClientSubmitsEveryOperation() {
        String sku = chain.createItem(1_000);
        String account = chain.createAccount(100, STORE);
        List<Line> lines = List.of(new Line(sku, 2, 149L));
        assertThat(client.findLastSequence(till)).isEmpty();

        client.prefetchLines(lines);
        client.prefetchAccount(account);
        String code = requireAccepted(new Operation.GiftCardIssue(500, null)).giftCardCode();
        requireAccepted(Sale.of(lines).withPoints(account, 3, 40).withGiftCard(code, 200));
        requireAccepted(new Operation.VoidSale(new Identity(till, lastSequence)));
        requireAccepted(Sale.of(lines).withPoints(account, 3, 10));
        requireAccepted(Operation.Return.of(lines)
                .withOriginal(STORE, new Identity(till, lastSequence))
                .withReversedPoints(account, 3)
                .withoutRestock());
        requireAccepted(Operation.Delivery.of(lines));
        requireAccepted(Operation.Delivery.ofFoundStock(lines));
        requireAccepted(new Operation.WriteOff(lines));
        requireAccepted(new Operation.AccountSignup(TestChain.createUniqueNumber()));
        requireAccepted(new Operation.SupplierCharge("dairy", 900));
        chain.waitUntilMerged(STORE);

        assertThat(client.findLastSequence(till)).contains(lastSequence);
        assertThat(client.findAccount(account).orElseThrow().balance()).isEqualTo(90);
        assertThat(client.findGiftCard(code).orElseThrow().balance()).isEqualTo(500);
        assertThat(client.findItemSlice(sku)).isPresent();
        assertThat(client.findItemSlice("no such/item")).isEmpty();
        assertThat(chain.getHubs().getItem(sku).onHand()).isEqualTo(1_000);
    }

    @Test
    void javaClientKeepsStockRecordsAndRefundsPayments() {
        String sku = chain.createItem(5);
        String account = chain.createAccount(100, STORE);
        String code =
                requireAccepted(Operation.GiftCardIssue.withRandomSecret(500)).giftCardCode();
        assertThat(client.findItem(sku).orElseThrow().stock()).isNull();

        Result.Accepted receipt = requireAccepted(Sale.of(List.of(new Line(sku, 7)))
                .withGoodsInHand()
                .withPoints(account, 0, 40)
                .withGiftCard(code, 200));
        requireAccepted(Operation.Return.of(List.of(new Line(sku, 1)))
                .withGiftCard(code, 50)
                .withRestoredPoints(account, 10)
                .withOriginal(STORE, new Identity(till, lastSequence)));
        requireAccepted(new Operation.Count(List.of(new Line(sku, 20))));
        requireAccepted(Operation.Delivery.ofTransfer(List.of(new Line(sku, 6))));
        requireAccepted(Operation.WriteOff.ofTransfer(List.of(new Line(sku, 2))));
        chain.waitUntilMerged(STORE);

        assertThat(receipt.foundLines()).containsExactly(new Line(sku, 2));
        assertThat(client.findAccount(account).orElseThrow().balance()).isEqualTo(70);
        assertThat(client.findGiftCard(code).orElseThrow().balance()).isEqualTo(350);
        assertThat(client.findItem(sku).orElseThrow().stock()).isEqualTo(24);
        Waits.waitUntilAsserted(() ->
                assertThat(client.findItem(sku).orElseThrow().sliceIfCut()).isGreaterThanOrEqualTo(24));
    }

    @Test
    void javaClientCorrectsACountAndVoidsADelivery() {
        String sku = chain.createItem(5);
        requireAccepted(Operation.Count.ofNewCount(List.of(new Line(sku, 35))));
        Identity count = new Identity(till, lastSequence);
        requireAccepted(Operation.Delivery.of(List.of(new Line(sku, 240))));
        Identity delivery = new Identity(till, lastSequence);
        requireAccepted(Sale.of(List.of(new Line(sku, 1))));

        requireAccepted(Operation.Count.ofCorrection(count, List.of(new Line(sku, 12))));
        requireAccepted(new Operation.VoidSale(delivery));

        assertThat(client.findItem(sku).orElseThrow().stock()).isEqualTo(11);
        assertThat(requireAccepted(Operation.GiftCardIssue.withRandomSecret(500))
                        .giftCardCode())
                .isNotNull();
    }

    @Test
    void javaClientKeepsOutcomesThroughAFailover() throws IOException {
        String sku = chain.createItem(5);
        Request sale =
                new Request(new Identity(till, 1), Sale.of(List.of(new Line(sku, 5))), "receipt-1", "2027-01-31");
        Identity shortSale = new Identity(till, 2);
        Result accepted = client.submit(sale);
        Result refused = client.submit(shortSale, sale.operation());

        chain.getCluster().killNodes(List.of(chain.waitForLeader(NODES.getFirst())));

        assertThat(client.submit(sale)).isInstanceOf(Result.Accepted.class).isEqualTo(accepted);
        assertThat(client.findOutcome(sale.identity())).contains(accepted);
        assertThat(client.findOutcome(shortSale)).contains(refused);
        assertThat(client.findOutcome(new Identity(till, 3))).isEmpty();
        assertThat(refused).isInstanceOfSatisfying(Result.Refused.class, refusal -> {
            assertThat(refusal.mode()).isEqualTo(Mode.CONNECTED);
            assertThat(refusal.shortLines()).containsExactly(new Result.ShortLine(sku, 5, 0, ShortageCause.EXHAUSTED));
            assertThat(refusal.cause()).isEqualTo(ShortageCause.EXHAUSTED);
        });
        assertThat(client.submit(new Identity(till, 4), Sale.of(List.of(new Line("no such item", 1)))))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refusal -> assertThat(refusal.shortLines()).isEmpty());
        assertThatThrownBy(() -> client.submit(shortSale, Sale.of(List.of(new Line(sku, 1)))))
                .isInstanceOf(StoreException.class)
                .hasMessageStartingWith("idempotency_conflict");
    }

    @Test
    void pythonExampleCompletesEachCheckout() throws IOException {
        String sku = chain.createItem(10);
        String account = chain.createAccount(100, STORE);

        assertThat(runExample("--account", account, "--redeem", "40", "--decline-payment", sku + "=2")
                        .requireSuccess())
                .isEqualTo("sale 1 accepted while connected\nvoid 2 accepted while connected\n");
        chain.waitUntilMerged(STORE);
        assertThat(runExample(sku + "=12").output())
                .isEqualTo("insufficient_stock (exhausted): " + sku + " has 10 of 12\n");
        assertThat(runExample("--goods-in-hand", sku + "=12").requireSuccess())
                .isEqualTo("sale 4 accepted while connected, found 2 of " + sku + "\n");

        String otherSku = chain.createItem(1_000);
        chain.getCluster().killNodes(NODES.subList(0, 2));
        assertThat(runExample("--timeout-s", "0", otherSku + "=1").requireFailure(1))
                .contains("the outcome of sequence 5 is unknown");
        chain.getCluster().startNodes(NODES.subList(1, 2));
        assertThat(runExample("--timeout-s", "60").requireSuccess()).startsWith("recovered: sale 5 accepted");

        chain.waitUntilMerged(STORE);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(12);
        assertThat(chain.getHubs().getItem(otherSku).sold()).isEqualTo(1);
        assertThat(chain.getHubs().getAccount(account).balance()).isEqualTo(100);
    }

    @Test
    void pythonExampleSendsASecondCountAsANewOne() {
        String sku = chain.createItem(100);

        runExample("--stock", "count", sku + "=30").requireSuccess();
        runExample("--stock", "count", sku + "=20").requireSuccess();
        chain.waitUntilMerged(STORE);

        assertThat(chain.getHubs().getItem(sku).onHand()).isEqualTo(90);
    }

    @Test
    void pythonExampleKeepsStockRecordsAndRefundsPayments() {
        String sku = chain.createItem(0);
        String account = chain.createAccount(100, STORE);
        String code = chain.createTill(STORE)
                .postOperation("/v1/gift-cards", Map.of("amount", 500))
                .requireSuccess()
                .required("code")
                .asString();

        runExample("--stock", "count", sku + "=20").requireSuccess();
        runExample("--stock", "transfer-in", sku + "=6").requireSuccess();
        runExample("--stock", "transfer-out", sku + "=2").requireSuccess();
        runExample("--account", account, "--redeem", "40", "--gift-card", code + "=200", sku + "=4")
                .requireSuccess();
        runExample(
                        "--return-of=1/" + till + "/4",
                        "--account=" + account,
                        "--redeem=10",
                        "--gift-card=" + code + "=50",
                        sku + "=1")
                .requireSuccess();
        chain.waitUntilMerged(STORE);

        assertThat(runExample("--show-item", sku).requireSuccess()).startsWith(sku + ": stock 21, slice ");
        assertThat(client.findAccount(account).orElseThrow().balance()).isEqualTo(70);
        assertThat(client.findGiftCard(code).orElseThrow().balance()).isEqualTo(350);
    }

    @Test
    void pythonExampleBooksEachSaleAfterItsJournalIsLostOrRolledBack() throws IOException {
        String sku = chain.createItem(1_000);
        Path journal = journalDirectory.resolve("journal.db");
        runExample(sku + "=1").requireSuccess();
        byte[] oldCopy = Files.readAllBytes(journal);
        runExample(sku + "=1").requireSuccess();

        Files.write(journal, oldCopy);
        runExample(sku + "=1").requireSuccess();
        Files.delete(journal);
        runExample(sku + "=1").requireSuccess();
        runExample(sku + "=1").requireSuccess();
        Files.delete(journal);
        saveUnansweredSale(sku);
        runExample().requireSuccess();

        chain.waitUntilMerged(STORE);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(6);
    }

    @Test
    void pythonExampleResendsAWriteUnderItsOriginalTillName() {
        String sku = chain.createItem(1_000);
        saveUnansweredSale(sku);

        assertThat(runExample("--till", till + "-next-day").requireSuccess()).startsWith("recovered: sale 1 accepted");

        assertThat(client.findOutcome(new Identity(till, 1))).isPresent();
    }

    @Test
    void pythonExampleNeverBooksASaleThatItReportedAsRejected() {
        String sku = chain.createItem(1_000);
        CommandResult rejected = runExampleWithToken("retired", sku + "=1");
        rejected.requireFailure(1);
        assertThat(rejected.output()).startsWith("unauthenticated");

        assertThat(runExample(sku + "=1").requireSuccess()).isEqualTo("sale 2 accepted while connected\n");
    }

    @Test
    void pythonExampleKeepsAPendingWriteThroughAWrongTokenAndAWrongUrl() {
        saveUnansweredSale(chain.createItem(1_000));

        assertThat(runExample("--nodes", nodeUrls.getFirst() + "/wrong").requireFailure(1))
                .contains("the outcome of sequence 1 is unknown (unknown_path");
        assertThat(runExampleWithToken("retired").requireFailure(1))
                .contains("the outcome of sequence 1 is unknown (unauthenticated");

        assertThat(runExample().requireSuccess()).startsWith("recovered: sale 1 accepted");
    }

    @Test
    void pythonExampleReportsARejectionWhileANodeIsDown() {
        String sku = chain.createItem(1_000);
        try (PortReservation closedPort = PortReservation.reservePorts(1)) {
            String urls =
                    "http://127.0.0.1:" + closedPort.getBasePort() + "," + nodeUrls.get(0) + "," + nodeUrls.get(1);

            assertThat(runExampleWithToken("retired", "--nodes", urls, sku + "=1")
                            .output())
                    .startsWith("unauthenticated");
        }

        assertThat(runExample(sku + "=1").requireSuccess()).isEqualTo("sale 2 accepted while connected\n");
    }

    @Test
    void pythonExampleSellsWhileAPendingWriteIsRejected() {
        String sku = chain.createItem(1_000);
        saveUnansweredSale(sku);
        String script = """
        import sqlite3, sys
        sqlite3.connect(sys.argv[1], isolation_level=None).execute("UPDATE pending SET path = '/v1/absent'")
        """;
        runScript(script, journalDirectory.resolve("journal.db").toString());

        assertThat(runExample(sku + "=1").requireSuccess()).isEqualTo("sale 2 accepted while connected\n");
        assertThat(runExample().requireFailure(1)).contains("the outcome of sequence 1 is unknown");
    }

    @Test
    void pythonExampleVoidsAnUnansweredWriteThatNeedsAnUpgrade() {
        String script = """
        import sys, till
        store = till.Store(sys.argv[1:2], sys.argv[2], 60)
        responses = [till.Response(422, {"code": "upgrade_incomplete"}), None]
        send_once = store.send_once
        store.send_once = lambda path, body: responses.pop() if responses else send_once(path, body)
        print(till.Till(sys.argv[3], store, ":memory:").submit_write("/v1/sales", {}).status)
        """;
        assertThat(runScript(
                        script,
                        nodeUrls.getFirst().toString(),
                        chain.getClient().getTillToken(STORE),
                        till))
                .containsExactly("422");

        assertThat(client.submit(new Identity(till, 1), Sale.of(List.of(new Line(chain.createItem(5), 1)))))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refusal -> assertThat(refusal.code()).isEqualTo("voided"));
    }

    @Test
    void pythonExampleMovesToTheLeader() {
        URI leaderUrl = nodeUrls.get(chain.waitForLeader(NODES.getFirst()).replica() - 1);
        URI followerUrl = nodeUrls.get(leaderUrl.equals(nodeUrls.getFirst()) ? 1 : 0);
        String script = """
        import sys, till
        store = till.Store(sys.argv[1:3], sys.argv[3], 60)
        for _ in range(2):
            store.send_request("/v1/prefetch", {"account": "1"})
            print(store._node_url)
        """;
        assertThat(runScript(
                        script,
                        followerUrl.toString(),
                        leaderUrl.toString(),
                        chain.getClient().getTillToken(STORE)))
                .containsExactly(leaderUrl.toString(), leaderUrl.toString());
    }

    private static List<String> runScript(String script, String... arguments) {
        ProcessBuilder process = new ProcessBuilder("python3", "-Bc", script);
        process.command().addAll(List.of(arguments));
        process.environment().put("PYTHONPATH", "../../examples");
        return CommandResult.runProcess(process).requireSuccess().lines().toList();
    }

    private Result.Accepted requireAccepted(Operation operation) {
        Result result = client.submit(new Identity(till, ++lastSequence), operation);
        assertThat(result).as("the result of %s", operation).isInstanceOf(Result.Accepted.class);
        return (Result.Accepted) result;
    }

    private void saveUnansweredSale(String sku) {
        try (PortReservation closedPort = PortReservation.reservePorts(1)) {
            runExample("--nodes", "http://127.0.0.1:" + closedPort.getBasePort(), "--timeout-s", "0", sku + "=1")
                    .requireFailure(1);
        }
    }

    private CommandResult runExample(String... arguments) {
        return runExampleWithToken(chain.getClient().getTillToken(STORE), arguments);
    }

    private CommandResult runExampleWithToken(String token, String... arguments) {
        List<String> command = new ArrayList<>(List.of("python3", "../../examples/till.py", "--till", till));
        command.addAll(
                List.of("--journal", journalDirectory.resolve("journal.db").toString()));
        command.addAll(List.of("--nodes", nodeUrls.stream().map(URI::toString).collect(Collectors.joining(","))));
        command.addAll(List.of(arguments));
        ProcessBuilder process = new ProcessBuilder(command);
        process.environment().put("ESCROW_TOKEN", token);
        return CommandResult.runProcess(process);
    }
}
