package com.valmere.escrow.hub.rebuild;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.RetainedPages;
import com.valmere.escrow.hub.archive.storage.RetainedPages.PageKey;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the operations that the archive cannot take, because they may be of another branch than its own. Each hub keeps a page until its
 * archive has those operations, or a salvage has read it. Confined to the event loop.
 */
public final class PageRetainer {
    private static final long CLEANUP_INTERVAL_MS = 10_000;

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final RetainedPages pages;

    public PageRetainer(NodeContext context, ArchiveStorage storage, HistoryClient client) throws IOException {
        this.context = context;
        this.storage = storage;
        this.client = client;
        this.pages = new RetainedPages(context);
        Futures.repeatThrottled(context.loop(), CLEANUP_INTERVAL_MS, () -> {
            CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
            for (int store : pages.listStores()) {
                result = result.exceptionally(_ -> null).thenCompose(_ -> deleteArchivedPages(store));
            }
            return result.thenApply(_ -> false);
        });
    }

    RetainedPages getPages() {
        return pages;
    }

    /** Takes {@code ArchiveRequest.retain_page}. It does not wait for the peers, whose failure may be why the shard is silent. */
    public CompletableFuture<Void> retainStorePage(NodeId sender, ByteString bytes) {
        if (bytes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        try {
            RetainedPage page = RetainedPage.parseFrom(bytes);
            if (Block.parse(page.getPage().getBlock()).getStore() != sender.group()) {
                return CompletableFuture.failedFuture(
                        new UnavailableException(sender + " sent a page of another store"));
            }
            return retainPage(page)
                    .thenRun(() -> context.id().getGroupMembers().stream()
                            .filter(node -> !node.equals(context.id()))
                            .forEach(node -> sendPage(node, page)));
        } catch (InvalidProtocolBufferException | MalformedBlockException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Completes once this node has fsynced {@code page}. */
    public CompletableFuture<Void> retainPage(RetainedPage page) {
        return context.loop()
                .runInBackground(() -> DecodedPage.decodePage(page.getPage()).header())
                .thenCompose(header -> pages.addPage(page, header));
    }

    /** Completes once all three hubs have fsynced {@code page}, so that it survives a refill from any of them. */
    CompletableFuture<Void> retainPageAtAllHubs(RetainedPage page) {
        return Futures.awaitAll(context.id().getGroupMembers().stream().map(node -> sendPage(node, page)))
                .thenAccept(_ -> {});
    }

    private CompletableFuture<HistoryResponse> sendPage(NodeId node, RetainedPage page) {
        return client.callHub(
                node.replica(),
                node.group(),
                HistoryRequest.newBuilder().setRetainPage(page).build());
    }

    /** Returns the pages of {@code store} that the archive lacks. */
    CompletableFuture<RetainedPageList> listPages(int store) {
        long archivedPosition = storage.getPosition(store);
        List<PageKey> comparedKeys = pages.listKeys(store);
        return deleteArchivedPages(store)
                .thenApply(_ -> new RetainedPageList(pages.listKeys(store).stream()
                        .map(key -> new RetainedPageList.Entry(
                                key.formatName(),
                                key.lastPosition(),
                                key.lastPosition() <= archivedPosition && comparedKeys.contains(key)))
                        .toList()));
    }

    private CompletableFuture<Void> deleteArchivedPages(int store) {
        List<PageKey> keys = pages.listKeys(store).stream()
                .filter(key -> key.lastPosition() <= storage.getPosition(store))
                .toList();
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE));
        return context.loop()
                .runInBackground(() -> selectArchivedKeys(keys, history))
                .thenCompose(pages::deletePages);
    }

    /** A damaged page is kept, so that a salvage reports it unless a peer has a copy. Blocking. */
    private List<PageKey> selectArchivedKeys(List<PageKey> keys, ArchivedHistory history) throws IOException {
        List<PageKey> archivedKeys = new ArrayList<>();
        for (PageKey key : keys) {
            RetainedPage page = pages.readPage(key).orElse(null);
            if (page == null) {
                continue;
            }
            PageComparison comparison = new PageComparison(DecodedPage.decodePage(page.getPage()), history, 0);
            // Another content for an archived event is an alteration of the peer's archive, and no other branch.
            boolean isFromArchive = page.getPage().getIsFromArchive();
            if (comparison.getMissingOperations().stream()
                            .allMatch(recorded -> isFromArchive && comparison.hasArchivedEvent(recorded))
                    && comparison.getIncomparableOperations().isEmpty()) {
                archivedKeys.add(key);
            }
        }
        return archivedKeys;
    }
}
