package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.client.Availability;
import com.valmere.escrow.client.Availability.ItemStock;
import com.valmere.escrow.client.AvailabilityClient;
import com.valmere.escrow.client.AvailabilityClient.Consistency;
import com.valmere.escrow.client.StoreException;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(ChainExtension.class)
class AvailabilityClientTest {
    private static final int STORE = 1;

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void theReadTokenSeesWhatATillHasReceivedAndSold(TestChain chain) throws IOException {
        List<URI> nodeUrls = NodeId.ofHub(1, 1).getGroupMembers().stream()
                .map(node -> chain.getClient().getDeployment().getNode(node).getUrl())
                .toList();
        String readToken = chain.getCluster().getDirectory().readSecrets().getToken(TokenName.READ);
        AvailabilityClient client = new AvailabilityClient(httpClient, nodeUrls, readToken, Duration.ofMinutes(1));
        String sku = chain.createItem(0);
        Till till = chain.createTill(STORE);
        assertThat(till.postOperation("/v1/deliveries", Map.of("lines", List.of(Till.createLine(sku, 10))))
                        .status())
                .isEqualTo(201);
        till.sellItem(sku, 3);
        chain.waitUntilMerged(STORE);

        Availability current =
                client.readAtStores(List.of(STORE, 2, 60_000), List.of(sku, "no such item"), Consistency.CURRENT);

        assertThat(current.stores())
                .flatMap(Availability.Store::items)
                .containsExactly(new ItemStock(sku, 7L, 7, false), new ItemStock(sku, null, 0, false));
        assertThat(current.unknownStores()).containsExactly(60_000);
        assertThat(current.unknownSkus()).containsExactly("no such item");
        assertThat(current.replicaAgeMs()).isZero();
        assertThat(client.readAtAllStores(List.of(sku), Consistency.STALE).stores())
                .map(Availability.Store::store)
                .contains(STORE, 2);
        assertThatThrownBy(() -> client.readAtStores(List.of(1, 2), Collections.nCopies(5_001, sku), Consistency.STALE))
                .isInstanceOfSatisfying(
                        StoreException.class, e -> assertThat(e.getCode()).isEqualTo("too_many_cells"));
    }
}
