package com.valmere.escrow.store.leader;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.link.LinkResources;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;

/** The soft state of one term of leadership. It holds no durable data, and is discarded when the term ends. */
public final class Leader {
    private final Committer committer;
    private final WaitingIntents waitingIntents;
    private final HubLink link;
    private final WaitingSales waitingSales;
    private final TillWrites writes;
    private final TillReads reads;

    /** @param leaseListener runs when the followers should learn the leases */
    public Leader(
            NodeContext context,
            Replica<Result> replica,
            StoreStateMachine stateMachine,
            LinkResources resources,
            StoreMetrics metrics,
            AttemptParser parser,
            Runnable leaseListener) {
        StoreState state = stateMachine.getState();
        this.committer = new Committer(context, replica, state, stateMachine.getCommandCodec(), resources.hubClock());
        this.waitingIntents = new WaitingIntents(context);
        this.link = new HubLink(context, state, committer, resources, waitingIntents::handleDecision, leaseListener);
        AttemptSubmitter submitter = new AttemptSubmitter(state, committer, link, resources.allowances());
        this.waitingSales = new WaitingSales(context, submitter, link.getBorrows());
        Responses responses = new Responses(context.id().group(), state.getCatalog());
        BalanceChecks balanceChecks = new BalanceChecks(context, state, link);
        this.writes = new TillWrites(
                context,
                state,
                link,
                submitter,
                waitingSales,
                waitingIntents,
                responses,
                metrics,
                parser,
                balanceChecks);
        this.reads = new TillReads(
                context.id(),
                state,
                committer,
                link,
                resources.allowances(),
                responses,
                parser.createParser(state.getCatalog()),
                balanceChecks);
    }

    public HubLink getLink() {
        return link;
    }

    /** Ends the term. The requests that wait fail, so that their dispatchers take them to the next leader. */
    public void stop() {
        committer.stop();
        link.stop();
        waitingSales.failAll();
        waitingIntents.failAll();
    }

    public TillWrites getWrites() {
        return writes;
    }

    public TillReads getReads() {
        return reads;
    }
}
