package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rebuilt store records an operation again, and then the log with its first attempt is found. */
class RepeatedOperationSalvageTest extends OrderFixture {
    @ParameterizedTest
    @CsvSource({"/v1/sales, 3", "/v1/deliveries, 7", "/v1/write-offs, 3"})
    void aFoundCountAbsorbsARetriedMovement(String path, long countedQuantity) throws IOException {
        Request movement = createWrite(1, path, createFields(2));
        List<StoppedLog> logs = loseOperations(false, () -> {
            client.await(movement);
            countShelf(countedQuantity);
        });
        client.await(movement);

        salvageTwice(logs, countedQuantity, 0);
    }

    @Test
    void aCountBetweenBothAttemptsAbsorbsTheSale() throws IOException {
        Request sale = createWrite(1, "/v1/sales", createFields(2));
        List<StoppedLog> logs = loseOperations(false, () -> client.await(sale));
        countShelf(3);
        client.await(sale);

        salvageTwice(logs, 3, 0);
    }

    @Test
    void aRetriedCountPrecedesTheOperationsThatFollowedItsFirstAttempt() throws IOException {
        Request count = createWrite(1, "/v1/counts", createFields(5, "corrects", null));
        List<StoppedLog> logs = loseOperations(false, () -> {
            client.await(count);
            acceptWrite("/v1/sales", createFields(1));
        });
        placeOrder(2);
        client.await(count);

        salvageTwice(logs, 2, 2);
    }

    @Test
    void aFoundCountAbsorbsTheSecondVoidOfAnOrder() throws IOException {
        Map<String, ?> order = placeOrder(2);
        List<StoppedLog> logs = loseOperations(false, () -> {
            pickUpOrder(order, 2);
            countShelf(3);
        });
        voidOrder(order);

        salvageTwice(logs, 3, 0);
    }

    @Test
    void aCountBetweenBothVoidsOfAnOrderSubtractsNoOrderedUnits() throws IOException {
        Map<String, ?> order = placeOrder(2);
        List<StoppedLog> logs = loseOperations(false, () -> pickUpOrder(order, 2));
        countShelf(3);
        voidOrder(order);

        salvageTwice(logs, 3, 0);
    }

    @Test
    void aFoundCountAbsorbsAVoidWhoseRetryFoundNoSale() throws IOException {
        Request sale = createWrite(1, "/v1/sales", createFields(2));
        Request saleVoid =
                createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        List<StoppedLog> logs = loseOperations(false, () -> {
            client.await(sale);
            client.await(saleVoid);
            countShelf(5);
        });
        client.await(saleVoid);

        salvageTwice(logs, 5, 0);
    }

    private void salvageTwice(List<StoppedLog> logs, long expectedStock, long expectedOrdered) {
        for (int i = 0; i < 2; i++) {
            salvage.restartStores(List.of(1), logs);
            assertStock(expectedStock, expectedOrdered);
            assertThat(listUncertainSkus()).isEmpty();
        }
    }
}
