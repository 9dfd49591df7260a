package com.valmere.escrow.bench.scenario;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.traffic.BasketModel;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.RecordedBaskets;
import com.valmere.escrow.traffic.StoreSizes;
import com.valmere.escrow.traffic.SyntheticBaskets;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The arguments from which any process can create the same {@link Traffic}.
 *
 * @param basketsFile if present, replaces the synthetic catalog of {@code itemCount} items
 */
public record TrafficSettings(
        long seed,
        int storeCount,
        double salesPerSecond,
        int itemCount,
        int accountCount,
        @Nullable String basketsFile) {
    public Traffic createTraffic(OperationMix mix) throws IOException {
        StoreSizes stores = new StoreSizes(storeCount, salesPerSecond);
        return new Traffic(seed, stores, createBaskets(stores), new Members(accountCount, storeCount), mix);
    }

    private BasketModel createBaskets(StoreSizes stores) throws IOException {
        if (basketsFile == null) {
            return new SyntheticBaskets(stores, itemCount);
        }
        try {
            return new RecordedBaskets(Files.readAllLines(Path.of(basketsFile)), stores);
        } catch (IllegalArgumentException e) {
            throw new CommandException(basketsFile + ": " + e.getMessage(), e);
        }
    }
}
