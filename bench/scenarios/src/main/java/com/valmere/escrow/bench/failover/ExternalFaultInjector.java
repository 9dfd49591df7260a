package com.valmere.escrow.bench.failover;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;

/** Only waits, while other tools inject each fault at its scheduled time. For a chain on other machines. */
record ExternalFaultInjector(Chain chain) implements FaultInjector {
    @Override
    public boolean supportsFault(Fault fault) {
        return true;
    }

    @Override
    public void injectFault(Fault fault, List<NodeId> nodes, long endNs) {
        chain.sleepUntil(endNs);
    }
}
