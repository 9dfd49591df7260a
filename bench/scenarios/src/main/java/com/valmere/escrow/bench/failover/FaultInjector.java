package com.valmere.escrow.bench.failover;

import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;

/** Applies faults to one kind of chain. */
interface FaultInjector {
    boolean supportsFault(Fault fault);

    /** Applies {@code fault} to {@code nodes}, waits until {@code endNs}, and repairs them. */
    void injectFault(Fault fault, List<NodeId> nodes, long endNs) throws IOException;
}
