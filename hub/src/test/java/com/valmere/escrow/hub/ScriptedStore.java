package com.valmere.escrow.hub;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One process that speaks the store's side of the session protocol, and misbehaves as a test tells it to. */
public final class ScriptedStore {
    /** The session with one shard. It has one report in flight, which it repeats until it is merged. */
    public final class Session {
        public final int shard;
        public final List<Reply> replies = new ArrayList<>();
        public long epoch = 1;
        public long appliedDirective;
        public long lastRenewalAtMs;
        public int catalogSize;
        private long cursor;
        private long bulkMarker;
        private KeySumsBuilder nextSums = new KeySumsBuilder();
        private Report.Builder nextReport = Report.newBuilder();
        private Report unmergedReport;

        Session(int shard) {
            this.shard = shard;
        }

        public SessionMode getMode() {
            return replies.isEmpty()
                    ? SessionMode.SESSION_MODE_PARTITIONED
                    : replies.getLast().getMode();
        }

        public boolean isMerged() {
            return unmergedReport == null && nextSums.getKeyCount() == 0;
        }

        public void reportSums(Consumer<KeySumsBuilder> addSums) {
            addSums.accept(nextSums);
            sendReport();
        }

        public void stageSums(Consumer<KeySumsBuilder> addSums) {
            nextReport.setIsPartial(true);
            reportSums(addSums);
        }

        /** Adds a borrow to the next report. */
        public void addBorrow(long key, long quantity) {
            nextReport.addBorrows(Borrow.newBuilder().setKey(key).setQuantity(quantity));
        }

        public void reportFields(Consumer<Report.Builder> setFields) {
            setFields.accept(nextReport);
            sendReport();
        }

        private void sendReport() {
            if (unmergedReport == null) {
                boolean hasEvents = nextSums.getKeyCount() > 0 || nextReport.getSupplierChargesCount() > 0;
                unmergedReport = nextReport
                        .setStore(store)
                        .setShard(shard)
                        .setStartPosition(cursor)
                        .setEndPosition(hasEvents ? cursor + eventCountPerReport : cursor)
                        .setSums(nextSums.build())
                        .setAppliedDirective(appliedDirective)
                        .setCatalogSize(catalogSize)
                        .build();
                nextSums = new KeySumsBuilder();
                nextReport = Report.newBuilder();
            }
            send(unmergedReport.toBuilder()
                    .setEpoch(epoch)
                    .setIsPartial(unmergedReport.getIsPartial() || sendsOnlyPartialReports)
                    .setFormatVersion(formatVersion)
                    .setBulkMarker(bulkMarker)
                    .setAllowanceIndex(allowanceIndex)
                    .setSendTimeMs(simulator.getTimeMs())
                    .build());
            if (unmergedReport.getEndPosition() == cursor) {
                unmergedReport = null;
            }
        }

        private void handleReply(Reply reply) {
            replies.add(reply);
            bulkMarker = Math.max(bulkMarker, reply.getBulkMarker());
            lastRenewalAtMs = reply.hasRenewalTimeMs() ? simulator.getTimeMs() : lastRenewalAtMs;
            long previouslyApplied = appliedDirective;
            if (unmergedReport != null && reply.getCursor() == unmergedReport.getEndPosition()) {
                cursor = reply.getCursor();
                unmergedReport = null;
            }
            for (Directive directive : reply.getDirectivesList()) {
                if (appliesDirectives && reply.getEpoch() == epoch && directive.getNumber() == appliedDirective + 1) {
                    applyDirective(CatalogSegments.expandDirective(directive, reply.getStore()));
                }
            }
            if (appliedDirective > previouslyApplied && unmergedReport == null) {
                sendReport();
            }
        }

