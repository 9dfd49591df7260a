package com.valmere.escrow.hub.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PushPacerTest {
    @Test
    void pushesABurstAtOnceAndEachWaitingStoreOnce() {
        Simulator simulator = new Simulator(1, 1);
        List<Integer> pushedStores = new ArrayList<>();
        PushPacer pacer =
                new PushPacer(simulator.getHost(NodeId.ofHub(1, 1)).start().loop(), pushedStores::add);
        List<Integer> stores = IntStream.rangeClosed(1, 1_000).boxed().toList();

        stores.forEach(pacer::requestPush);
        pacer.requestPush(1_000);
        assertThat(pushedStores).hasSize(PushPacer.MAX_PUSHES_PER_INTERVAL);

        simulator.runFor(100);
        assertThat(pushedStores).isEqualTo(stores);
    }
}
