package com.valmere.escrow.hub.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.StoreRebuild;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class SalvagedFingerprintsTest {
    @Test
    void evictionKeepsTheNewestRebuildsWithinTheLimit() {
        RebuildsImage.Builder image = RebuildsImage.newBuilder();
        for (int fingerprintCount : List.of(2, SalvagedFingerprints.MAX_COUNT - 1, 1)) {
            image.addRebuildsBuilder().addAllSalvagedFingerprints(Collections.nCopies(fingerprintCount, 7L));
        }

        SalvagedFingerprints.evictOldest(image);

        assertThat(image.getRebuildsList())
                .map(StoreRebuild::getSalvagedFingerprintsCount)
                .containsExactly(0, SalvagedFingerprints.MAX_COUNT - 1, 1);
    }
}
