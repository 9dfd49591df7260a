package com.valmere.escrow.bench.emulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.admin.deployment.Regions;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.RenewalBatch;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.link.Gateways;
import com.valmere.escrow.store.link.LeaseRenewer;
import com.valmere.escrow.store.link.Leases;
import com.valmere.escrow.store.link.ReportHedger;
import com.valmere.escrow.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the hubs see of a store, without the store's cost: reports, borrows, history and allowance fetches over its own
 * mutual TLS link, but no Raft group, HTTP API or disk. Confined to its event loop.
 */
public final class EmulatedStore {
    /** Shorter than the report interval, so that most borrows need a report of their own. */
    private static final long SALE_INTERVAL_MS = 100;

    private final class RenewalOwner implements LeaseRenewer.Owner {
        @Override
        public Renewal.@Nullable Builder createRenewal(int shard) {
            return sessions.get(shard - 1).createRenewal();
        }

        @Override
        public boolean isConnected() {
            return EmulatedStore.this.isConnected();
        }
    }

    private final NodeContext context;
    private final Observations observations;
    private final List<EmulatedSession> sessions;
    private final EmulatedSlices slices;
    private final EmulatedHistory history;
    private final EmulatedCounts counts;
    private final EmulatedTills tills;
    private final Gateways gateways;
    private final ReportHedger hedger;
    private final double salesPerMs;
    private @Nullable EmulatedSubscription subscription;

    private double dueSaleCount;
    private long lastSaleTimeMs;
    private long healPosition;
    private long deliveryPosition;
    private boolean isSelling;
    private boolean isCut;

    EmulatedStore(NodeContext context, Traffic traffic, SharedCatalog catalog, Observations observations) {
        int store = context.id().group();
        this.context = context;
        this.observations = observations;
        this.gateways = new Gateways(context, Regions.getDefaultRegion(store));
        Leases leases = new Leases(context.loop(), context.shardCount());
        LeaseRenewer renewer = new LeaseRenewer(context, leases, gateways, new RenewalOwner());
        this.sessions = IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> new EmulatedSession(context, shard, observations, leases, renewer))
                .toList();
        this.slices = new EmulatedSlices(store, catalog, sessions);
        this.history = new EmulatedHistory(context);
        this.counts = new EmulatedCounts(history);
        this.tills = new EmulatedTills(
                context, traffic.createSource(store, 0), catalog, slices, observations, this::appendSale);
        this.salesPerMs = traffic.stores().getSalesPerSecond(store) / 1_000;
        this.lastSaleTimeMs = context.loop().getMonotonicTimeMs();
        this.dueSaleCount = context.random().nextDouble();
        this.hedger = new ReportHedger(
                context, () -> isCut, shard -> sessions.get(shard - 1).hasWaitingSale(), _ -> false, gateways, _ -> {});
        context.network().subscribe(Channel.SESSION, (_, payload) -> handleMessage(payload));
        context.network().subscribe(Channel.SESSION_BULK, (_, payload) -> handleMessage(payload));
        context.network()
                .subscribe(Channel.RENEWAL, (_, payload) -> renewer.handleGrants(RenewalBatch.parseFrom(payload)));
        context.network().addDisconnectListener(gateways::handleDisconnect);
        scheduleUnlessCut(SALE_INTERVAL_MS, this::sellDueBaskets);

