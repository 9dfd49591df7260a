package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.salvage.Doubts;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.RefusedSequences;
import com.valmere.escrow.store.salvage.RequestKey;
import com.valmere.escrow.store.salvage.RequestsInDoubt;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.salvage.SurvivingLog;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Sends the logs of one store, whose history a merge has closed, to the hubs. Used once. */
final class LogSalvager {
    /** What a restart point tells the store about its log. {@code conflicts} are its outcomes that another branch has reversed or shares. */
    record Statements(List<String> logIds, List<Identity> conflicts) {}

    private record NamedLog(String name, SalvageSource source, boolean isDiscarded, boolean isCurrent) {}

    private final SalvageClient client;
    private final SalvageFindings findings;
    private final int store;
    private final List<NamedLog> logs = new ArrayList<>();
    private final Set<NamedLog> unconfirmedLogs = new HashSet<>();
    private final List<String> salvagedLogIds = new ArrayList<>();

    LogSalvager(SalvageClient client, SalvageFindings findings, int store, List<StoppedLog> stoppedLogs) {
        this.client = client;
        this.findings = findings;
        this.store = store;
        stoppedLogs.stream()
                .filter(stopped -> stopped.log().getStore() == store)
                .forEach(
                        stopped -> logs.add(new NamedLog(stopped.name(), stopped.log(), stopped.isDiscarded(), false)));
    }

    static LogPage parsePage(String page) throws IOException {
        return LogPage.parseFrom(Base64.getDecoder().decode(page));
    }

    void salvageStoppedStore(Decisions decisions) {
        try {
            salvageLogs(decisions, new RetainedLogs(client, store));
        } catch (IOException e) {
            throw describeReadFailure(e);
        }
    }

    void createLostItems(boolean isStoreRunning) {
        SalvageStatus status = client.getStatus(store);
        if (status.sessions().stream().allMatch(shard -> shard.incompleteCatalogSize() == null)) {
            return;
        }
        if (isStoreRunning) {
            addRunningLogs(status);
        }
        try {
            for (NamedLog log : logs) {
                salvageItems(log.source(), status);
            }
        } catch (IOException e) {
            throw describeReadFailure(e);
        }
    }

    /** Reports the positions of the running store that neither the hubs nor any log has. */
    void reportMissingRanges() {
        // The store is read first, so the hubs have at least what it has expired.
        LogSummary summary = client.getSummary(store, client.getStatus(store));
        SalvageStatus status = client.getStatus(store);
        List<MissingRanges.Range> ranges = MissingRanges.findMissingRanges(status, summary);
        if (ranges.isEmpty()) {
            return;
        }
        addRunningLogs(status);
        try {
            for (MissingRanges.Range range : ranges) {
                if (!MissingRanges.isCovered(
                        range, logs.stream().map(NamedLog::source).toList())) {
                    findings.addMissingRange(store, range);
                }
            }
        } catch (IOException e) {
            throw describeReadFailure(e);
        }
    }

    /** Also salvages the store's own log, and those that its nodes preserve. */
    Statements salvageRunningStore(Decisions decisions, RetainedLogs retainedLogs) {
        SalvageStatus status = client.getStatus(store);
        addRunningLogs(status);
        try {
            salvageLogs(decisions, retainedLogs);
            return createStatements(logs.getLast().source(), status);
        } catch (IOException e) {
            throw describeReadFailure(e);
        }
    }

    private void addRunningLogs(SalvageStatus status) {
        List<NamedLog> preservedLogs = new ArrayList<>();
        client.probeNodes(store)
                .forEach((node, nodeLogs) -> Stream.concat(
                                nodeLogs.listForgottenLogs(status.salvagedLogIds()).stream(),
                                nodeLogs.preservedLogs().stream().map(PreservedLogs.Description::name))
                        .forEach(name -> preservedLogs.add(new NamedLog(
                                "the log " + name + " of " + node,
                                new RemoteLog(client, List.of(node), name),
                                false,
                                false))));
        logs.addAll(0, preservedLogs);
        // Last, because the hubs normally got the earlier branches first, and the first form of a request is kept.
        logs.add(new NamedLog(
                "its log",
                new RemoteLog(client, SalvageClient.listStoreNodes(store), SalvageEndpoints.CURRENT_LOG),
                false,
                true));
    }

