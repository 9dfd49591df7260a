import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.api.StoreApi;
import org.openapitools.client.model.Line;
import org.openapitools.client.model.PrefetchRequest;
import org.openapitools.client.model.SaleRequest;

/** Sells with the generated client. Usage: Checkout.java URL TOKEN TILL SKU */
void main(String[] arguments) throws ApiException {
    ApiClient client = new ApiClient();
    client.updateBaseUri(arguments[0]);
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + arguments[1]));
    StoreApi store = new StoreApi(client);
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
}