        scheduleUnlessCut(context.timeouts().reportIntervalMs(), () -> {
            sendReports(true);
            hedger.maintainConnections();
        });
        scheduleUnlessCut(
                EmulatedHistory.ANNOUNCE_INTERVAL_MS,
                () -> history.announcePosition(
                        gateways.getGateway(),
                        sessions.get(Keys.getHomeShard(store, sessions.size()) - 1)
                                .getWindow()
                                .getCursor()));
    }

    public int getStore() {
        return context.id().group();
    }

    public long getOperationCount() {
        return history.getOperationCount();
    }

    /** Returns whether every shard has closed the store's claims, and the store has applied its refills. */
    public boolean isConnected() {
        return sessions.stream().allMatch(EmulatedSession::isConnected);
    }

    public boolean isBacklogMerged() {
        return isMerged(healPosition);
    }

    public boolean areDeliveriesMerged() {
        return isMerged(deliveryPosition);
    }

    public boolean isBacklogArchived() {
        return history.getArchivedPosition() >= healPosition;
    }

    /** Returns whether every sale is decided, merged and archived. */
    public boolean isSynchronized() {
        return !tills.hasWaitingSales()
                && isMerged(history.getPosition())
                && history.getArchivedPosition() == history.getPosition();
    }

    /**
     * Fetches the allowances that change from now on. Until this call, imports do not wait for this store's allowance
     * table.
     */
    public void subscribeToAllowances() {
        subscription = new EmulatedSubscription(
                context,
                () -> isCut ? null : gateways.getGateway(),
                observations,
                sessions.stream().mapToLong(EmulatedSession::getLedgerIndex));
    }

    public void setSelling(boolean value) {
        isSelling = value;
    }

    public void cutLink() {
        isCut = true;
        sessions.forEach(EmulatedSession::enterPartitionedMode);
        history.stopServing();
        tills.retryWaitingSales();
    }

    /** Sells a backlog. The store must be cut off, and ignores its event loop meanwhile, so any thread may call this. */
    public void sellBacklog(int saleCount) {
        tills.sellBaskets(saleCount, false);
        sessions.forEach(session -> session.getSums().closeRange(history.getPosition()));
    }

    public void healLink() {
        isCut = false;
        lastSaleTimeMs = getLoop().getMonotonicTimeMs();
        healPosition = history.getPosition();
    }

    void bookDelivery(Operation.Delivery delivery) {
        List<StockEffect> effects = new ArrayList<>();
        delivery.lines().forEach(line -> effects.add(slices.receiveStock(line)));
        history.appendOperation(delivery, Mode.CONNECTED, StockOutcome.ofEffects(effects));
        deliveryPosition = history.getPosition();
        sessions.forEach(session -> session.getSums().finishOperation(deliveryPosition));
    }

    EventLoop getLoop() {
        return context.loop();
    }

    private boolean isMerged(long position) {
        return sessions.stream().allMatch(session -> session.getMergedPosition() >= position);
    }

    private void scheduleUnlessCut(long intervalMs, Runnable task) {
        getLoop()
                .schedule(
                        context.random().nextLong(intervalMs),
                        () -> getLoop().scheduleRepeatedly(intervalMs, () -> {
                            if (!isCut) {
                                task.run();
                            }
                        }));
    }

    private void sellDueBaskets() {
        sessions.forEach(EmulatedSession::checkLease);
        tills.advanceWaitingSales();
        // A late timer sells what it missed, so that a busy driver does not lower the rate.
        long elapsedMs = getLoop().getMonotonicTimeMs() - lastSaleTimeMs;
        lastSaleTimeMs += elapsedMs;
        observations.driverLagsMs().recordValue(Math.max(0, elapsedMs - SALE_INTERVAL_MS));
        dueSaleCount += isSelling ? salesPerMs * (double) elapsedMs : 0;
        tills.sellBaskets((int) dueSaleCount, true);
        dueSaleCount %= 1;
        sendReports(false);
    }

    private void appendSale(Operation.Sale sale) {
        history.appendOperation(sale, isCut ? Mode.PARTITIONED : Mode.CONNECTED, StockOutcome.NONE);
        sessions.forEach(session -> session.getSums().finishOperation(history.getPosition()));
    }

    private void sendReports(boolean isTick) {
        StoreMessage.Builder message = StoreMessage.newBuilder();
        for (EmulatedSession session : sessions) {
            Report.Builder builder = session.takeReport(history.getPosition(), isTick);
            if (builder != null) {
                Report report = builder.setConfirmedPosition(history.getConfirmedPosition())
                        .setAllowanceIndex(
                                subscription == null ? Long.MAX_VALUE : subscription.getLedgerIndex(session.getShard()))
                        .build();
                session.getWindow().trackReport(report);

                message.addReports(report);
            }
            if (builder == null ? session.hasWaitingSale() : builder.getIsUrgent()) {
                hedger.watchReports(session.getShard(), session.getWindow());
            }
        }
        if (message.getReportsCount() > 0) {
            context.network()
                    .send(
                            gateways.getGateway(),
                            Channel.SESSION,
                            message.build().toByteString());
        }
    }

    private void handleMessage(ByteString payload) throws InvalidProtocolBufferException {
        if (isCut) {
            return;
        }
        for (Reply reply : HubMessage.parseFrom(payload).getRepliesList()) {
            EmulatedSession session = sessions.get(reply.getShard() - 1);
            session.handleReply(reply, history.getPosition(), directive -> applyDirective(session, directive));
        }
        sendReports(false);
    }

    private void applyDirective(EmulatedSession session, Directive directive) {
        if (slices.applyDirective(session.getShard(), directive)) {
            session.markReleased();
            history.skipPosition();
        }
        counts.applyRows(directive.getStockRows(), session.getSums());
        if (directive.hasGrant() || directive.hasPromotion()) {
            tills.retryWaitingSales();
        }
        for (long key : directive.hasDenial()
                ? directive.getDenial().getKeysList()
                : directive.getSoldOut().getKeysList()) {
            session.finishBorrow(key);
            tills.refuseSalesOfKey(key);
        }
    }
}
