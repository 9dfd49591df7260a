package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of this node's {@link RetainedPage}s. Confined to the event loop, except where a method says otherwise. */
public final class RetainedPages {
    private static final int MAX_WAITING_WRITE_COUNT = 1_024;

    /** Identifies the page of one log with the positions {@code (afterPosition, lastPosition]}. */
    public record PageKey(int store, long afterPosition, long lastPosition, long logId) {
        private static final Pattern NAME_PATTERN =
                Pattern.compile("(\\d{1,9})-(\\d{1,18})-(\\d{1,18})-([0-9a-f]{1,16})\\.log");
        private static final Comparator<PageKey> ORDER = Comparator.comparingLong(PageKey::afterPosition)
                .thenComparingLong(PageKey::lastPosition)
                .thenComparingLong(PageKey::logId);

        public static Optional<PageKey> parseName(String name) {
            Matcher matcher = NAME_PATTERN.matcher(name);
            return matcher.matches()
                    ? Optional.of(new PageKey(
                            Integer.parseInt(matcher.group(1)),
                            Long.parseLong(matcher.group(2)),
                            Long.parseLong(matcher.group(3)),
                            Long.parseUnsignedLong(matcher.group(4), 16)))
                    : Optional.empty();
        }

        public String formatName() {
            return store + "-" + afterPosition + "-" + lastPosition + "-" + Long.toHexString(logId) + ".log";
        }

        private boolean isPrefixOf(PageKey other) {
            return logId == other.logId && afterPosition == other.afterPosition && lastPosition < other.lastPosition;
        }
    }

    private final EventLoop loop;
    private final Disk directory;
    private final TaskQueue writes = new TaskQueue(1);
    private final Map<Integer, SortedSet<PageKey>> keysByStore = new HashMap<>();

    public RetainedPages(NodeContext context) throws IOException {
        loop = context.loop();
        directory = context.disk().openDirectory("archive").openDirectory("retained");
        directory.listFiles().forEach(name -> PageKey.parseName(name).ifPresent(this::addKey));
    }

    public Set<Integer> listStores() {
        return new TreeSet<>(keysByStore.keySet());
    }

    /** Returns the keys in the order of their positions. */
    public List<PageKey> listKeys(int store) {
        return keysByStore.containsKey(store) ? List.copyOf(keysByStore.get(store)) : List.of();
    }

    /** Makes {@code page} durable, and deletes the shorter pages that it extends. {@code header} is that of its {@link Block}. */
    public CompletableFuture<Void> addPage(RetainedPage page, BlockHeader header) {
        PageKey key =
                new PageKey(header.getStore(), header.getAfterPosition(), header.getLastPosition(), page.getLogId());
        return writes.submitUnlessFull(
                        MAX_WAITING_WRITE_COUNT,
                        () -> loop.runInBackground(() -> {
                                    MessageFiles.writeMessage(directory, key.formatName(), page);
                                    return key;
                                })
                                .thenAccept(this::addKey))
                .thenCompose(_ -> deletePages(listKeys(key.store()).stream()
                        .filter(other -> other.isPrefixOf(key))
                        .toList()));
    }

    /** Returns nothing if the page is absent or damaged. Blocking and thread-safe. */
    public Optional<RetainedPage> readPage(PageKey key) throws IOException {
        return Optional.ofNullable(MessageFiles.readMessage(directory, key.formatName(), RetainedPage.parser()));
    }

    /** Is not durable, because a page that returns is only compared or salvaged again. */
    public CompletableFuture<Void> deletePages(List<PageKey> keys) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return writes.submit(() -> loop.runInBackground(() -> {
                    for (PageKey key : keys) {
                        directory.delete(key.formatName());
                    }
                    return keys;
                })
                .thenAccept(deletedKeys -> deletedKeys.forEach(this::removeKey)));
    }

    private void addKey(PageKey key) {
        keysByStore
                .computeIfAbsent(key.store(), _ -> new TreeSet<>(PageKey.ORDER))
                .add(key);
    }

    private void removeKey(PageKey key) {
        keysByStore.computeIfPresent(key.store(), (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
    }
}
