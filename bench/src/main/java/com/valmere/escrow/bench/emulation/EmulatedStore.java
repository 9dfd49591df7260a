package com.valmere.escrow.bench.emulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.cluster.config.NodeConfig;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.OperationSource;
import com.valmere.escrow.traffic.Traffic;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What a shard sees of a store, without the store's cost: reports, borrows and releases over its own mutual TLS link,
 * but no Raft group, event log or history. Confined to its event loop.
 */
public final class EmulatedStore {
    /** In a backlog, one basket stands for this many. It still touches nearly every item that the store carries. */
    private static final int BACKLOG_SAMPLE_INTERVAL = 8;

    private final int store;
    private final EventLoop loop;
    private final Network network;
    private final SharedCatalog catalog;
    private final Observations observations;
    private final List<EmulatedSession> sessions;
    private final long[] renewalTimesMs;
    private final EmulatedSlices slices;
    private final OperationSource operations;
    private final double salesPerReport;
    private NodeId gateway;
    private double dueSaleCount;
    private boolean isSelling;
    private boolean isCut;

    EmulatedStore(
            NodeConfig config,
            EventLoop loop,
            Network network,
            Traffic traffic,
            SharedCatalog catalog,
            Observations observations) {
        int shardCount = config.settings().shardCount();
        long reportIntervalMs = config.settings().timeouts().reportIntervalMs();
        this.store = config.id().group();
        this.loop = loop;
        this.network = network;
        this.catalog = catalog;
        this.observations = observations;
        this.sessions = IntStream.rangeClosed(1, shardCount)
                .mapToObj(shard -> new EmulatedSession(store, shard))
                .toList();
        this.renewalTimesMs = new long[shardCount];
        this.slices = new EmulatedSlices(catalog, sessions, loop::getMonotonicTimeMs, observations.borrowTimesMs());
        this.operations = traffic.createSource(store, 0);
        this.salesPerReport = traffic.stores().getSalesPerSecond(store) * (double) reportIntervalMs / 1_000;
        this.gateway = NodeId.ofHub(config.region(), Keys.getHomeShard(store, shardCount));
        network.subscribe(Channel.SESSION, this::handleMessage);
        network.addDisconnectListener(this::handleDisconnect);
        loop.schedule(store % reportIntervalMs, () -> loop.scheduleRepeatedly(reportIntervalMs, this::handleTick));
    }

    public int getStore() {
        return store;
    }

    public boolean isConnected() {
        return sessions.stream().allMatch(EmulatedSession::isConnected);
    }

    /** Returns the units sold of one of the first {@link EmulatedSlices#COUNTED_PRODUCT_COUNT} products. */
    long getSold(int productIndex) {
        return slices.getSold(productIndex);
    }

    public void setSelling(boolean value) {
        isSelling = value;
    }

    public void cutLink() {
        isCut = true;
        sessions.forEach(EmulatedSession::enterPartitionedMode);
        slices.abandonBorrows();
    }

    /** Sells a backlog. The store must be cut off, and ignores its event loop meanwhile, so any thread may call this. */
    public void sellBacklog(int saleCount) {
        sellBaskets(saleCount, BACKLOG_SAMPLE_INTERVAL);
        sessions.forEach(EmulatedSession::finishBacklogPart);
    }

    public void healLink() {
        isCut = false;
    }

    EventLoop getLoop() {
        return loop;
    }

    private void handleTick() {
        if (isCut) {
            return;
        }
        dueSaleCount += isSelling ? salesPerReport : 0;
        sellBaskets((int) dueSaleCount, 1);
        dueSaleCount %= 1;
        for (int i = 0; i < sessions.size(); i++) {
            if (sessions.get(i).isLive()) {
                observations.leaseAgesMs().recordValue(loop.getMonotonicTimeMs() - renewalTimesMs[i]);
            } else {
                renewalTimesMs[i] = loop.getMonotonicTimeMs();
            }
        }
        sendReports(_ -> true);
    }

    private void sellBaskets(int saleCount, int sampleInterval) {
        for (int i = 0; i < saleCount; i++) {
            if (operations.createOperation(0) instanceof Operation.Sale sale) {
                slices.applyPoints(sale);
                if (i % sampleInterval == 0) {
                    slices.sellLines(sale.lines(), sampleInterval);
                }
            }
        }
    }

    private void sendReports(Predicate<EmulatedSession> isDue) {
        StoreMessage.Builder message = StoreMessage.newBuilder();
        sessions.stream()
                .filter(isDue)
                .forEach(session -> message.addReports(session.createReport(loop.getMonotonicTimeMs())));
        if (message.getReportsCount() > 0) {
            network.send(gateway, Channel.SESSION, message.build().toByteString());
        }
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        if (!isCut) {
            HubMessage.parseFrom(payload).getRepliesList().forEach(this::handleReply);
            sendReports(EmulatedSession::isDue);
        }
    }

    private void handleReply(Reply reply) {
        int shardIndex = reply.getShard() - 1;
        EmulatedSession session = sessions.get(shardIndex);
        boolean wasLive = session.isLive();
        if (reply.hasRenewalTimeMs()) {
            renewalTimesMs[shardIndex] = Math.max(renewalTimesMs[shardIndex], reply.getRenewalTimeMs());
        }
        session.handleReply(reply, directive -> {
            slices.applyDirective(directive);
            if (store == 1) {
                catalog.addPage(reply.getShard(), directive.getCatalogPage());
            }
        });
        if (wasLive && !session.isLive()) {
            observations.expiryCount().increment();
        }
    }

    private void handleDisconnect(NodeId peer) {
        if (peer.equals(gateway)) {
            gateway = NodeId.ofHub(gateway.replica() % NodeId.REPLICA_COUNT + 1, gateway.group());
        }
    }
}
