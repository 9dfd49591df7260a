package com.valmere.escrow.hub;

import com.valmere.escrow.hub.archive.backup.HistoryRestore;
import com.valmere.escrow.hub.archive.storage.DeferredFiles;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the {@link DeferredFiles} from the repository of the restore, oldest first. Confined to the event loop. */
public final class DeferredFileLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(DeferredFileLoader.class);
    private static final int CONCURRENT_FETCH_COUNT = 8;
    private static final long RETRY_DELAY_MS = 5_000;
    private static final String SOURCE_FILE_NAME = "restore-source";

    private final NodeContext context;
    private final BackupSettings settings;
    private final DeferredFiles files;
    private final Queue<Extent> queue = new ArrayDeque<>();
    private volatile @Nullable VerifiedRepository repository;

    public DeferredFileLoader(NodeContext context, BackupSettings settings, DeferredFiles files) {
        this.context = context;
        this.settings = settings;
        this.files = files;
    }

    /** Records the repository of a restore, because {@code node.json} can name another one before all files are fetched. */
    public static void writeSource(Disk nodeDisk, BackupLocation location) throws IOException {
        BackupConfiguration source = BackupConfiguration.newBuilder()
                .setUrl(location.url())
                .setCredentialFile(Objects.requireNonNullElse(location.credentialFile(), ""))
                .setChainId(Objects.requireNonNullElse(location.chainId(), ""))
                .build();
        DiskFiles.replaceFile(
                nodeDisk.openDirectory("archive"),
                SOURCE_FILE_NAME,
                SOURCE_FILE_NAME + ".tmp",
                file -> file.write(0, ByteBuffer.wrap(source.toByteArray())));
    }

    /** Without that file, the result selects the repository of {@code node.json}. Blocking. */
    private BackupConfiguration readSource() throws IOException {
        Disk directory = context.disk().openDirectory("archive");
        if (!directory.exists(SOURCE_FILE_NAME)) {
            return BackupConfiguration.getDefaultInstance();
        }
        try (DiskFile file = directory.openFile(SOURCE_FILE_NAME)) {
            return BackupConfiguration.parseFrom(DiskFiles.readAllBytes(file));
        }
    }

    public void start() {
        context.metrics()
                .registerGauge(
                        "escrow_archive_deferred_files",
                        "History files that a restore has yet to fetch from the repository.",
                        files::countFiles);
        files.setFetcher(this::fetchBlock);
        files.listFiles().stream()
                .sorted(Comparator.comparingLong(Extent::afterPosition).thenComparingInt(Extent::store))
                .forEach(queue::add);
        for (int i = 0; i < CONCURRENT_FETCH_COUNT; i++) {
            fetchNextFile();
        }
    }

    private void fetchNextFile() {
        Extent file = queue.poll();
        if (file == null) {
            return;
        }
        settings.connector()
                .runTask(context.loop(), () -> {
                    files.fetchFile(file);
                    return file;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("Cannot restore {} yet: {}", file, Futures.describeFailure(failure));
                        queue.add(file);
                    }
                    context.loop().schedule(failure == null ? 0 : RETRY_DELAY_MS, this::fetchNextFile);
                });
    }

    /** Blocking and thread-safe. */
    private Block fetchBlock(Extent file) throws IOException {
        VerifiedRepository opened = repository;
        if (opened == null) {
            BackupLocation location = settings.findLocation(readSource());
            if (location == null) {
                throw new IOException(file + " is only in the backup repository, but node.json names none");
            }
            opened = VerifiedRepository.open(
                    settings.connector().openRepository(location), location.chainId(), context.shardCount());
            repository = opened;
        }
        return HistoryRestore.readDeferredBlock(
                opened.repository(), context.id().group(), file);
    }
}
