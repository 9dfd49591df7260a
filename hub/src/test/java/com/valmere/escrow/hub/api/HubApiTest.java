package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class HubApiTest {
    private final SimulatedHubs hubs = new SimulatedHubs(2, 3);
    private final Simulator simulator = hubs.simulator;
    private final List<ScriptedStore> stores = ScriptedStore.connectStores(simulator, 3);

    @Test
    void everyNodeReadsAMergedSale() {
        hubs.importProduct("4006381333931", 900);
        for (int sold = 1; sold <= 6; sold++) {
            stores.getFirst().sell("4006381333931", 1);
            simulator.runUntil(stores.getFirst().getSession("4006381333931")::isMerged);

            Response item = hubs.send(NodeId.ofHub(sold % 3 + 1, sold % 2 + 1), "GET", "/v1/items/04006381333931", "");

            assertThat(item.getText("sku")).isEqualTo("4006381333931");
            assertThat(item.getLong("sold")).isEqualTo(sold);
            assertThat(item.getLong("held") + item.getLong("pool"))
                    .isEqualTo(item.getLong("on_hand"))
                    .isEqualTo(900 - sold);
        }
    }

    @Test
    void isolatedHubAnswers503UnlessTheReadMayBeStale() {
        hubs.importProduct("milk", 900);
        int isolatedHub =
                hubs.awaitLeader(stores.getFirst().getSession("milk").shard).replica();
        simulator.getNetwork().isolate(id -> id.role() == NodeId.Role.HUB && id.replica() == isolatedHub);

        for (int shard = 1; shard <= SimulatedHubs.SHARD_COUNT; shard++) {
            NodeId node = NodeId.ofHub(isolatedHub, shard);
            for (String target : List.of("/v1/items/milk", "/v1/items/absent", "/v1/stores", "/v1/compensations")) {
                assertThat(hubs.send(node, "GET", target, "").status())
                        .as(target)
                        .isEqualTo(503);
            }
            assertThat(hubs.send(node, "GET", "/v1/items/milk?consistency=stale", "")
                            .getLong("on_hand"))
                    .isEqualTo(900);
        }
    }

    @Test
    void readOutlastsTheLossOfTheLeader() {
        hubs.importProduct("milk", 900);
        simulator
                .getHost(hubs.awaitLeader(stores.getFirst().getSession("milk").shard))
                .crash();

        assertThat(hubs.get("/v1/items/milk").getLong("on_hand")).isEqualTo(900);
    }

    @Test
    void putCreatesAnItemAndThenChangesOnlyTheGivenFields() {
        assertThat(hubs.send("PUT", "/v1/items/ham", "{'name':'Ham','unit':'gram','oversell_limit':7}")
                        .status())
                .isEqualTo(201);

        Response blocked = hubs.send("PUT", "/v1/items/ham", "{'blocked':true}");

        assertThat(blocked.status()).isEqualTo(200);
        assertThat(blocked.getText("name")).isEqualTo("Ham");
        assertThat(blocked.getText("blocked")).isEqualTo("true");
        assertThat(blocked.getLong("oversell_limit")).isEqualTo(7);
        assertThat(hubs.send("PUT", "/v1/items/ham", "{'oversell_limit':null}").getLong("oversell_limit"))
                .isZero();
        assertThat(hubs.send("PUT", "/v1/items/ham", "{'unit':'each','name':'Other'}")
                        .status())
                .isEqualTo(409);
        assertThat(hubs.get("/v1/items/ham").getText("name")).isEqualTo("Ham");
    }

    @Test
    void adjustmentAppliesOnceAndAnswersWhenStoresHoldTheUnits() {
        hubs.importProduct("toy", 0);
        String body = "{'quantity':30,'reason':'launch','allocation':'even'}";

        assertThat(hubs.adjustItem("toy", "a", body).status()).isEqualTo(201);

        assertThat(stores).allMatch(store -> store.getSlice("toy") == 10);
        assertThat(hubs.adjustItem("toy", "a", body).headers()).containsEntry("Idempotent-Replayed", "true");
        assertThat(hubs.adjustItem("toy", "a", "{'quantity':31,'reason':'launch'}")
                        .status())
                .isEqualTo(422);
        assertThat(hubs.adjustItem("toy", "b", "{'quantity':-31,'reason':'count'}")
                        .status())
                .isEqualTo(409);
        assertThat(hubs.adjustItem("absent", "c", body).status()).isEqualTo(404);
        assertThat(hubs.get("/v1/items/toy").getLong("on_hand")).isEqualTo(30);
    }

    @Test
    void idempotencyKeyIsScopedToItsItemOnEveryShard() {
        List<String> skus = List.of("a", "b", "c", "d", "e", "f");
        skus.forEach(sku -> hubs.importProduct(sku, 0));

        for (String sku : skus) {
            assertThat(hubs.adjustItem(sku, "delivery-7", "{'quantity':5,'reason':'count'}")
                            .status())
                    .isEqualTo(201);
            assertThat(hubs.get("/v1/items/" + sku).getLong("on_hand")).isEqualTo(5);
        }
    }

    @Test
    void importNamesAnItemThatPutCreatedAndSkipsAnotherUnit() {
        hubs.send("PUT", "/v1/items/ham", "{'name':'','unit':'each'}");
        hubs.send("PUT", "/v1/items/brie", "{'name':'','blocked':true}");
        hubs.send("POST", "/v1/imports/products", "{'rows':[{'sku':'brie','name':'Brie','unit':'gram','stock':9}]}");
        assertThat(hubs.get("/v1/items/brie").getText("unit")).isEqualTo("gram");

        Response skipped = hubs.send(
                "POST", "/v1/imports/products", "{'rows':[{'sku':'ham','name':'Ham','unit':'gram','stock':900}]}");
        assertThat(skipped.getLong("applied_count")).isZero();
        assertThat(skipped.getLong("differing_count")).isEqualTo(1);
        assertThat(hubs.get("/v1/items/ham").getText("unit")).isEqualTo("each");
        hubs.importProduct("ham", 9);

        assertThat(hubs.get("/v1/items/ham").getText("name")).isEqualTo("Test");
        assertThat(hubs.get("/v1/items/ham").getLong("on_hand")).isEqualTo(9);
    }

    @Test
    void removalWaitsUntilASilentHolderIsPartitioned() {
        hubs.importProduct("toy", 0);
        hubs.adjustItem("toy", "a", "{'quantity':30,'reason':'launch','allocation':'even'}");
        simulator.getNetwork().isolate(stores.getLast().id::equals);

        Response removal = hubs.adjustItem("toy", "b", "{'quantity':-30,'reason':'count'}");

        assertThat(removal.status()).isEqualTo(201);
        assertThat(removal.headers()).isEmpty();
        assertThat(stores).extracting(store -> store.getSlice("toy")).containsExactly(0L, 0L, 10L);
        assertThat(hubs.get("/v1/items/toy").getLong("on_hand")).isZero();
    }

    @Test
    void importSkipsRowsThatExistAndListsPageOverAllShards() {
        String rows = IntStream.range(0, 25)
                .mapToObj("{'account':'%d','points':5,'home_store':1}"::formatted)
                .collect(Collectors.joining(","));
        assertThat(hubs.send("POST", "/v1/imports/accounts", "{'rows':[" + rows + "]}")
                        .getLong("applied_count"))
                .isEqualTo(25);
        assertThat(hubs.send("POST", "/v1/imports/accounts", "{'rows':[" + rows + "]}")
                        .getLong("skipped_count"))
                .isEqualTo(25);

        for (int limit : new int[] {1, 7, 25, 1_000}) {
            assertThat(hubs.listAll("/v1/balances?limit=" + limit, "balances"))
                    .allMatch(balance -> balance.get("balance").asLong() == 5)
                    .extracting(balance -> balance.get("account").asInt())
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, 25).boxed().toList());
            assertThat(hubs.listAll("/v1/stores?limit=" + limit, "stores")).hasSize(3);
        }
    }

    @Test
    void itemSlicesArePagedByStore() {
        hubs.importProduct("milk", 900);

        Response firstPage = hubs.get("/v1/items/milk/slices?limit=2");
        Response lastPage = hubs.get("/v1/items/milk/slices?limit=1&after=" + firstPage.getText("next"));
        Response wholeList = hubs.get("/v1/items/milk/slices");

        assertThat(firstPage.body().findValuesAsString("store")).containsExactly("1", "2");
        assertThat(lastPage.body().findValuesAsString("store")).containsExactly("3");
        assertThat(lastPage.body().required("next").isNull()).isTrue();
        assertThat(wholeList.body().findValuesAsString("store")).containsExactly("1", "2", "3");
        assertThat(wholeList.body().required("next").isNull()).isTrue();
    }

    @Test
    void propagationCountsAStoreWhoseAllowanceTableLags() {
        stores.getFirst().allowanceIndex = 0;
        simulator.runFor(1_000);
        hubs.send("POST", "/v1/imports/accounts", "{'rows':[{'account':'1','points':50}]}");

        assertThat(hubs.get("/v1/propagation?timeout_ms=1000").getLong("lagging_store_count"))
                .isEqualTo(1);
        stores.getFirst().allowanceIndex = Long.MAX_VALUE;
        assertThat(hubs.get("/v1/propagation?timeout_ms=1000").getLong("lagging_store_count"))
                .isZero();
    }

    @Test
    void feedCursorSkipsNoEntryWhenAShardsClockIsBehind() {
        List<String> skus = List.of("a", "b", "c", "d", "e", "f");
        skus.forEach(sku -> hubs.importProduct(sku, 10));
        assertThat(hubs.listAll("/v1/feed?limit=4", "entries")).hasSize(skus.size());
        String cursor = hubs.get("/v1/feed").getText("cursor");
        simulator.getHost(hubs.awaitLeader(1)).shiftWallClock(-86_400_000);

        skus.forEach(sku -> hubs.adjustItem(sku, sku, "{'quantity':1,'reason':'count'}"));

        JsonNode page = hubs.get("/v1/feed?after=" + cursor).body();
        assertThat(page.get("entries")
                        .valueStream()
                        .map(entry -> entry.at("/data/sku").asString()))
                .containsExactlyInAnyOrderElementsOf(skus);
        assertThat(hubs.get("/v1/feed?after=" + page.get("cursor").asString())
                        .body()
                        .get("entries"))
                .isEmpty();
    }

    /** A retiring store reports a release to each shard, each at its own position. */
    @Test
    void showsAPositionThatOnlyOneShardHasMerged() {
        hubs.importProduct("milk", 900);
        stores.getFirst().sell("milk", 1);
        simulator.runUntil(stores.getFirst().getSession("milk")::isMerged);

        Response store = hubs.get("/v1/stores/1");

        assertThat(store.getLong("merged_position")).isZero();
        assertThat(store.getLong("highest_merged_position")).isEqualTo(stores.getFirst().eventCountPerReport);
    }

    @Test
    void opensAndRetiresAStore() {
        assertThat(hubs.send("GET", "/v1/stores/9", "").status()).isEqualTo(404);
        assertThat(hubs.send("PUT", "/v1/stores/9", "").status()).isEqualTo(201);
        assertThat(hubs.send("PUT", "/v1/stores/9", "").status()).isEqualTo(200);
        assertThat(hubs.send("GET", "/v1/stores/8", "").status()).isEqualTo(404);

        assertThat(hubs.send("POST", "/v1/stores/9/retire", "").status()).isEqualTo(202);
        assertThat(hubs.send("POST", "/v1/stores/9/retire", "{'force':true}").status())
                .isEqualTo(200);
        assertThat(hubs.send("PUT", "/v1/stores/9", "").status()).isEqualTo(409);
    }

    @Test
    void settingsAcceptTheirOwnResponseBody() {
        Response settings = hubs.get("/v1/settings");

        assertThat(hubs.send("PUT", "/v1/settings", settings.body().toString()).body())
                .isEqualTo(settings.body());
    }

    @Test
    void settingsChangeAtEveryShard() {
        hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':20}");
        Response settings = hubs.send("PUT", "/v1/settings", "{'reclaim_policy':'none'}");

        assertThat(settings.body())
                .hasToString("{\"roaming_allowance_cap\":20,\"reclaim_policy\":\"none\","
                        + "\"store_memory_limit_bytes\":268435456,\"shard_memory_limit_bytes\":4294967296,"
                        + "\"found_limit\":12,\"is_uniform\":true}");
    }
}
