package com.valmere.escrow.store;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.history.HistoryUploader;
import com.valmere.escrow.store.salvage.SurvivingLog;
import com.valmere.escrow.store.state.StoreState;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Sends the log to a hub while the home shard is silent, because the archive takes only what that shard has merged. The hubs retain the
 * pages for a salvage. For one term of leadership, confined to the event loop.
 */
final class PageUploader {
    private static final long TICK_INTERVAL_MS = 1_000;

    /** After a heal, a hub answers somewhat earlier than the shard, and the backlog needs the link. */
    private static final int MIN_SILENT_TICK_COUNT = 3;

    private static final long PROBE_TIMEOUT_MS = 3_000;
    private static final long PAGE_TIMEOUT_MS = 30_000;

    /** A page is sent again until it is full, so that a hub needs few files. */
    private static final int MAX_PAGE_EVENT_COUNT = 256;

    private final NodeContext context;
    private final StoreState state;
    private final HistoryUploader uploader;
    private final Supplier<NodeId> gateway;
    private final LongSupplier homeReplyCount;
    private final EventLoop.Timer timer;
    private long lastReplyCount;
    private NodeId hubNode;
    private boolean isCallRunning;
    private boolean isStopped;

    /** Since {@link #hubNode} answered a probe without a later reply of the home shard; -1 until then. */
    private int silentTickCount = -1;

    private long logId;
    private long fullPagesPosition;
    private long retainedPosition;

    PageUploader(
            NodeContext context,
            StoreState state,
            HistoryUploader uploader,
            Supplier<NodeId> gateway,
            LongSupplier homeReplyCount) {
        this.context = context;
        this.state = state;
        this.uploader = uploader;
        this.gateway = gateway;
        this.homeReplyCount = homeReplyCount;
        this.hubNode = gateway.get();
        this.timer = context.loop().scheduleRepeatedly(TICK_INTERVAL_MS, this::handleTick);
    }

    void stop() {
        timer.cancel();
        isStopped = true;
    }

    private void handleTick() {
        if (homeReplyCount.getAsLong() != lastReplyCount) {
            lastReplyCount = homeReplyCount.getAsLong();
            silentTickCount = -1;
            hubNode = gateway.get();
            return;
        }
        if (silentTickCount >= 0) {
            silentTickCount = Math.min(silentTickCount + 1, MIN_SILENT_TICK_COUNT);
        }
        sendIfDue();
    }

    private void sendIfDue() {
        // An old copy takes no part in the protocol, and the salvage that it needs reads its log.
        if (isStopped
                || isCallRunning
                || homeReplyCount.getAsLong() != lastReplyCount
                || !state.hasConnected()
                || state.isSuperseded()
                || state.getDivergence().getLastPosition() > 0) {
            return;
        }
        long afterPosition = Math.max(
                fullPagesPosition,
                Math.max(state.getArchivedPosition(), state.getRestartPoint().getPosition()));
        if (silentTickCount < 0) {
            awaitCall(uploader.sendPage(hubNode, ByteString.EMPTY, PROBE_TIMEOUT_MS)
                    .thenRun(() -> silentTickCount = 0));
        } else if (silentTickCount == MIN_SILENT_TICK_COUNT
                && state.getLog().getPosition() > Math.max(afterPosition, retainedPosition)) {
            awaitCall(sendPage(afterPosition));
        }
    }

    private CompletableFuture<Void> sendPage(long afterPosition) {
        if (logId == 0) {
            logId = context.random().nextLong();
        }
        long endPosition = state.getLog().getPosition();
        SurvivingLog log = SurvivingLog.capturePages(context.id().group(), state);
        return context.loop()
                .runInBackground(() -> log.readStampedPage(afterPosition, MAX_PAGE_EVENT_COUNT))
                .thenCompose(page -> uploader.sendPage(
                                hubNode,
                                RetainedPage.newBuilder()
                                        .setLogId(logId)
                                        .setPage(page)
                                        .build()
                                        .toByteString(),
                                PAGE_TIMEOUT_MS)
                        .thenRun(() -> {
                            retainedPosition = page.getStampsList().getLast().getPosition();
                            if (retainedPosition < endPosition) {
                                fullPagesPosition = retainedPosition;
                                context.loop().execute(this::sendIfDue);
                            }
                        }));
    }

    private void awaitCall(CompletableFuture<Void> call) {
        isCallRunning = true;
        call.whenComplete((_, failure) -> {
            isCallRunning = false;
            if (failure != null) {
                silentTickCount = -1;
                hubNode = NodeId.ofHub(
                        hubNode.replica() % hubNode.getGroupMembers().size() + 1, hubNode.group());
            }
        });
    }
}
