package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.RestartPointPage;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.wire.RestartPointPart;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the pages of a restart point from one shard, one at a time, and commits it in commands of bounded size. Soft state,
 * for one term of leadership, confined to the event loop.
 */
final class RestartPointLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartPointLoader.class);

    /** At most 450 kB. */
    private static final int MAX_COMMAND_TILL_COUNT = 2_000;

    private static final int MAX_COMMAND_SIZE_BYTES = 1 << 20;

    private final NodeContext context;
    private final Committer committer;
    private final Reporter reporter;
    private RestartPoint header = RestartPoint.getDefaultInstance();
    private RestartPoint.Builder loaded = RestartPoint.newBuilder();
    private int shard;
    private long requestDeadlineMs;
    private boolean isCommitting;

    RestartPointLoader(NodeContext context, Committer committer, Reporter reporter) {
        this.context = context;
        this.committer = committer;
        this.reporter = reporter;
    }

    /** Commits the restart point of {@code reply}, or requests its next page. Every shard must offer it. */
    void loadRestartPoint(NodeId gateway, Reply reply) {
        if (!reply.hasRestartPointPage()) {
            commitRestartPoint(reply.getRestartPoint());
            return;
        }
        if (!reply.getRestartPoint().equals(header)) {
            header = reply.getRestartPoint();
            loaded = header.toBuilder();
            shard = reply.getShard();
            requestDeadlineMs = Long.MIN_VALUE;
        }
        if (reply.getShard() == shard) {
            continueLoading(gateway, reply.getRestartPointPage());
        }
    }

    /** Takes the page of {@code reply} if it is the next one, however late it arrives. */
    void addPage(NodeId gateway, Reply reply) {
        RestartPointPage page = reply.getRestartPointPage();
        if (page.hasElements()
                && reply.getShard() == shard
                && reply.getRestartPoint().equals(header)
                && page.getFirstIndex() == RestartPoints.countElements(loaded)) {
            loaded.mergeFrom(page.getElements());
            requestDeadlineMs = Long.MIN_VALUE;
            continueLoading(gateway, page);
        }
    }

    private void continueLoading(NodeId gateway, RestartPointPage page) {
        int loadedCount = RestartPoints.countElements(loaded);
        long nowMs = context.loop().getMonotonicTimeMs();
        if (loadedCount == page.getElementCount()) {
            commitRestartPoint(loaded.build());
        } else if (nowMs >= requestDeadlineMs) {
            requestDeadlineMs = nowMs + context.timeouts().sessionTimeoutMs();
            reporter.requestRestartPointPage(gateway, shard, loadedCount);
        }
    }

    private void commitRestartPoint(RestartPoint restartPoint) {
        if (!isCommitting) {
            isCommitting = true;
            commitTills(restartPoint, 0).whenComplete((_, failure) -> {
                isCommitting = false;
                if (failure != null) {
                    LOGGER.warn(
                            "Cannot commit the restart point at position {}: {}",
                            restartPoint.getPosition(),
                            Futures.describeFailure(failure));
                }
            });
        }
    }

    /** The last tills stay with the other elements. */
    private CompletableFuture<?> commitTills(RestartPoint restartPoint, int firstIndex) {
        int endIndex = firstIndex + MAX_COMMAND_TILL_COUNT;
        if (endIndex >= restartPoint.getTillsCount() || committer.getFormatVersion() < FormatVersion.V3) {
            RestartPoint rest = restartPoint.toBuilder()
                    .clearTills()
                    .addAllTills(restartPoint.getTillsList().subList(firstIndex, restartPoint.getTillsCount()))
                    .build();
            return rest.getSerializedSize() > MAX_COMMAND_SIZE_BYTES
                            && RestartPoints.countElements(rest) > 0
                            && FormatFeature.RESTART_POINT_PARTS.isSupportedBy(committer.getFormatVersion())
                    ? commitParts(rest, 0)
                    : committer.submitCommand(StoreCommand.newBuilder().setRestartPoint(rest));
        }
        return committer
                .submitCommand(StoreCommand.newBuilder()
                        .setRestartTills(RestartPoints.getHeader(restartPoint).toBuilder()
                                .addAllTills(restartPoint.getTillsList().subList(firstIndex, endIndex))))
                .thenCompose(_ -> commitTills(restartPoint, endIndex));
    }

    private CompletableFuture<?> commitParts(RestartPoint restartPoint, int firstIndex) {
        RestartPointPage page = RestartPointPage.newBuilder()
                .setElementCount(RestartPoints.countElements(restartPoint))
                .setFirstIndex(firstIndex)
                .setElements(RestartPoints.getPage(restartPoint, firstIndex, MAX_COMMAND_SIZE_BYTES))
                .build();
        int endIndex = firstIndex + RestartPoints.countElements(page.getElements());
        CompletableFuture<?> commit = committer.submitCommand(StoreCommand.newBuilder()
                .setRestartPointPart(RestartPointPart.newBuilder()
                        .setHeader(RestartPoints.getHeader(restartPoint))
                        .setPage(page)));
        return endIndex == page.getElementCount()
                ? commit
                : commit.thenCompose(_ -> commitParts(restartPoint, endIndex));
    }
}
