package com.valmere.escrow.hub.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk work must not delay the small reports and borrows of other stores. All times are simulated. */
class AdmissionTest {
    @Test
    void borrowOvertakesTheCatchUpReportsOfOtherStores() {
        SimulatedHubs hubs = new SimulatedHubs(1, 81);
        Simulator simulator = hubs.simulator;
        List<ScriptedStore> stores = ScriptedStore.connectStores(simulator, 81);
        hubs.importProduct("milk", 1_000_000);
        ScriptedStore borrower = stores.getFirst();
        int shard = borrower.getSession("milk").shard;
        long[] accountKeys = createAccountKeys(shard);
        List<ScriptedStore.Session> catchUps =
                stores.stream().skip(1).map(store -> store.getSession(shard)).toList();
        for (ScriptedStore.Session session : catchUps) {
            session.reportSums(sums -> {
                for (long key : accountKeys) {
                    sums.addCredited(key, 1);
                }
            });
        }
        simulator.runUntil(() -> catchUps.stream().anyMatch(ScriptedStore.Session::isMerged));

        long quantity = borrower.getSlice("milk") + 1;
        borrower.borrow("milk", quantity);
        simulator.runUntil(() -> borrower.getSlice("milk") >= quantity, 150);

        assertThat(catchUps).filteredOn(session -> !session.isMerged()).hasSizeGreaterThan(catchUps.size() / 2);
        simulator.runUntil(() -> catchUps.stream().allMatch(ScriptedStore.Session::isMerged), 5_000);
        String target = "/v1/accounts/" + Keys.formatAccount(accountKeys[0]);
        assertThat(hubs.send("GET", target, "").getLong("parked_points")).isEqualTo(catchUps.size());
    }

    @Test
    void stagedBacklogIsMergedAheadOfThoseThatWaitToBeStaged() {
        SimulatedHubs hubs = new SimulatedHubs(1, 80);
        List<ScriptedStore.Session> sessions = ScriptedStore.connectStores(hubs.simulator, 80).stream()
                .map(store -> store.getSession(1))
                .toList();
        long[] accountKeys = createAccountKeys(1);
        sessions.forEach(session ->
                session.stageSums(sums -> Arrays.stream(accountKeys).forEach(key -> sums.addCredited(key, 1))));
        hubs.simulator.runUntil(() -> sessions.stream().anyMatch(ScriptedStore.Session::isMerged));
        ScriptedStore.Session first = sessions.stream()
                .filter(ScriptedStore.Session::isMerged)
                .findFirst()
                .orElseThrow();

        first.reportSums(sums -> sums.addCredited(accountKeys[0], 1));
        hubs.simulator.runUntil(first::isMerged);

        assertThat(sessions).filteredOn(session -> !session.isMerged()).hasSizeGreaterThan(sessions.size() / 2);
    }