    private void applyDecisions(Decisions decisions) {
        if (decisions.store() == store) {
            decisions
                    .createPages(client.getStatus(store).unconfirmedOperations())
                    .forEach(page ->
                            findings.printTotal(store, "the unconfirmed operations", client.salvagePage(store, page)));
        }
    }

    private void salvageLogs(Decisions decisions, RetainedLogs retainedLogs) throws IOException {
        SalvageStatus status = client.getStatus(store);
        Map<NamedLog, String> idByLog = new LinkedHashMap<>();
        RefusedSequences refusals = new RefusedSequences();
        for (NamedLog log : logs) {
            salvageItems(log.source(), status);
            salvageEvents(log, status.stampPositions()).ifPresent(logId -> idByLog.put(log, logId));
            // A running store keeps the outcomes of its own log.
            if (log.source() instanceof SurvivingLog stopped) {
                refusals.addLog(stopped);
                stopped.encodePendingLinePages().forEach(page -> client.salvagePage(store, page));
            }
        }
        retainedLogs.salvagePages(findings, status.stampPositions());
        refusals.encodePages(store).forEach(page -> client.salvagePage(store, page));
        for (NamedLog log : logs) {
            if (!listDoubts(log) && !log.isCurrent()) {
                idByLog.remove(log);
            }
        }
        salvagedLogIds.addAll(idByLog.values());
        applyDecisions(decisions);
        client.rebuildStore(store, SalvageClient.MERGE_QUERY);
        // A later log may have supplied an operation that an earlier one left unconfirmed.
        for (SalvageStatus.Unconfirmed operation : client.getStatus(store).unconfirmedOperations()) {
            if (!operation.lacksRequest()) {
                findings.printLine(store, "not booked: " + operation.describe());
            }
            if (operation.lacksIdentity() && logs.stream().map(NamedLog::name).anyMatch(operation.source()::equals)) {
                findings.addDamagedLog(operation.source());
            }
            logs.stream()
                    .filter(log -> operation.wasAccepted()
                            && unconfirmedLogs.contains(log)
                            && log.name().equals(operation.source()))
                    .forEach(this::addUnverifiedLog);
        }
    }

    /** Creates the items of {@code log} that a lossy restore has lost. The history names an item by its index, so they keep their order. */
    private void salvageItems(SalvageSource log, SalvageStatus status) throws IOException {
        for (int shard = 1; shard <= status.sessions().size(); shard++) {
            Integer catalogSize = status.sessions().get(shard - 1).incompleteCatalogSize();
            if (catalogSize == null) {
                continue;
            }
            int index = catalogSize;
            for (List<String> skus = log.readSkus(shard, index); !skus.isEmpty(); skus = log.readSkus(shard, index)) {
                client.createItems(store, shard, index, skus);
                index += skus.size();
            }
        }
    }

    /** Returns the id of {@code log}, unless it must be kept. The store restarts only if its own log has one. */
    private Optional<String> salvageEvents(NamedLog log, List<Long> stampPositions) throws IOException {
        SalvagedPage total = SalvagedPage.NONE;
        SalvageSource.Page page = log.source().readPage(0, stampPositions);
        while (page.page() != null) {
            LogPage.Builder request = parsePage(page.page()).toBuilder()
                    .setSource(log.name())
                    .setPredecessorPosition(total.predecessorPosition());
            total = total.addPage(client.salvagePage(
                    store,
                    request.setIsLatestBranch(request.getIsLatestBranch() || log.isCurrent())
                            .build()));
            page = log.source().readPage(total.completeThrough(), stampPositions);
        }
        findings.printTotal(store, log.name(), total);
        if (total.unlistedCount() > 0) {
            addUnverifiedLog(log);
        } else if (total.unconfirmedCount() > 0) {
            unconfirmedLogs.add(log);
        }
        return total.unlistedCount() == 0 || log.isCurrent() ? Optional.of(page.logId()) : Optional.empty();
    }

