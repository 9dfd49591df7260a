package com.valmere.escrow.hub.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import org.junit.jupiter.api.Test;

class ReplySenderTest {
    @Test
    void aLateReplyOverADiscardedLinkTakesNoneOfTheShardsWindow() {
        NodeContext context = new Simulator(1, 1).getHost(NodeId.ofHub(1, 1)).start();
        Ledger ledger = new Ledger(1, 1, 1, new RecordFile(context.disk(), _ -> {}));
        ReplySender sender = new ReplySender(context, ledger, () -> 0, new SessionMetrics(context.metrics()));
        DirectiveWindow discardedWindow = sender.createWindow();
        sender.discardLinks();
        discardedWindow.recordSend(1, Integer.MAX_VALUE, 0, 0);
        StoreLink link = new StoreLink(1, sender.createWindow(), 0);

        sender.pushUpdate(link);

        assertThat(link.isPushQueued).isFalse();
    }
}