        private void applyDirective(Directive directive) {
            appliedDirective++;
            CatalogPage page = directive.getCatalogPage();
            for (int i = 0; i < page.getSkusCount(); i++) {
                long key = Keys.ofItem(catalogSize++, shard, simulator.getShardCount());
                itemKeys.put(page.getSkus(i), key);
                slices.put(key, page.getSlicesCount() == 0 ? 0 : page.getSlices(i));
            }
            KeyQuantities grant = directive.getGrant();
            for (int i = 0; i < grant.getKeysCount(); i++) {
                slices.merge(grant.getKeys(i), grant.getQuantities(i), Long::sum);
            }
            KeyQuantities recall = directive.getRecall();
            for (int i = 0; i < recall.getKeysCount(); i++) {
                long released = Math.max(0, slices.getOrDefault(recall.getKeys(i), 0L) - recall.getQuantities(i));
                slices.merge(recall.getKeys(i), -released, Long::sum);
                nextSums.addReleased(recall.getKeys(i), released);
            }
        }
    }

    public final NodeId id;
    public boolean appliesDirectives = true;
    public boolean sendsOnlyPartialReports;
    public long allowanceIndex = Long.MAX_VALUE;
    public int gatewayHub = 1;
    public int formatVersion = FormatVersion.CURRENT;
    public long eventCountPerReport = 1;
    private final Simulator simulator;
    private final int store;
    private final NodeContext context;
    private final List<Session> sessions;
    private final Map<String, Long> itemKeys = new HashMap<>();
    private final Map<Long, Long> slices = new HashMap<>();

    private ScriptedStore(Simulator simulator, int store) {
        this.simulator = simulator;
        this.store = store;
        this.id = NodeId.ofStore(store, 1);
        this.context = simulator.getHost(id).start();
        this.sessions = IntStream.rangeClosed(1, simulator.getShardCount())
                .mapToObj(Session::new)
                .toList();
        context.network().subscribe(Channel.SESSION, (_, payload) -> handleMessage(payload));
        context.network().subscribe(Channel.SESSION_BULK, (_, payload) -> handleMessage(payload));
        context.loop()
                .scheduleRepeatedly(context.timeouts().reportIntervalMs(), () -> sessions.forEach(Session::sendReport));
    }

    /** Starts stores 1 to {@code storeCount}, and returns them once they are connected. */
    public static List<ScriptedStore> connectStores(Simulator simulator, int storeCount) {
        List<ScriptedStore> stores = IntStream.rangeClosed(1, storeCount)
                .mapToObj(store -> new ScriptedStore(simulator, store))
                .toList();
        stores.forEach(store -> simulator.runUntil(store::isConnected));
        return stores;
    }

    public boolean isConnected() {
        return sessions.stream().allMatch(session -> session.getMode() == SessionMode.SESSION_MODE_CONNECTED);
    }

    public Session getSession(int shard) {
        return sessions.get(shard - 1);
    }

    public Session getSession(String sku) {
        return getSession(Skus.getShard(sku, simulator.getShardCount()));
    }

    public long getSlice(String sku) {
        return slices.getOrDefault(itemKeys.get(sku), 0L);
    }

    public void sell(String sku, long quantity) {
        slices.merge(itemKeys.get(sku), -quantity, Long::sum);
        getSession(sku).reportSums(sums -> sums.addSpent(itemKeys.get(sku), quantity));
    }

    public void borrow(String sku, long quantity) {
        getSession(sku)
                .reportFields(report -> report.addBorrows(
                        Borrow.newBuilder().setKey(itemKeys.get(sku)).setQuantity(quantity)));
    }

    public void beginNewEpoch() {
        sessions.forEach(session -> session.epoch++);
    }

    public NodeId getGateway() {
        return NodeId.ofHub(gatewayHub, Keys.getHomeShard(store, simulator.getShardCount()));
    }

    public NodeContext getContext() {
        return context;
    }

    public void send(Report report) {
        context.network()
                .send(
                        getGateway(),
                        Channel.SESSION,
                        StoreMessage.newBuilder().addReports(report).build().toByteString());
    }

    private void handleMessage(ByteString payload) throws InvalidProtocolBufferException {
        HubMessage.parseFrom(payload)
                .getRepliesList()
                .forEach(reply -> getSession(reply.getShard()).handleReply(reply));
    }
}
