package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request reaches the item that its sender means, or gets an error; it never creates a second item by mistake. */
class ItemIdentityTest {
    private static final String UPC_A = "042100005264";
    private static final String UPC_E = "04252614";

    private final SimulatedHubs hubs = new SimulatedHubs(4, 1);

    @ParameterizedTest
    @CsvSource({"mlik, name", "milk%20, ends with a space"})
    void namelessPutOfAnUnknownItemIsNotFound(String sku, String expectedDetail) {
        hubs.importProduct("milk", 9);

        Response response = hubs.send("PUT", "/v1/items/" + sku, "{'blocked':true}");

        assertThat(response.status()).isEqualTo(404);
        assertThat(response.getText("code")).isEqualTo("unknown_item");
        assertThat(response.getText("detail")).contains(expectedDetail);
        assertThat(countItems()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"PUT, PUT", "PUT, POST", "POST, PUT", "POST, POST"})
    void concurrentCreationsUnderTwoFormsOfAUpcMakeOneItem(String firstMethod, String secondMethod) {
        hubs.importProduct("milk", 9);

        List<CompletableFuture<HttpResponse>> responses =
                List.of(sendCreation(firstMethod, UPC_E), sendCreation(secondMethod, UPC_A));

        assertThat(responses)
                .map(response -> hubs.simulator.await(response).status())
                .allMatch(status -> status < 300);
        assertThat(countItems()).isEqualTo(2);
        assertThat(hubs.get("/v1/items/" + UPC_A).body())
                .isEqualTo(hubs.get("/v1/items/" + UPC_E).body());
    }

    @Test
    void alteredSkuIsCreatedOnlyVerbatimAndThenStaysReachable() {
        String rows =
                "{'rows':[{'sku':'a','name':'','unit':'each','stock':1},{'sku':'101446.0','name':'','unit':'each','stock':1}]}";
        assertThat(hubs.send("PUT", "/v1/items/101446.0", "{'name':'Pen'}").getText("detail"))
                .contains("formatted as a number");
        assertThat(hubs.send("POST", "/v1/imports/products", rows).getText("field"))
                .isEqualTo("rows[1].sku");
        assertThat(countItems()).isZero();

        assertThat(hubs.send("PUT", "/v1/items/101446.0?verbatim=true", "{'name':'Pen'}")
                        .status())
                .isEqualTo(201);

        assertThat(hubs.send("PUT", "/v1/items/101446.0", "{'name':'Ink'}").getText("name"))
                .isEqualTo("Ink");
        assertThat(hubs.send("POST", "/v1/imports/products", rows).getLong("applied_count"))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "042100005264, 04252614",
        "04252614, 0042100005264",
        "42100005264, 042100005264",
        "042100005264, 42100005264"
    })
    void everyFormOfAUpcReachesOneItem(String importedSku, String otherSku) {
        hubs.importProduct(importedSku, 9);

        hubs.send(
                "POST",
                "/v1/imports/products",
                "{'rows':[{'sku':'%s','name':'','unit':'each','stock':9}]}".formatted(otherSku));
        hubs.adjustItem(otherSku, "a", "{'quantity':1,'reason':'launch'}");
        hubs.send("PUT", "/v1/items/" + otherSku, "{'name':'Cola','blocked':true}");

        Response item = hubs.get("/v1/items/" + otherSku);
        assertThat(item.getText("sku")).isEqualTo(importedSku);
        assertThat(item.getLong("on_hand")).isEqualTo(10);
        assertThat(item.getText("blocked")).isEqualTo("true");
        assertThat(hubs.get("/v1/items/" + otherSku + "/slices").getText("sku")).isEqualTo(importedSku);
        assertThat(countItems()).isEqualTo(1);
    }

    /** Release 0.1.0 created an item for each form. */
    @Test
    void formsThatAreItemsOfTheirOwnStayApart() {
        hubs.importProduct(UPC_A, 9);
        hubs.send("PUT", "/v1/items/" + UPC_E + "?verbatim=true", "{'name':'Can'}");
        hubs.importProduct(UPC_E, 5);

        assertThat(hubs.get("/v1/items/" + UPC_A).getLong("on_hand")).isEqualTo(9);
        assertThat(hubs.get("/v1/items/" + UPC_E).getLong("on_hand")).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void oneBatchCreatesTwoFormsOfAUpcOnlyVerbatim(boolean isVerbatim, long expectedItemCount) {
        String rows = Stream.of(UPC_A, UPC_E)
                .map(sku -> "{'sku':'%s','name':'','unit':'each','stock':9,'verbatim':%b}".formatted(sku, isVerbatim))
                .collect(Collectors.joining(","));

        hubs.send("POST", "/v1/imports/products", "{'rows':[" + rows + "]}");

        assertThat(countItems()).isEqualTo(expectedItemCount);
    }

    @Test
    void importCountsDifferingRowsAndUpdatesOnlyNames() {
        List.of("a", "b", "c").forEach(sku -> hubs.importProduct(sku, 9));
        String rows = "{'rows':[{'sku':'a','name':'Apple','unit':'each','stock':9},"
                + "{'sku':'b','name':'Test','unit':'each','stock':70},{'sku':'c','name':'','unit':'each','stock':9}]}";

        assertThat(ImportCounts.ofJson(
                        hubs.send("POST", "/v1/imports/products", rows).body()))
                .isEqualTo(new ImportCounts(0, 3, 0, 2, List.of()));
        assertThat(hubs.get("/v1/items/a").getText("name")).isEqualTo("Test");
        assertThat(ImportCounts.ofJson(hubs.send("POST", "/v1/imports/products?update=true", rows)
                        .body()))
                .isEqualTo(new ImportCounts(0, 2, 1, 1, List.of()));

        assertThat(hubs.get("/v1/items/a").getText("name")).isEqualTo("Apple");
        assertThat(hubs.get("/v1/items/b").getLong("on_hand")).isEqualTo(9);
        assertThat(hubs.get("/v1/items/c").getText("name")).isEqualTo("Test");
    }

    private CompletableFuture<HttpResponse> sendCreation(String method, String sku) {
        return method.equals("PUT")
                ? hubs.sendAsync(hubs.getAnyNode(), method, "/v1/items/" + sku, "{'name':'Cola'}")
                : hubs.sendAsync(
                        hubs.getAnyNode(),
                        method,
                        "/v1/imports/products",
                        "{'rows':[{'sku':'%s','name':'Cola','unit':'each','stock':0}]}".formatted(sku));
    }

    private long countItems() {
        return hubs.get("/v1/summary").getLong("item_count");
    }
}
