package com.valmere.escrow.bench.emulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.allowances.Cursor;
import com.valmere.escrow.allowances.Page;
import com.valmere.escrow.allowances.Subscription;
import com.valmere.escrow.allowances.wire.AllowanceMessage;
import com.valmere.escrow.allowances.wire.PageResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Fetches the allowance table as a store's leader does, and discards the pages. Confined to the store's event loop. */
final class EmulatedSubscription {
    private final NodeContext context;
    private final Supplier<@Nullable NodeId> gateway;
    private final Observations observations;
    private final Cursor[] cursors;
    private EventLoop.Timer timer;

    /**
     * @param gateway returns null while the store is cut off
     * @param ledgerIndexes for each shard, the index after which changes are fetched
     */
    EmulatedSubscription(
            NodeContext context,
            Supplier<@Nullable NodeId> gateway,
            Observations observations,
            LongStream ledgerIndexes) {
        this.context = context;
        this.gateway = gateway;
        this.observations = observations;
        this.cursors = ledgerIndexes.mapToObj(Cursor::ofIndex).toArray(Cursor[]::new);
        this.timer = context.loop()
                .schedule(context.random().nextLong(Subscription.STORE_LINK_PAUSE_MS), this::requestPages);
        context.network().subscribe(Channel.ALLOWANCES, (_, payload) -> handleResponse(payload));
    }

    long getLedgerIndex(int shard) {
        return cursors[shard - 1].ledgerIndex();
    }

    private void requestPages() {
        NodeId server = gateway.get();
        if (server != null) {
            AllowanceMessage.Builder message = AllowanceMessage.newBuilder();
            for (int shard = 1; shard <= cursors.length; shard++) {
                message.getRequestBuilder()
                        .setIsLongPoll(true)
                        .setMaxPageVersion(Page.VERSION)
                        .addCursors(cursors[shard - 1].toShardCursor(shard));
            }
            context.network().send(server, Channel.ALLOWANCES, message.build().toByteString());
        }
        scheduleRequest(Subscription.RETRY_INTERVAL_MS);
    }

    private void handleResponse(ByteString payload) throws InvalidProtocolBufferException {
        observations.allowanceSizeBytes().add(payload.size());
        PageResponse response = AllowanceMessage.parseFrom(payload).getResponse();
        Cursor[] oldCursors = cursors.clone();
        for (PageResponse.ShardPages pages : response.getShardsList()) {
            int index = pages.getShard() - 1;
            for (ByteString frame : pages.getFramesList()) {
                cursors[index] = cursors[index].skipPage(Page.parse(frame));
            }
        }
        if (!Arrays.equals(cursors, oldCursors)) {
            long pauseMs = response.getHasMore() ? 0 : Subscription.STORE_LINK_PAUSE_MS;
            scheduleRequest(response.getIsContinued() ? Subscription.RETRY_INTERVAL_MS : pauseMs);
        }
    }

    private void scheduleRequest(long delayMs) {
        timer.cancel();
        timer = context.loop().schedule(delayMs, this::requestPages);
    }
}
