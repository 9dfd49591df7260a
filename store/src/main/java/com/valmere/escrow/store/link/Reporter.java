package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.StoreMessages;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.link.ReportWindow.Acknowledgement;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when each shard gets a report or a probe, and sends them. A short range of the log is summed on the event
 * loop, and a longer one in the background, so that no sale waits for it.
 */
final class Reporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reporter.class);

    private static final int MAX_BATCHED_REPORT_SIZE_BYTES = 16 << 10;
    private static final int TICKS_PER_HOME_PROBE = 10;

    private final NodeContext context;
    private final StoreState state;
    private final Committer committer;
    private final Gateways gateways;
    private final ReportSettings settings;
    private final ReportHeaders headers;
    private final Borrows borrows;
    private final ReportHedger hedger;
    private final SlowGatewayDetector slowGatewayDetector;
    private final BacklogSummarizer summarizer;
    private final List<ReportStream> streams = new ArrayList<>();
    private final ReportablePosition reportablePosition;
    private boolean isFlushScheduled;
    private long tickCount;

    Reporter(
            NodeContext context,
            StoreState state,
            Committer committer,
            LinkResources resources,
            ArchiveCursor archive) {
        this.context = context;
        this.state = state;
        this.committer = committer;
        this.gateways = resources.gateways();
        this.settings = resources.reportSettings();
        this.headers = new ReportHeaders(context.id().group(), state, resources.allowances(), archive);
        this.borrows = new Borrows(context, state, this::requestReport);
        this.hedger = new ReportHedger(
                context,
                committer::isStopped,
                borrows::hasWaitingSale,
                shard -> state.getSession(shard).getMode() == Mode.RECOVERY,
                gateways,
                resources.relay()::relayReports);
        this.slowGatewayDetector = new SlowGatewayDetector(context.loop(), resources);
        this.summarizer = resources.summarizer();
        this.reportablePosition = new ReportablePosition(state, streams);
        for (int shard = 1; shard <= context.shardCount(); shard++) {
            Session session = state.getSession(shard);
            streams.add(new ReportStream(shard, session.getIncarnation(), session.getMergedPosition()));
        }
    }

    Borrows getBorrows() {
        return borrows;
    }

    ReportWindow getWindow(int shard) {
        return streams.get(shard - 1).window;
    }

    /** Forgets the reports to a lost incarnation of {@code shard}, and what it had acknowledged. */
    void restartStream(int shard, long incarnation, long mergedPosition) {
        streams.set(shard - 1, new ReportStream(shard, incarnation, mergedPosition));
    }

    /** Sends a fragment of the reset to a shard whose cursor has been verified. */
    void sendReset(int shard, Reset fragment) {
        sendReports(List.of(headers.createReport(streams.get(shard - 1)).setReset(fragment)));
    }

    /** Sends a report as soon as the window allows. It is partial if the session is partitioned. */
    void requestReport(int shard) {
        streams.get(shard - 1).isDue = true;
        if (!getWindow(shard).isOpen()) {
            hedger.watchReports(shard, getWindow(shard));
        }
        scheduleFlush();
    }

    void sendProbe(int shard) {
        sendProbes(gateways.getGateway(), List.of(streams.get(shard - 1)));
    }

    void requestRestartPointPage(NodeId gateway, int shard, int firstIndex) {
        sendMessage(gateway, List.of(headers.createPageRequest(streams.get(shard - 1), firstIndex)));
    }

    /** Reports that {@code directives} have been applied: at once if something waits for that. */
    void acknowledgeDirectives(int shard, List<Directive> directives) {
        streams.get(shard - 1).hasUnreportedRelease |=
                directives.stream().anyMatch(DirectiveFeed::lowersExclusiveParts);
        if (hasAwaitedDirectives(streams.get(shard - 1)) || borrows.hasUnsentBorrow(shard)) {
            requestReport(shard);
        }
    }

    private boolean hasAwaitedDirectives(ReportStream stream) {
        Session session = state.getSession(stream.shard);
        return session.isLive() && stream.awaitedDirectives.isReportDue(session.getAppliedDirective());
    }

    /** Sends every shard a report or, where none is possible, a probe. Silent shards get one through another hub too. */
    void sendDueReports() {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (ReportStream stream : streams) {
            stream.isDue |= state.getSession(stream.shard).isLive();
            checkAnswerDelay(stream);
        }
        flushReports(true);
        long recentTimeMs = nowMs - context.timeouts().reportIntervalMs() / 2;
        List<ReportStream> idle = streams.stream()
                .filter(stream -> !stream.window.hasSentSince(recentTimeMs))
                // Background threads yield to all others, so even a short report may wait for longer than a lease.
                .filter(stream -> !stream.isBuilding
                        || stream.buildStartTimeMs <= recentTimeMs
                        || getBacklog(stream) > settings.maxRegularEventCount())
                .toList();
        sendProbes(gateways.getGateway(), idle);
        List<ReportStream> silent =
                streams.stream().filter(stream -> isSilent(stream.shard)).toList();
        if (!silent.isEmpty()) {
            sendProbes(gateways.selectAlternative(), silent);
        } else if (gateways.mayReturnHome() && tickCount % TICKS_PER_HOME_PROBE == 0) {
            sendProbes(gateways.beginHomeProbe(), streams);
        }
        if (state.getMode() == Mode.CONNECTED) {
            hedger.maintainConnections();
        }
        tickCount++;
    }

    Acknowledgement handleReply(NodeId gateway, Reply reply) {
        ReportStream stream = streams.get(reply.getShard() - 1);
        checkAnswerDelay(stream);
        boolean wasSilent = isSilent(stream.shard);
        // A new gateway restarts the upload of the history, so the store returns home only after its recovery.
        if (reply.hasRenewalTimeMs() && (wasSilent || state.getMode() == Mode.CONNECTED)) {
            gateways.handleReply(gateway, stream.shard, wasSilent);
        }
        if (reply.getBulkMarker() != 0) {
            stream.bulkMarker = reply.getBulkMarker();
        }
        stream.awaitedDirectives.handleReply(reply);
        stream.localBlocks.handleReply(reply);
        stream.isDue |= hasAwaitedDirectives(stream);
        Acknowledgement acknowledgement = stream.window.handleReply(reply);
        boolean hasReceipt = stream.window.hasValidReceipt(
                reply, state.getSession(stream.shard).getEpoch());
        if ((acknowledgement != Acknowledgement.NONE || hasReceipt) && gateway.equals(gateways.getGateway())) {
            stream.silenceDeadlineMs =
                    context.loop().getMonotonicTimeMs() + context.timeouts().getSilenceTimeoutMs();
        }
        if (acknowledgement == Acknowledgement.REWOUND
                && state.getSession(stream.shard).isLive()) {
            borrows.markLost(stream.shard);
            stream.isDue = true;
        }
        if (stream.isDue) {
            scheduleFlush();
        }
        return acknowledgement;
    }

    /** A new gateway would restart the upload of a recovering store's history, so only a connected store checks. */
    private void checkAnswerDelay(ReportStream stream) {
        if (stream.window.isSilent(context.loop().getMonotonicTimeMs(), SlowGatewayDetector.LATE_ANSWER_MS, 0)
                && state.getMode() == Mode.CONNECTED) {
            slowGatewayDetector.handleLateAnswer();
        }
    }

    /** A gateway whose answers are late but keep arriving is not silent: the others share the store's slow link. */
    private boolean isSilent(int shard) {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (nowMs < streams.get(shard - 1).silenceDeadlineMs) {
            return false;
        }
        long bytesInFlight = streams.stream()
                .mapToLong(stream -> stream.window.getBytesInFlight())
                .sum();
        return getWindow(shard).isSilent(nowMs, context.timeouts().getSilenceTimeoutMs(), bytesInFlight);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.loop().execute(() -> {
                isFlushScheduled = false;
                if (!committer.isStopped()) {
                    flushReports(false);
                }
            });
        }
    }

    private void flushReports(boolean isTick) {
        sendSummaries();
        List<ReportStream> inline = new ArrayList<>();
        List<ReportStream> regular = new ArrayList<>();
        List<ReportStream> backlog = new ArrayList<>();
        boolean isBacklogReady = true;
        for (ReportStream stream : streams) {
            long eventCount = getBacklog(stream);
            boolean isReady = isReady(stream);
            if (eventCount > settings.maxRegularEventCount()) {
                isBacklogReady &= isReady;
            }
            if (isReady) {
                List<ReportStream> backgroundStreams =
                        eventCount <= settings.maxRegularEventCount() ? regular : backlog;
                (eventCount <= settings.maxInlineEventCount() ? inline : backgroundStreams).add(stream);
            }
        }
        buildInline(inline);
        buildInBackground(regular, getReportablePosition());
        // Waiting for the other shards' replies lets one scan of a backlog serve them all.
        if (isBacklogReady || isTick) {
            buildInBackground(backlog, getReportablePosition());
        }
        streams.forEach(this::announceUnsentBorrow);
    }

    /**
     * An epoch's first report can close the window until its merge, which the shard starts earlier if it knows of a borrow. On a slow
     * link, the link closes the window, and the shard's earlier resends would only lengthen its queue.
     */
    private void announceUnsentBorrow(ReportStream stream) {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (state.getSession(stream.shard).getMode() == Mode.RECOVERY
                && nowMs >= stream.nextBorrowProbeTimeMs
                && stream.window.isCursorKnown()
                && getSlowRoundTripMs(stream.shard) == 0
                && !isWindowOpen(stream)
                && borrows.hasUnsentBorrow(stream.shard)) {
            stream.nextBorrowProbeTimeMs = nowMs + context.timeouts().reportIntervalMs() / 2;
            sendMessage(
                    gateways.getGateway(), List.of(headers.createProbe(stream).setHasUnsentBorrow(true)));
        }
    }

    /** Sends a long cut's summaries, and reports of the events between them. */
    private void sendSummaries() {
        summarizer.discardOutdatedSummaries(state);
        Map<Long, List<ReportStream>> precedingByEndPosition = new TreeMap<>();
        for (ReportStream stream : streams) {
            long position = stream.window.getNextStartPosition();
            long summaryPosition = summarizer.findStartPosition(position);
            if (summaryPosition == BacklogSummarizer.NO_SUMMARY || !isReady(stream)) {
                continue;
            }
            if (summaryPosition == position) {
                sendSummary(stream, position);
            } else {
                precedingByEndPosition
                        .computeIfAbsent(summaryPosition, _ -> new ArrayList<>())
                        .add(stream);
            }
        }
        precedingByEndPosition.forEach((endPosition, preceding) -> buildInBackground(preceding, endPosition));
    }

    private void sendSummary(ReportStream stream, long startPosition) {
        stream.isDue = false;
        Report.Builder header = headers.createEmptyReport(stream).setIsPartial(true);
        sendWhenBuilt(
                List.of(stream),
                summarizer
                        .readSummary(startPosition, stream.shard, stream.window.getStagedFragment())
                        .thenApply(summary -> List.of(header.mergeFrom(summary))));
    }

    private boolean isReady(ReportStream stream) {
        return stream.isDue && !stream.isBuilding && isWindowOpen(stream) && getBacklog(stream) >= 0;
    }

    private boolean isWindowOpen(ReportStream stream) {
        return stream.window.isOpen()
                || (stream.window.isOpenForUrgentReport()
                        && state.getSession(stream.shard).isLive()
                        && (stream.hasUnreportedRelease || borrows.hasUnsentBorrow(stream.shard)));
    }

    long getReportablePosition() {
        return reportablePosition.getPosition();
    }

    /** Negative if the shard has merged more than this node has logged, which happens to a deposed leader. */
    private long getBacklog(ReportStream stream) {
        return getReportablePosition() - stream.window.getNextStartPosition();
    }

    private void buildInline(List<ReportStream> dueStreams) {
        if (dueStreams.isEmpty()) {
            return;
        }
        try {
            sendReports(createBuilder(dueStreams, getReportablePosition()).buildReports(getReportablePosition()));
        } catch (IOException | CorruptStateException e) {
            LOGGER.error("cannot read the event log for a report", e);
        }
    }

    private void buildInBackground(List<ReportStream> dueStreams, long lastPosition) {
        if (dueStreams.isEmpty()) {
            return;
        }
        ReportBuilder builder = createBuilder(dueStreams, lastPosition);
        sendWhenBuilt(dueStreams, context.loop().runInBackground(() -> builder.buildReports(lastPosition)));
    }

    private void sendWhenBuilt(List<ReportStream> dueStreams, CompletableFuture<List<Report.Builder>> builtReports) {
        for (ReportStream stream : dueStreams) {
            stream.isBuilding = true;
            stream.buildStartTimeMs = context.loop().getMonotonicTimeMs();
        }
        builtReports.whenComplete((reports, failure) -> {
            dueStreams.forEach(stream -> stream.isBuilding = false);
            if (committer.isStopped()) {
                return;
            }
            if (failure == null) {
                sendReports(reports);
                scheduleFlush();
            } else {
                LOGGER.error("cannot build a report", failure);
            }
        });
    }

    /** Reads the end of the log, the applied directive, the catalog size and the borrows at one moment. */
    private ReportBuilder createBuilder(List<ReportStream> dueStreams, long lastPosition) {
        ReportBuilder builder = new ReportBuilder(context.id().group(), state, settings.maxKeyCount());
        builder.setCompletePosition(getReportablePosition());
        for (ReportStream stream : dueStreams) {
            Session session = state.getSession(stream.shard);
            Report.Builder report = headers.createReport(stream);
            if (session.isLive()) {
                report.addAllBorrows(borrows.takeBorrows(stream.shard))
                        .setIsUrgent((stream.hasUnreportedRelease && hasAwaitedDirectives(stream))
                                || borrows.hasBorrowInFlight(stream.shard));
                stream.localBlocks.addBlocks(report, state.getLocalItemBlocks(), getReportablePosition());
                stream.hasUnreportedRelease = false;
                stream.awaitedDirectives.markReported(session.getAppliedDirective());
            }
            summarizer.addSummedTail(report, lastPosition);
            builder.addReport(report);
            stream.isDue = false;
        }
        return builder;
    }

    private void sendReports(List<Report.Builder> reports) {
        List<Report.Builder> current = new ArrayList<>();
        for (Report.Builder report : reports) {
            ReportStream stream = streams.get(report.getShard() - 1);
            // The cursor may have moved while the report was built.
            boolean isCurrent = report.getStartPosition() == stream.window.getNextStartPosition()
                    && report.getIncarnation() == stream.incarnation
                    && headers.addBranchFields(report);
            if (isCurrent) {
                current.add(report);
            }
            if (!isCurrent || report.getIsPartial()) {
                borrows.markLost(stream.shard);
                stream.isDue |= state.getSession(stream.shard).isLive();
            }
        }
        sendMessage(gateways.getGateway(), current);
    }

    /** Returns 0 on a link that needs no more than the shard's own timeouts. */
    private int getSlowRoundTripMs(int shard) {
        long roundTripMs = getWindow(shard).getLastRoundTripMs();
        return roundTripMs > context.timeouts().reportIntervalMs() / 2
                ? Math.clamp(roundTripMs, 0, Integer.MAX_VALUE)
                : 0;
    }

    private void sendProbes(NodeId gateway, List<ReportStream> targets) {
        sendMessage(gateway, headers.createProbes(targets));
    }

    private void sendMessage(NodeId gateway, List<Report.Builder> reports) {
        if (reports.isEmpty()) {
            return;
        }
        StoreMessage.Builder message = StoreMessage.newBuilder();
        for (Report.Builder builder : reports) {
            Report report = builder.setDefersCharges(headers.defersCharges())
                    .setAcknowledgedPosition(getWindow(builder.getShard()).getMergedPosition())
                    .setRoundTripMs(getSlowRoundTripMs(builder.getShard()))
                    .setSendTimeMs(context.loop().getMonotonicTimeMs())
                    .build();
            getWindow(report.getShard()).trackReport(report);
            hedger.watchReports(report.getShard(), getWindow(report.getShard()));
            message.addReports(report);
            if (report.getSerializedSize() > MAX_BATCHED_REPORT_SIZE_BYTES) {
                context.network()
                        .send(
                                gateway,
                                Channel.SESSION,
                                StoreMessages.encodeMessage(message.build(), state.getFormatVersion()));
                message.clear();
            }
        }
        if (message.getReportsCount() > 0) {
            context.network()
                    .send(
                            gateway,
                            Channel.SESSION,
                            StoreMessages.encodeMessage(message.build(), state.getFormatVersion()));
        }
    }
}
