package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.NodeAccess;
import com.valmere.escrow.admin.salvage.NodeAccess.Response;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The salvage of a store that has run from an old copy of all its disks. */
class OldCopySalvageTest extends SalvageFixture {
    /** The copy's log ends before, at and after the position that the hubs have. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void theSalesOfBothBranchesAreMerged(int copySaleCount) throws IOException {
        sellItems(1, 1);
        forkStore(
                () -> {
                    sellItems(1, 1);
                    sellItems(1, 1);
                },
                () -> {
                    IntStream.range(0, copySaleCount).forEach(_ -> sellItems(1, 10));
                    assertThat(listFindings()).containsExactly("store 1 runs from an old copy of its disks");
                });

        salvageStore();

        assertThat(progressLines).contains("Store 1: " + copySaleCount + " operations salvaged from its log.");
        sellItems(1, 100);
        assertRecovered(103 + 10L * copySaleCount);
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void aSaleAndAChargeThatBothBranchesAcceptedCountOnce() throws IOException {
        List<Request> retried = List.of(createSale(100), createCharge(7));
        forkStore(() -> retried.forEach(client::await), () -> {
            IntStream.range(0, 5).forEach(_ -> sellItems(1, 1));
            retried.forEach(client::await);
            client.await(createCharge(8));
        });

        rebuildStore(copyLogs());

        assertRecovered(105);
        assertThat(supplierRequestCount).isEqualTo(2);
    }

    @Test
    void chargesThatDifferOnlyInTheirReferenceBothRun() throws IOException {
        LongConsumer postInvoice = number -> {
            lastSequence = 100;
            postOperation(
                    1, "/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 7, "reference", "I" + number));
        };
        forkStore(() -> postInvoice.accept(1), () -> postInvoice.accept(2));

        salvageStore();
        salvageStore();

        assertBalances(0);
        assertThat(supplierRequestCount).isEqualTo(2);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("idempotency_key"))
                .hasSize(2)
                .doesNotHaveDuplicates();
    }

    @Test
    void stockAndAGiftCardThatBothBranchesSpentAreCompensated() throws IOException {
        Map<String, ?> payment = Map.of("code", issueGiftCard(1, 100), "amount", 70);
        simulator.runFor(UPLOAD_TIME_MS);
        forkStore(
                () -> postOperation(1, "/v1/sales", Map.of("lines", createLines(9_000), "gift_card", payment)),
                () -> postOperation(1, "/v1/sales", Map.of("lines", createLines(5), "gift_card", payment)));

        salvageStore();
        salvageStore();

        assertRecovered(9_005);
        assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                .containsExactlyInAnyOrder("5", "5", "5", "40");
    }

    @Test
    void aCopyThatLacksOnlyADirectiveStops() throws IOException {
        forkStore(() -> callHub("PUT", "/v1/items/apple", Map.of("blocked", true)), () -> {});
        Request sale = createSale(1);

        HttpResponse response = simulator.await(simulator
                .getHost(STORE_NODES.getFirst())
                .sendPost("/v1/sales", Json.MAPPER.writeValueAsString(sale.body())));
        assertThat(Json.MAPPER.readTree(response.body()).get("code").asString()).isEqualTo("store_superseded");
        assertThat(listFindings()).hasSize(1);
        salvageStore();
        assertThat(client.awaitAnswer(sale).body().get("code").asString()).isEqualTo("item_blocked");
    }

    @Test
    void salesThatBothBranchesShareCountOnceIfTheyWereMergedButNotArchived() throws IOException {
        SimulatedNetwork.Cut filter = blockUploads();
        sellItems(1, 1);
        List<StoppedLog> lostLogs = new ArrayList<>();
        forkStore(
                () -> {
                    sellItems(1, 10);
                    lostLogs.addAll(copyLogs());
                },
                () -> {
                    sellItems(1, 100);
                    filter.heal();
                });

        salvageStore();
        runAudit("?book_gaps=1");

        assertThat(listArchivedSequences()).containsExactly(1L, 3L);
        assertBalances(111);
        assertThat(listDiscrepancies())
                .map(entry -> entry.get("kind").asString())
                .containsExactly("history_gap");

        salvage.restartStores(List.of(1), lostLogs);
        runAudit("?book_gaps=1");

        assertRecovered(111);
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void anIdentityThatEachBranchUsedForAnotherSaleKeepsBoth() throws IOException {
        forkStore(() -> sellItems(1, 1), () -> {
            lastSequence--;
            sellItems(1, 10);
        });

        salvageStore();

        assertThat(listArchivedSequences()).containsExactly(1L, 1L);
        assertThat(progressLines).anyMatch(line -> line.contains("1 of them under an identity"));
        assertBalances(11);
    }

    @Test
    void aVoidUndoesASaleOfTheOtherBranchOnce() throws IOException {
        sellItems(1, 1);
        forkStore(
                () -> {
                    sellItems(1, 10);
                    voidSale(1);
                },
                () -> {
                    voidSale(1);
                    voidSale(2);
                });

        salvageStore();

        assertRecovered(0);
    }

    @Test
    void aSalvagedSaleIsUndoneIfTheHistoryHasItsVoid() throws IOException {
        Request sale = createSale(10);
        forkStore(() -> voidSale(1), () -> client.await(sale));

        salvageStore();
        salvageStore();

        assertRecovered(0);
    }

    /** The writes are: fence, merge, the page, merge and restart. A repeated one counts once. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void aSalvageThatIsInterruptedByAPowerLossIsRepeated(int writeCount) throws IOException {
        forkStore(() -> sellItems(1, 1), () -> {
            sellItems(1, 10);
            client.await(createCharge(7));
        });
        NodeAccess failingAccess = new SimulatedAccess(simulator) {
            private final List<String> writeTargets = new ArrayList<>();

            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                Response response = super.sendRequest(node, method, target, body, timeout);
                if (!method.equals("GET")
                        && response.status() == 200
                        && (writeTargets.isEmpty() || !writeTargets.getLast().equals(target))) {
                    writeTargets.add(target);
                }
                if (writeTargets.size() == writeCount) {
                    throw new CommandException("interrupted");
                }
                return response;
            }
        };
        assertThatThrownBy(() -> new Salvage(failingAccess, STEP_TIMEOUT, _ -> {}).restartStores(List.of(1), List.of()))
                .hasMessage("interrupted");
        cluster.getNodeIds().forEach(node -> simulator.getHost(node).losePower());
        cluster.getNodeIds().forEach(cluster::startNode);

        salvageStore();

        assertRecovered(11);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("done");
    }

    @Test
    void aCopyRefusesARestartPointThatDoesNotNameItsLog() throws IOException {
        forkStore(() -> sellItems(1, 1), () -> sellItems(1, 10));

        callHub("POST", "/internal/stores/1/rebuild?resync=restart", null);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(client.await(Request.ofGet(STORE_NODES, "/v1/unmerged-operations"))
                        .get("operations"))
                .hasSize(1);
        assertThat(listFindings()).hasSize(1);
    }

    @Test
    void aSaleThatTheLostBranchVoidedIsNotVoidedAgain() throws IOException {
        sellItems(1, 1);
        forkStore(() -> voidSale(1), () -> {});
        salvageStore();

        assertThatThrownBy(() -> voidSale(1)).hasMessageContaining("original_expired");
    }

    @Test
    void aDeliveryWhoseItemOnlyOneBranchKnewCountsOnce() throws IOException {
        Request delivery =
                createWrite(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 6))));
        forkStore(
                () -> {
                    callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
                    client.await(delivery);
                },
                () -> client.await(delivery));

        salvageStore();

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(6);
    }

    @Test
    void aLostBranchIsMergedAfterAnIdleCopyHasUsedItsPositions() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        List<StoppedLog> lostLogs = new ArrayList<>();
        forkStore(
                () -> {
                    sellItems(1, 10);
                    lostLogs.addAll(copyLogs());
                },
                cut::heal);
        IntStream.range(0, 2).forEach(_ -> client.awaitAnswer(createSale(100_000)));

        salvage.restartStores(List.of(1), lostLogs);

        assertBalances(11);
    }

    @Test
    void aLostBranchThatOnlyTheShardsMergedIsBookedAsAGap() throws IOException {
        List<SimulatedNetwork.Cut> filters = new ArrayList<>(List.of(blockReports()));
        forkStore(() -> IntStream.range(0, 20).forEach(_ -> sellItems(1, 1)), () -> {
            sellItems(1, 100);
            filters.getFirst().heal();
            filters.add(blockUploads());
        });
        STORE_NODES.forEach(this::destroyNode);
        filters.getLast().heal();

        rebuildStore(List.of());

        assertCleanAudit();
    }

    private void voidSale(long sequence) {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", sequence)));
    }
}
