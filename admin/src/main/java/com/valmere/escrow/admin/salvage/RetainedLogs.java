package com.valmere.escrow.admin.salvage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.archive.storage.RetainedPages.PageKey;
import com.valmere.escrow.hub.rebuild.RetainedPageList;
import com.valmere.escrow.hub.rebuild.SalvagedPage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The pages of one store that the hubs retain apart from their archives. A hub that does not answer keeps its pages for a later salvage. */
final class RetainedLogs {
    private static final String SOURCE = "the hubs' retained pages";

    private record Copy(NodeId node, RetainedPageList.Entry entry) {}

    private final SalvageClient client;
    private final int store;
    private final Map<PageKey, List<Copy>> copiesByKey = new LinkedHashMap<>();

    RetainedLogs(SalvageClient client, int store) {
        this.client = client;
        this.store = store;
        NodeAccess access = client.caller().access();
        List<NodeId> nodes = NodeId.ofHub(1, Keys.getHomeShard(store, access.getShardCount()))
                .getGroupMembers();
        access.mapAll(nodes, this::listCopies).stream()
                .flatMap(List::stream)
                .forEach(copy -> PageKey.parseName(copy.entry().name())
                        .ifPresent(key -> copiesByKey
                                .computeIfAbsent(key, _ -> new ArrayList<>())
                                .add(copy)));
    }

    /** Returns whether a page is of a branch that the store, whose log has since reached {@code logPosition}, will not upload. */
    boolean hasOtherBranch(long logPosition) {
        return copiesByKey.values().stream()
                .flatMap(List::stream)
                .map(Copy::entry)
                .anyMatch(entry -> entry.isOtherBranch() || entry.lastPosition() > logPosition);
    }

    /** Salvages and deletes the pages. It follows the other logs, which know the order of more operations. */
    void salvagePages(SalvageFindings findings, List<Long> stampPositions) {
        SalvagedPage total = SalvagedPage.NONE;
        Map<Long, List<PageKey>> keysByLog = copiesByKey.keySet().stream()
                .sorted(Comparator.comparingLong(PageKey::afterPosition).thenComparingLong(PageKey::lastPosition))
                .collect(Collectors.groupingBy(PageKey::logId, LinkedHashMap::new, Collectors.toList()));
        for (List<PageKey> keys : keysByLog.values()) {
            total = total.addPage(salvageLog(keys, Set.copyOf(stampPositions), findings));
        }
        findings.printTotal(store, SOURCE, total);
        if (total.unconfirmedCount() > 0) {
            findings.addUnverifiedLog(SOURCE + " of store " + store);
        }
    }

    private SalvagedPage salvageLog(List<PageKey> keys, Set<Long> stampPositions, SalvageFindings findings) {
        Map<PageKey, LogPage> pageByKey = new LinkedHashMap<>();
        keys.forEach(key -> readPage(key, findings).ifPresent(page -> pageByKey.put(key, page)));
        List<EventStamp> stamps = pageByKey.values().stream()
                .flatMap(page -> page.getStampsList().stream())
                .filter(stamp -> stampPositions.contains(stamp.getPosition()))
                .toList();
        SalvagedPage total = SalvagedPage.NONE;
        for (Map.Entry<PageKey, LogPage> entry : pageByKey.entrySet()) {
            LogPage request = entry.getValue().toBuilder()
                    .clearStamps()
                    .addAllStamps(stamps)
                    .setSource(SOURCE)
                    .setPredecessorPosition(total.predecessorPosition())
                    .build();
            NodeAccess.Response response = client.sendPage(store, request);
            // No option omits these pages, so one that names a lost item must not keep the tills stopped.
            if (response.status() == 400) {
                findings.printLine(
                        store,
                        "the hubs refuse their retained page " + entry.getKey().formatName() + ": "
                                + response.body().path("detail").asString(""));
                findings.addDamagedLog(SOURCE + " of store " + store);
                continue;
            }
            SalvagedPage result = NodeCaller.parseBody(response, SalvagedPage.class);
            if (result.unlistedCount() == 0) {
                deletePage(entry.getKey());
            }
            total = total.addPage(result);
        }
        return total;
    }

    /** Returns nothing for a page that no hub can serve now. If the hubs still list it, it is reported and deleted as damaged. */
    private Optional<LogPage> readPage(PageKey key, SalvageFindings findings) {
        boolean isAbsentEverywhere = true;
        for (Copy copy : copiesByKey.getOrDefault(key, List.of())) {
            NodeAccess.Response response = client.caller().sendProbe(copy.node(), "GET", getPagePath(key));
            if (response.status() == 200) {
                return Optional.of(parsePage(NodeCaller.parseBody(response, RetainedPageList.Content.class)));
            }
            isAbsentEverywhere &= response.status() == 404;
        }
        if (isAbsentEverywhere && new RetainedLogs(client, store).copiesByKey.containsKey(key)) {
            findings.addDamagedLog("the retained page " + key.formatName());
            deletePage(key);
        }
        return Optional.empty();
    }

    private void deletePage(PageKey key) {
        copiesByKey
                .getOrDefault(key, List.of())
                .forEach(copy -> client.caller().sendProbe(copy.node(), "DELETE", getPagePath(key)));
    }

    private List<Copy> listCopies(NodeId node) {
        return client.caller().probeNode(node, getListPath(), RetainedPageList.class).stream()
                .flatMap(list -> list.pages().stream())
                .map(entry -> new Copy(node, entry))
                .toList();
    }

    private static LogPage parsePage(RetainedPageList.Content content) {
        try {
            return RetainedPage.parseFrom(Base64.getDecoder().decode(content.page()))
                    .getPage();
        } catch (InvalidProtocolBufferException e) {
            throw new CommandException("a hub sent a malformed retained page: " + e.getMessage(), e);
        }
    }

    private String getListPath() {
        return "/internal/stores/" + store + "/retained-pages";
    }

    private String getPagePath(PageKey key) {
        return getListPath() + "/" + key.formatName();
    }
}
