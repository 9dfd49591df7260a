package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.client.Identity;
import com.valmere.escrow.client.Line;
import com.valmere.escrow.client.Operation;
import com.valmere.escrow.client.Operation.Sale;
import com.valmere.escrow.client.RelayClient;
import com.valmere.escrow.client.Request;
import com.valmere.escrow.client.Result;
import com.valmere.escrow.client.ShortageCause;
import com.valmere.escrow.client.StoreException;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ChainExtension.class)
class RelayClientTest {
    private static final int STORE = 1;

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void aWebShopOrdersEditsAndHandsOverUntilTheStoreIsCutOff(TestChain chain) throws IOException {
        RelayClient client = createClient(chain, TokenName.ADMIN);
        String sku = chain.createItem(100);
        Till till = chain.createTill(STORE);
        till.postOperation("/v1/deliveries", Map.of("lines", List.of(Till.createLine(sku, 5))));
        IntFunction<Identity> identities = sequence -> new Identity(sku, sequence);
        IntFunction<List<Line>> lines = quantity -> List.of(new Line(sku, quantity));

        assertThat(client.submit(STORE, new Request(identities.apply(1), Sale.ofOrder(lines.apply(10)))))
                .isInstanceOfSatisfying(
                        Result.Refused.class,
                        refusal -> assertThat(refusal.cause()).isEqualTo(ShortageCause.NOT_IN_STORE));
        List<Request> requests = List.of(
                new Request(identities.apply(2), Sale.ofOrder(lines.apply(4))),
                new Request(identities.apply(3), Sale.ofOrder(lines.apply(5)).withReplacedOrder(identities.apply(2))),
                new Request(
                        identities.apply(4),
                        Sale.of(lines.apply(3)).withLocalOnly().withReplacedOrder(identities.apply(3))));
        assertThat(requests).map(request -> client.submit(STORE, request)).allMatch(Result.Accepted.class::isInstance);
        chain.waitUntilMerged(STORE);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(3);

        Request cancellation = new Request(identities.apply(5), new Operation.VoidSale(identities.apply(4)));
        assertRejected(() -> createClient(chain, TokenName.READ).submit(STORE, cancellation), "forbidden");
        chain.partitionStore(STORE);
        // An attempt that the client has hedged, or one in the first seconds of the cut, leaves the outcome unknown.
        assertRejected(
                () -> Stream.generate(() -> client.submit(STORE, cancellation))
                        .limit(20)
                        .allMatch(Result.Unknown.class::isInstance),
                RelayClient.STORE_UNREACHABLE);
    }

    private static void assertRejected(ThrowingCallable call, String expectedCode) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.getCode()).isEqualTo(expectedCode));
    }

    private RelayClient createClient(TestChain chain, TokenName tokenName) throws IOException {
        List<URI> nodeUrls = NodeId.ofHub(1, 1).getGroupMembers().stream()
                .map(node -> chain.getClient().getDeployment().getNode(node).getUrl())
                .toList();
        String token = chain.getCluster().getDirectory().readSecrets().getToken(tokenName);
        return new RelayClient(httpClient, nodeUrls, token, Duration.ofSeconds(10));
    }
}