    /** Has the hubs list the requests of {@code log} that no log settles. Returns false if their list is full. */
    private boolean listDoubts(NamedLog log) throws IOException {
        Doubts doubts = log.source().readDoubts();
        SalvagedPage total = SalvagedPage.NONE;
        for (String part : doubts.damagedParts()) {
            findings.printLine(store, log.name() + " has a damaged " + part);
            if (part.equals(Doubts.TRUNCATED_FILE_PART)) {
                total = total.addPage(client.salvagePage(
                        store,
                        RefusedSequences.createEmptyPage(store)
                                .setSource(log.name())
                                .setIsUnreadable(true)
                                .build()));
            } else if (!log.isDiscarded()) {
                findings.addDamagedLog(log.name());
            }
        }
        List<StoreCommand> requests = RequestsInDoubt.removeRepetitions(doubts.requests().stream());
        for (int startIndex = 0; startIndex < requests.size(); ) {
            List<StoreCommand> page = RequestsInDoubt.getPage(requests, startIndex);
            List<StoreCommand> unsettled = removeSettled(page);
            if (!unsettled.isEmpty()) {
                total = total.addPage(client.salvagePage(
                        store,
                        RequestsInDoubt.encodePage(store, unsettled).toBuilder()
                                .setSource(log.name())
                                .build()));
            }
            startIndex += page.size();
        }
        findings.printTotal(store, log.name(), total);
        return total.unlistedCount() == 0;
    }

    private List<StoreCommand> removeSettled(List<StoreCommand> page) throws IOException {
        Map<RequestKey, StoreCommand> requestByKey = new LinkedHashMap<>();
        page.forEach(request -> requestByKey.put(RequestKey.of(request), request));
        for (NamedLog log : logs) {
            if (!requestByKey.isEmpty()) {
                log.source()
                        .findSettledRequests(List.copyOf(requestByKey.keySet()))
                        .forEach(requestByKey::remove);
            }
        }
        return List.copyOf(requestByKey.values());
    }

    /** Must follow the merge, after which all hubs have the same history. {@code status} precedes the salvage of the logs. */
    private Statements createStatements(SalvageSource currentLog, SalvageStatus status) throws IOException {
        String logId = salvagedLogIds.getLast();
        LogSummary summary = client.getSummary(store, status);
        if (summary.isDiverged()) {
            return new Statements(salvagedLogIds, List.of());
        }
        salvagedLogIds.add(RestartPoints.formatRetainedIntentsId(logId, summary.position()));
        // The store has uploaded only its own branch, and a salvage appends at later positions than the log's.
        long sharedPosition = Math.min(
                summary.position(), Math.max(status.findUploadedPosition(summary.position()), summary.startPosition()));
        if (LoggedOperations.containsHistory(client, store, currentLog, sharedPosition)) {
            salvagedLogIds.add(RestartPoints.formatSoleBranchId(logId));
            return new Statements(salvagedLogIds, List.of());
        }
        Optional<List<Identity>> conflicts = LoggedOperations.findConflicts(client, store, currentLog, sharedPosition);
        // A node of an earlier release would ignore the conflicts.
        if (Objects.requireNonNullElse(summary.formatVersion(), 0) < FormatVersion.V4) {
            conflicts = conflicts.filter(List::isEmpty);
        }
        conflicts.ifPresent(_ -> salvagedLogIds.add(RestartPoints.formatNoForeignReversalId(logId)));
        return new Statements(salvagedLogIds, conflicts.orElse(List.of()));
    }

    private void addUnverifiedLog(NamedLog log) {
        findings.addUnverifiedLog(log.isCurrent() ? "the log of store " + store : log.name());
    }

    private CommandException describeReadFailure(IOException failure) {
        return new CommandException("cannot read a log of store " + store + ": " + failure.getMessage(), failure);
    }
}
