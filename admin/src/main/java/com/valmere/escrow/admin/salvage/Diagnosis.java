package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.salvage.LogSummary;
import com.valmere.escrow.store.salvage.PreservedLogs;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How one store's logs differ from what the hubs have of it.
 *
 * @param findings each continues a sentence that starts with the store; empty if the store needs no salvage
 * @param omissions in the same form, the data that a salvage of the running nodes does not read, with the remedy
 * @param silentNodes the nodes that do not answer, so that nothing is known of their logs
 */
public record Diagnosis(
        int store, boolean hasQuorum, List<String> findings, List<String> omissions, List<NodeId> silentNodes) {

    /** The store is read between two reads of the hubs, so a difference in either direction is no race with its sales. */
    static Diagnosis diagnoseStore(SalvageClient client, int store) {
        Map<NodeId, SalvageEndpoints.NodeLogs> logsByNode = client.probeNodes(store);
        List<NodeId> silentNodes = SalvageClient.listStoreNodes(store).stream()
                .filter(node -> !logsByNode.containsKey(node))
                .toList();
        if (logsByNode.isEmpty()) {
            return new Diagnosis(
                    store,
                    false,
                    List.of(),
                    List.of("has no node that answers; start its nodes, or leave it out with --stores"),
                    silentNodes);
        }
        List<String> omissions = new ArrayList<>();
        SalvageStatus earlier = client.findStatus(store).orElse(null);
        if (earlier == null) {
            return new Diagnosis(
                    store,
                    true,
                    List.of("is unknown to the hubs, whose backup precedes its opening"),
                    omissions,
                    silentNodes);
        }
        List<String> findings = new ArrayList<>();
        logsByNode.forEach(
                (node, logs) -> logs.preservedLogs().forEach(log -> findings.add(describePreservedLog(node, log))));
        logsByNode.forEach((node, logs) -> logs.listForgottenLogs(earlier.salvagedLogIds())
                .forEach(name -> findings.add(
                        "was salvaged after the hubs' backup, and " + node + " still has that log as " + name)));
        RetainedLogs retainedLogs = new RetainedLogs(client, store);
        LogSummary summary = client.probeSummary(logsByNode.keySet(), earlier).orElse(null);
        if (summary == null) {
            findings.add("has no quorum, so " + logsByNode.keySet() + " may hold operations that no hub has");
            return new Diagnosis(store, false, findings, omissions, silentNodes);
        }
        describeLog(earlier, summary, client.getStatus(store)).ifPresent(findings::add);
        if (findings.isEmpty() && retainedLogs.hasOtherBranch(summary.position())) {
            findings.add("has forked, and the hubs retain operations of the other branch");
        }
        if (findings.isEmpty()
                && earlier.archivedPosition() < summary.minArchivedPosition()
                && client.probeHistoryLoss(store, summary.minArchivedPosition())) {
            findings.add("cannot upload its history, because the hubs have lost what precedes its log");
        }
        return new Diagnosis(store, true, findings, omissions, silentNodes);
    }

    public boolean needsSalvage() {
        return !findings.isEmpty();
    }

    public Stream<String> describeFindings() {
        return findings.stream().map(finding -> "store " + store + " " + finding);
    }

    public Stream<String> describeOmissions() {
        return omissions.stream().map(omission -> "store " + store + " " + omission);
    }

    public Stream<String> describeSilentNodes() {
        return silentNodes.stream().map(node -> node + " does not answer, and may hold operations that the hubs lack");
    }

    private static String describePreservedLog(NodeId node, PreservedLogs.Description log) {
        return switch (log.cause()) {
            case FORK -> "has forked, and " + node + " preserves the other branch as " + log.name();
            case DAMAGE ->
                "may lack operations of the incomplete or damaged log that " + node + " preserves as " + log.name();
            case TRUNCATION ->
                "lacks requests that may have been acknowledged, which " + node + " preserves as " + log.name();
        };
    }

    /** Returns whether the store will upload the rest of its log by itself, so that its operations keep their positions. */
    static boolean canUpload(SalvageStatus hubs, LogSummary log) {
        return !isBehind(hubs, log) && hubs.archivedPosition() >= log.minArchivedPosition();
    }

    private static Optional<String> describeLog(SalvageStatus earlier, LogSummary log, SalvageStatus later) {
        if (anyShard(
                earlier,
                log,
                (shard, session) -> Generations.isFencedEpoch(shard.epoch()) && shard.epoch() > session.epoch())) {
            return Optional.of("is fenced, by an interrupted salvage or by a rebuild without these nodes");
        }
        if (isBehind(earlier, log)
                || log.isSuperseded()
                || anyShard(
                        earlier,
                        log,
                        (shard, session) -> shard.epoch() > session.epoch()
                                || (shard.appliedDirective() > session.appliedDirective()
                                        && shard.cursor() >= log.startPosition()))) {
            return Optional.of("runs from an old copy of its disks");
        }
        if (anyShard(
                later,
                log,
                (shard, session) -> shard.lastDirective() < session.appliedDirective()
                        || shard.epoch() < session.appliedDirectiveEpoch()
                        || shard.cursor() < log.startPosition())) {
            return Optional.of("is ahead of the hubs, which were restored from a backup");
        }
        return Optional.empty();
    }

    /** Returns whether the hubs have an event that the log lacks. */
    private static boolean isBehind(SalvageStatus hubs, LogSummary log) {
        return log.isDiverged()
                || hubs.archivedPosition() > log.position()
                || log.findStamp(hubs.lastOperationPosition())
                        .filter(stamp -> stamp.recordedAtMs() != hubs.lastOperationTimeMs())
                        .isPresent()
                || hubs.sessions().stream()
                        .anyMatch(shard -> shard.cursor() > log.position() || hasOtherEvent(shard, log));
    }

    private static boolean hasOtherEvent(SalvageStatus.ShardSession shard, LogSummary log) {
        return log.findStamp(shard.cursor())
                .filter(stamp -> isOtherEvent(shard, stamp))
                .isPresent();
    }

    private static boolean isOtherEvent(SalvageStatus.ShardSession shard, LogSummary.Stamp stamp) {
        long chainHash = Objects.requireNonNullElse(stamp.chainHash(), 0L);
        if (shard.cursorChainHash() != 0 && chainHash != 0) {
            return chainHash != shard.cursorChainHash();
        }
        return shard.cursorFingerprint() != 0 && stamp.fingerprint() != shard.cursorFingerprint();
    }

    private static boolean anyShard(
            SalvageStatus hubs,
            LogSummary log,
            BiPredicate<SalvageStatus.ShardSession, LogSummary.SessionSummary> condition) {
        return IntStream.range(0, hubs.sessions().size())
                .anyMatch(index -> condition.test(
                        hubs.sessions().get(index), log.sessions().get(index)));
    }
}