    @Test
    void connectedStoreAndThenAWaitingSaleOvertakeTheBacklogsOfAStorm() {
        SimulatedHubs hubs = new SimulatedHubs(1, 42);
        List<ScriptedStore.Session> sessions = ScriptedStore.connectStores(hubs.simulator, 42).stream()
                .map(store -> store.getSession(1))
                .toList();
        long[] accountKeys = createAccountKeys(1);
        Consumer<KeySumsBuilder> addBacklog =
                sums -> Arrays.stream(accountKeys).forEach(key -> sums.addCredited(key, 1));
        ScriptedStore.Session connected = sessions.get(0);
        ScriptedStore.Session borrowing = sessions.get(1);
        List<ScriptedStore.Session> others = sessions.subList(2, sessions.size());
        List<ScriptedStore.Session> recovering = sessions.subList(1, sessions.size());
        recovering.forEach(session -> session.stageSums(addBacklog));
        hubs.simulator.runUntil(() -> recovering.stream().allMatch(ScriptedStore.Session::isMerged));
        Consumer<ScriptedStore.Session> beginEpoch = session -> {
            session.epoch++;
            session.reportSums(sums -> sums.addCredited(accountKeys[0], 1));
        };

        others.forEach(beginEpoch);
        borrowing.addBorrow(accountKeys[0], 1);
        beginEpoch.accept(borrowing);
        connected.reportSums(sums -> Arrays.stream(accountKeys, 0, 2_000).forEach(key -> sums.addCredited(key, 1)));
        hubs.simulator.runUntil(() -> connected.isMerged() && borrowing.isMerged());

        assertThat(others).filteredOn(session -> !session.isMerged()).hasSizeGreaterThan(others.size() / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveringStoresPrefetchOvertakesTheBacklogsOfAStorm(boolean isUnsent) {
        SimulatedHubs hubs = new SimulatedHubs(1, 41);
        List<ScriptedStore.Session> sessions = ScriptedStore.connectStores(hubs.simulator, 41).stream()
                .map(store -> store.getSession(1))
                .toList();
        long[] accountKeys = createAccountKeys(1);
        sessions.forEach(session ->
                session.stageSums(sums -> Arrays.stream(accountKeys).forEach(key -> sums.addCredited(key, 1))));
        hubs.simulator.runUntil(() -> sessions.stream().allMatch(ScriptedStore.Session::isMerged));
        ScriptedStore.Session prefetching = sessions.getLast();
        Borrow prefetch = Borrow.newBuilder()
                .setKey(accountKeys[0])
                .setQuantity(1)
                .setIsPrefetch(true)
                .build();

        for (ScriptedStore.Session session : sessions) {
            if (session.equals(prefetching)) {
                hubs.simulator.runFor(60);
            }
            session.epoch++;
            session.reportFields(report -> {
                report.setDefersCharges(true);
                if (session.equals(prefetching) && isUnsent) {
                    report.setHasUnsentBorrow(true);
                } else if (session.equals(prefetching)) {
                    report.addBorrows(prefetch);
                }
            });
        }

        hubs.simulator.runUntil(() -> prefetching.replies.getLast().getEpoch() == 2);
        assertThat(sessions)
                .filteredOn(session -> session.replies.getLast().getEpoch() < 2)
                .hasSizeGreaterThan(sessions.size() / 4);
    }

    @Test
    void fencesOfStoresThatLackTheCatalogQueueAndTheirLeasesAreRenewed() {
        SimulatedHubs hubs = new SimulatedHubs(1, 300);
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 300);
        stores.forEach(store -> store.appliesDirectives = false);
        hubs.send("POST", "/v1/imports/products", createProductRows("item", 20_000));
        List<ScriptedStore.Session> sessions =
                stores.stream().map(store -> store.getSession(1)).toList();
        for (ScriptedStore.Session session : sessions) {
            session.epoch++;
            session.reportFields(_ -> {});
        }
        hubs.simulator.runFor(50);

        ScriptedStore.Session last = sessions.getLast();
        long sendTimeMs = hubs.simulator.getTimeMs();
        last.reportFields(_ -> {});
        hubs.simulator.runUntil(() -> last.replies.getLast().getReceipt().getSendTimeMs() == sendTimeMs, 1_000);

        assertThat(last.replies.getLast().getReceipt().getEpoch()).isEqualTo(2);
        assertThat(last.replies.getLast().getEpoch()).isOne();
        hubs.simulator.runUntil(() ->
                sessions.stream().allMatch(session -> session.replies.getLast().getEpoch() == 2));
    }

    @Test
    void backlogIsStagedWhileOtherStoresRepeatFences() {
        SimulatedHubs hubs = new SimulatedHubs(1, 301);
        ScriptedStore.Session session = startRepeatedFences(hubs);

        session.stageSums(sums -> Arrays.stream(createAccountKeys(1)).forEach(key -> sums.addCredited(key, 1)));
        hubs.simulator.runFor(2_000);

        assertThat(session.isMerged()).isTrue();
    }

    @Test
    void backlogIsMergedWhileOtherStoresRepeatFences() {
        SimulatedHubs hubs = new SimulatedHubs(1, 301);
        ScriptedStore.Session session = startRepeatedFences(hubs);

        session.epoch++;
        session.reportSums(sums -> Arrays.stream(createAccountKeys(1)).forEach(key -> sums.addCredited(key, 1)));
        hubs.simulator.runFor(2_000);

        assertThat(session.isMerged()).isTrue();
    }

    @Test
    void importFinishesWhileStoresRepeatFences() {
        SimulatedHubs hubs = new SimulatedHubs(1, 301);
        startRepeatedFences(hubs);

        CompletableFuture<?> response =
                hubs.sendAsync(hubs.getAnyNode(), "POST", "/v1/imports/products", createProductRows("new", 2_000));
        hubs.simulator.runFor(2_000);

        assertThat(response).isCompleted();
    }

    /** Makes 300 stores that lack the catalog begin an epoch every 100 ms. Returns another store's session with their shard. */
    private static ScriptedStore.Session startRepeatedFences(SimulatedHubs hubs) {
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 301);
        for (ScriptedStore store : stores.subList(1, stores.size())) {
            store.appliesDirectives = false;
        }
        hubs.send("POST", "/v1/imports/products", createProductRows("item", 20_000));
        for (ScriptedStore store : stores.subList(1, stores.size())) {
            store.getContext().loop().scheduleRepeatedly(100, () -> {
                store.getSession(1).epoch++;
                store.getSession(1).reportFields(_ -> {});
            });
        }
        hubs.simulator.runFor(500);
        return stores.getFirst().getSession(1);
    }

