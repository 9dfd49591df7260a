import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.HubApi;
import org.openapitools.client.api.StoreApi;
import org.openapitools.client.model.CountRequest;
import org.openapitools.client.model.Line;
import org.openapitools.client.model.PrefetchRequest;
import org.openapitools.client.model.PutItemRequest;
import org.openapitools.client.model.SaleRequest;
import org.openapitools.client.model.StockLine;

/** Sells with the generated client. Usage: Checkout.java URL TOKEN TILL SKU HUB_URL HUB_TOKEN */
void main(String[] arguments) throws ApiException {
    StoreApi store = new StoreApi(createClient(arguments[0], arguments[1]));
    HubApi hub = new HubApi(createClient(arguments[4], arguments[5]));
    String till = arguments[2];
    Line line = new Line().sku(arguments[3]).quantity(2L);

    store.prefetch(new PrefetchRequest().addLinesItem(line));
    var receipt = store.createSale(new SaleRequest().till(till).sequence(1L).addLinesItem(line));
    IO.println(receipt.getType() + " " + receipt.getMode());
    IO.println("last sequence " + store.getTill(till).getLastSequence());
    try {
        store.createSale(new SaleRequest().till(till).sequence(2L).addLinesItem(line.quantity(5_000L)));
    } catch (ApiException refusal) {
        IO.println(refusal.getCode());
    }
    var outcome = store.getOutcome(till, 2L);
    IO.println("outcome " + outcome.getStatus() + " " + outcome.getShortLines().getFirst().getRequested());
    IO.println("position " + (store.getStatus(null).getPosition() == null ? "unknown" : "known"));
    IO.println("item " + hub.getItem(arguments[3], null).getUnit());
    IO.println("shard " + (hub.getStatus(null).getShard() == null ? "unknown" : "known"));
    putItem(hub, line, new PutItemRequest().oversellLimit(0L));
    IO.println("limit " + putItem(hub, line, new PutItemRequest().name("Pen")));
    IO.println("default limit " + (putItem(hub, line, new PutItemRequest().resetOversellLimit(true)) > 0 ? "restored" : "lost"));
    var stores = hub.listStores(hub.listStores(null, 1, null).getNext(), 1, null);
    IO.println("second store " + stores.getStores().getFirst().getStore());
    IO.println("second page " + hub.listItems(hub.listItems(null, 1, null).getNext(), 1, null).getItems().size());
    var count = new CountRequest().till(till).corrects(null).addLinesItem(new StockLine().sku(arguments[3]).quantity(30L));
    store.createCount(count.sequence(3L));
    store.createCount(count.sequence(4L));
}

long putItem(HubApi hub, Line line, PutItemRequest request) throws ApiException {
    return hub.putItem(line.getSku(), request, null, null, null).getOversellLimit();
}

ApiClient createClient(String url, String token) {
    ApiClient client = new ApiClient();
    client.updateBaseUri(url);
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + token));
    return client;
}
