package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import com.valmere.escrow.store.link.GiftCardReleaser;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GiftCardReleaseTest {
    private static final long CARD = Keys.ofGiftCard(1);
    private static final long SCAN_INTERVAL_MS = 15_000;

    private final MachineFixture store = new MachineFixture();
    private final Simulator simulator = new Simulator(1, 1);
    private final GiftCardReleaser releaser =
            new GiftCardReleaser(simulator.getHost(NodeId.ofStore(1, 1)).start().loop(), 1);
    private final List<Runnable> pendingCommits = new ArrayList<>();

    @Test
    void aCardThatIsScannedWhileItsReleaseIsPendingIsReleasedOnce() {
        connectStore();
        store.applyDirective(Directive.newBuilder()
                .setGrant(KeyQuantities.newBuilder().addKeys(CARD).addQuantities(48)));
        submitRelease();
        store.changeMode(Mode.PARTITIONED);
        simulator.runFor(SCAN_INTERVAL_MS);
        releaser.scanSlicesIfDue(store.getState());
        pendingCommits.removeFirst().run();
        assertThat(store.getState().getSlices().getSlice(CARD)).isEqualTo(48);

        connectStore();
        submitRelease();
        pendingCommits.removeFirst().run();

        assertThat(store.getState().getSlices().getSlice(CARD)).isZero();
    }

    private void connectStore() {
        store.changeMode(Mode.RECOVERY);
        store.changeMode(Mode.CONNECTED);
    }

    private void submitRelease() {
        releaser.releaseIdleSlices(store.getState(), command -> {
            CompletableFuture<Result> result = new CompletableFuture<>();
            pendingCommits.add(() -> result.complete(store.applyCommand(command)));
            return result;
        });
    }
}