    private static String createProductRows(String skuPrefix, int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(index -> "{'sku':'%s-%d','name':'','unit':'each','stock':0}".formatted(skuPrefix, index))
                .collect(Collectors.joining(",", "{'rows':[", "]}"));
    }

    @Test
    void borrowOvertakesTheRoutineReportsOfAnOverloadedShard() {
        SimulatedHubs hubs = new SimulatedHubs(1, 1_500);
        List<ScriptedStore> stores = ScriptedStore.connectStores(hubs.simulator, 1_500);
        hubs.importProduct("milk", 1_000_000);
        ScriptedStore borrower = stores.getFirst();
        int shard = borrower.getSession("milk").shard;
        long[] accountKeys = Arrays.copyOf(createAccountKeys(shard), 1_000);
        List<ScriptedStore.Session> sessions = new ArrayList<>();
        for (ScriptedStore store : stores.subList(1, stores.size())) {
            store.formatVersion = FormatVersion.CURRENT;
            sessions.add(store.getSession(shard));
            sessions.getLast().reportSums(sums -> Arrays.stream(accountKeys).forEach(key -> sums.addCredited(key, 1)));
        }
        hubs.simulator.runUntil(() -> sessions.stream().anyMatch(ScriptedStore.Session::isMerged));

        long quantity = borrower.getSlice("milk") + 1;
        borrower.borrow("milk", quantity);
        hubs.simulator.runUntil(() -> borrower.getSlice("milk") >= quantity);

        assertThat(sessions).filteredOn(session -> !session.isMerged()).hasSizeGreaterThan(sessions.size() / 3);
        hubs.simulator.runFor(3_000);
        assertThat(hubs.send("GET", "/v1/accounts/" + Keys.formatAccount(accountKeys[0]), "")
                        .getLong("parked_points"))
                .isEqualTo(sessions.size());
    }

    @Test
    void largeReportOvertakesAnImport() {
        SimulatedHubs hubs = new SimulatedHubs(1, 1);
        ScriptedStore.Session session =
                ScriptedStore.connectStores(hubs.simulator, 1).getFirst().getSession(1);
        long[] accountKeys = createAccountKeys(1);
        List<CompletableFuture<?>> imports = new ArrayList<>();
        for (int first = 0; first < 80_000; first += 20_000) {
            String rows = IntStream.range(first, first + 20_000)
                    .mapToObj("{'sku':'item-%d','name':'','unit':'each','stock':1}"::formatted)
                    .collect(Collectors.joining(","));
            imports.add(hubs.sendAsync(hubs.getAnyNode(), "POST", "/v1/imports/products", "{'rows':[" + rows + "]}"));
        }
        hubs.simulator.runUntil(() -> session.catalogSize > 0);

        session.reportSums(sums -> Arrays.stream(accountKeys, 0, 2_000).forEach(key -> sums.addCredited(key, 1)));
        hubs.simulator.runUntil(session::isMerged);

        assertThat(imports).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void catalogueCrossesASlowLinkWithoutCostingTheLease() {
        SimulatedHubs hubs = new SimulatedHubs(1, 1);
        Simulator simulator = hubs.simulator;
        ScriptedStore store = ScriptedStore.connectStores(simulator, 1).getFirst();
        LinkConditions slowLink = LinkConditions.LOCAL.withRoundTripMs(600).withBytesPerSecond(375_000);
        simulator
                .getNetwork()
                .setConditions((NodeId sender, NodeId recipient) -> sender.role() == recipient.role()
                        ? SimulatedHubs.getLinkConditions(sender, recipient)
                        : slowLink);
        int itemCount = 40_000;
        for (int first = 0; first < itemCount; first += 20_000) {
            String rows = IntStream.range(first, first + 20_000)
                    .mapToObj("{'sku':'%064d','name':'','unit':'each','stock':100}"::formatted)
                    .collect(Collectors.joining(","));
            hubs.sendAsync(hubs.getAnyNode(), "POST", "/v1/imports/products", "{'rows':[" + rows + "]}");
        }

        simulator.runUntil(
                () -> {
                    long leaseAgeMs = simulator.getTimeMs()
                            - store.getSession(1).replies.stream()
                                    .mapToLong(reply -> reply.getRenewalTimeMs())
                                    .max()
                                    .orElseThrow();
                    assertThat(leaseAgeMs).isLessThan(simulator.getTimeouts().leaseMs());
                    return store.getSession(1).catalogSize + store.getSession(2).catalogSize == itemCount;
                },
                15_000);

        assertThat(store.isConnected()).isTrue();
    }

    private static long[] createAccountKeys(int shard) {
        return IntStream.range(0, 60_000)
                .mapToLong(account -> Keys.ofAccount(Integer.toString(account)))
                .filter(key -> Keys.getShard(key, SimulatedHubs.SHARD_COUNT) == shard)
                .toArray();
    }
}
