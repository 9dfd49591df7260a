package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.RestartPointOrBuilder;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Splits a {@link RestartPoint} into a small <em>header</em> and pages of <em>elements</em>: its tills, then its pending
 * delivery lines, then its voided identities, then its resolution ranges, then its conflict hashes, then its open orders. Merging the pages into the header, in order, restores it.
 */
public final class RestartPoints {
    private static final String CONFLICTS_INFIX = "-except-";
    private static final Pattern HASH_PATTERN = Pattern.compile("[0-9a-f]{1,16}");
    private static final Pattern RETAINED_INTENTS_PATTERN = Pattern.compile("-intents-([0-9]{1,18})$");

    private RestartPoints() {}

    public static RestartPoint getHeader(RestartPoint restartPoint) {
        return restartPoint.toBuilder()
                .clearTills()
                .clearPendingDeliveryLines()
                .clearVoidedIdentities()
                .clearResolutionRanges()
                .clearConflictHashes()
                .clearOpenOrders()
                .clearLocallyBlockedKeys()
                .build();
    }

    /** Returns the entry of {@code salvaged_log_ids} which states that the history has no other branch than {@code logId}. */
    public static String formatSoleBranchId(String logId) {
        return logId + "-sole";
    }

    public static boolean isSoleBranch(RestartPoint restartPoint) {
        return restartPoint.getSalvagedLogIdsList().stream().anyMatch(id -> id.endsWith(formatSoleBranchId("")));
    }

    /** Returns the entry which states that the store of {@code logId} keeps its undecided intents, and that this log ends at {@code position}. */
    public static String formatRetainedIntentsId(String logId, long position) {
        return logId + "-intents-" + position;
    }

    /** Returns the position in the entry of {@link #formatRetainedIntentsId}, or 0. */
    public static long getRetainedIntentsPosition(RestartPoint restartPoint) {
        return restartPoint.getSalvagedLogIdsList().stream()
                .map(RETAINED_INTENTS_PATTERN::matcher)
                .filter(Matcher::find)
                .mapToLong(matcher -> Long.parseLong(matcher.group(1)))
                .max()
                .orElse(0);
    }

    /** Returns the entry which states that no other branch in the history reverses a sale of {@code logId}, or uses one of its identities. */
    public static String formatNoForeignReversalId(String logId) {
        return logId + "-unreversed";
    }

    /** Returns the entry which excepts the {@code identities} from that of {@link #formatNoForeignReversalId}. */
    public static String formatConflictsId(String logId, Collection<Identity> identities) {
        return identities.stream()
                .map(identity -> Long.toHexString(identity.computeHash()))
                .collect(Collectors.joining("-", logId + CONFLICTS_INFIX, ""));
    }

    /**
     * Returns the {@link Identity#computeHash} of each identity that is excepted from {@link #formatNoForeignReversalId}. Before format
     * version 4, they are in an entry of {@code salvaged_log_ids}.
     */
    public static List<Long> listConflictHashes(RestartPoint restartPoint, String logId) {
        String prefix = logId + CONFLICTS_INFIX;
        Stream<Long> entryHashes = restartPoint.getSalvagedLogIdsList().stream()
                .filter(entry -> entry.startsWith(prefix))
                .flatMap(entry ->
                        HASH_PATTERN.matcher(entry.substring(prefix.length())).results())
                .map(hash -> Long.parseUnsignedLong(hash.group(), 16));
        return Stream.concat(entryHashes, restartPoint.getConflictHashesList().stream())
                .toList();
    }

    /** Returns the entry which states that the salvage has counted every request in doubt of {@code logId} as accepted. */
    public static String formatAcceptedDoubtsId(String logId) {
        return logId + "-accepted";
    }

    public static int countElements(RestartPointOrBuilder restartPoint) {
        return restartPoint.getTillsCount()
                + restartPoint.getPendingDeliveryLinesCount()
                + restartPoint.getVoidedIdentitiesCount()
                + restartPoint.getResolutionRangesCount()
                + restartPoint.getConflictHashesCount()
                + restartPoint.getOpenOrdersCount()
                + restartPoint.getLocallyBlockedKeysCount();
    }

    /** Returns the elements from {@code firstIndex} on, until they reach {@code targetSizeBytes}. */
    public static RestartPoint getPage(RestartPoint restartPoint, int firstIndex, int targetSizeBytes) {
        RestartPoint.Builder page = RestartPoint.newBuilder();
        int elementCount = countElements(restartPoint);
        int sizeBytes = 0;
        for (int index = Math.max(0, firstIndex); index < elementCount && sizeBytes < targetSizeBytes; index++) {
            sizeBytes += copyElement(restartPoint, index, page);
        }
        return page.build();
    }

    /** Returns the element's size in bytes. */
    private static int copyElement(RestartPoint source, int index, RestartPoint.Builder page) {
        int lineIndex = index - source.getTillsCount();
        int voidIndex = lineIndex - source.getPendingDeliveryLinesCount();
        int rangeIndex = voidIndex - source.getVoidedIdentitiesCount();
        int hashIndex = rangeIndex - source.getResolutionRangesCount();
        int orderIndex = hashIndex - source.getConflictHashesCount();
        int blockIndex = orderIndex - source.getOpenOrdersCount();
        if (blockIndex >= 0) {
            page.addLocallyBlockedKeys(source.getLocallyBlockedKeys(blockIndex));
            return Long.BYTES;
        }
        if (lineIndex < 0) {
            page.addTills(source.getTills(index));
            return source.getTills(index).getSerializedSize();
        }
        if (voidIndex < 0) {
            page.addPendingDeliveryLines(source.getPendingDeliveryLines(lineIndex));
            return source.getPendingDeliveryLines(lineIndex).getSerializedSize();
        }
        if (rangeIndex < 0) {
            page.addVoidedIdentities(source.getVoidedIdentities(voidIndex));
            return source.getVoidedIdentities(voidIndex).getSerializedSize();
        }
        if (hashIndex < 0) {
            page.addResolutionRanges(source.getResolutionRanges(rangeIndex));
            return source.getResolutionRanges(rangeIndex).getSerializedSize();
        }
        if (orderIndex < 0) {
            page.addConflictHashes(source.getConflictHashes(hashIndex));
            return Long.BYTES;
        }
        page.addOpenOrders(source.getOpenOrders(orderIndex));
        return source.getOpenOrders(orderIndex).getSerializedSize();
    }
}
