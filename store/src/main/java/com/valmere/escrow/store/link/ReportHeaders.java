package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPointRequest;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.allowances.AllowanceTable;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills the fields of a report or a probe that describe the store and its session, as opposed to its events. */
record ReportHeaders(int store, StoreState state, AllowanceTable allowances, ArchiveCursor archive) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReportHeaders.class);

    Report.Builder createReport(ReportStream stream) {
        Session session = state.getSession(stream.shard);
        return createEmptyReport(stream)
                .setIsPartial(!session.isLive())
                .setAppliedDirective(session.getAppliedDirective())
                .setAppliedDirectiveTimeMs(session.getAppliedDirectiveTimeMs())
                .setCatalogSize(state.getCatalog().getItemCount(stream.shard));
    }

    Report.Builder createEmptyReport(ReportStream stream) {
        Report.Builder report = Report.newBuilder();
        if (state.getDivergence().getLastPosition() > 0) {
            report.setDivergence(state.getDivergence());
        }
        if (state.isUpgraded()) {
            report.setFormatVersion(state.getFormatVersion());
        }
        Session session = state.getSession(stream.shard);
        if (session.getRepositoryChange().getNumber() > 0) {
            report.setRepositoryChange(session.getRepositoryChange());
        }
        return report.setStore(store)
                .setShard(stream.shard)
                .setEpoch(session.getEpoch())
                .setIncarnation(stream.incarnation)
                .setStartPosition(stream.window.getNextStartPosition())
                .setEndPosition(stream.window.getNextStartPosition())
                .setBulkMarker(stream.bulkMarker)
                .setAllowanceIndex(allowances.getLedgerIndex(stream.shard));
    }

    List<Report.Builder> createProbes(List<ReportStream> streams) {
        return streams.stream().map(this::createProbe).toList();
    }

    Report.Builder createPageRequest(ReportStream stream, int firstIndex) {
        return createProbe(stream)
                .setRestartPointRequest(RestartPointRequest.newBuilder().setFirstIndex(firstIndex));
    }

    Report.Builder createProbe(ReportStream stream) {
        Report.Builder probe = createEmptyReport(stream).setIsPartial(true);
        return state.getSession(stream.shard).isLive()
                ? probe
                : probe.setRestartPointRequest(RestartPointRequest.getDefaultInstance());
    }

    boolean defersCharges() {
        return state.isAtLeast(FormatVersion.V3) && state.getMode() != Mode.CONNECTED;
    }

    /** Adds what ties {@code report} to this branch of the log. Returns false if the log is unreadable. */
    boolean addBranchFields(Report.Builder report) {
        try {
            report.setStartHash(state.getLog().readHash(report.getStartPosition()))
                    .setConfirmedPosition(archive.getConfirmedPosition());
            return true;
        } catch (IOException | CorruptStateException e) {
            LOGGER.error("cannot read the event at position {} for a report", report.getStartPosition(), e);
            return false;
        }
    }
}
