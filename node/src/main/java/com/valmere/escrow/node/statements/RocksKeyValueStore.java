package com.valmere.escrow.node.statements;

import com.valmere.escrow.hub.statements.KeyValueStore;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The only class that uses RocksDB. It loads the library at its first call, which a store node never makes.
 * journal/statements.md compares the engines.
 */
public final class RocksKeyValueStore implements KeyValueStore, AutoCloseable {
    /** With the block cache, the two write buffers bound the memory at 64 MiB. */
    private static final long WRITE_BUFFER_SIZE_BYTES = 16 << 20;

    private static final long BLOCK_CACHE_SIZE_BYTES = 32 << 20;
    private static final int MAX_OPEN_FILE_COUNT = 512;

    private interface Call<T> {
        T callDatabase(RocksDB database) throws RocksDBException;
    }

    private final Path directory;

    /** Closing takes the write lock, because a call on a closed database crashes the process. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private @Nullable Options options;
    private @Nullable RocksDB database;
    private boolean isClosed;

    public RocksKeyValueStore(Path directory) {
        this.directory = directory;
    }

    @Override
    public byte @Nullable [] readValue(byte[] key) throws EngineException {
        return call(opened -> opened.get(key));
    }

    @Override
    public void scanRange(byte[] firstKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) throws EngineException {
        call(opened -> {
            try (Slice upperBound = new Slice(endKey);
                    ReadOptions readOptions = new ReadOptions().setIterateUpperBound(upperBound);
                    RocksIterator iterator = opened.newIterator(readOptions)) {
                iterator.seek(firstKey);
                while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
                    iterator.next();
                }
                iterator.status();
            }
            return true;
        });
    }

    @Override
    public void writeBatch(List<Write> writes) throws EngineException {
        int[] order = sortByKeyPrefix(writes);
        call(opened -> {
            // The archive is the write-ahead log. A flush has whole batches, so a crash loses only the last ones.
            try (WriteBatch batch = new WriteBatch();
                    WriteOptions writeOptions = new WriteOptions().setDisableWAL(true)) {
                for (int index : order) {
                    Write write = writes.get(index);
                    if (write.value() == null) {
                        batch.delete(write.key());
                    } else {
                        batch.put(write.key(), write.value());
                    }
                }
                opened.write(writeOptions, batch);
            }
            return true;
        });
    }

    /**
     * Returns the indexes of {@code writes}, stably sorted by the first 16 bytes of their keys. Each insert into the memtable's skip
     * list starts from the previous one, so neighbours are cheap.
     */
    private static int[] sortByKeyPrefix(List<Write> writes) {
        long[] firstWords = new long[writes.size()];
        long[] secondWords = new long[writes.size()];
        for (int index = 0; index < writes.size(); index++) {
            ByteBuffer prefix = ByteBuffer.wrap(Arrays.copyOf(writes.get(index).key(), 2 * Long.BYTES));
            firstWords[index] = prefix.getLong() ^ Long.MIN_VALUE;
            secondWords[index] = prefix.getLong() ^ Long.MIN_VALUE;
        }
        int[] order = IntStream.range(0, writes.size()).toArray();
        LongArrays.radixSortIndirect(order, firstWords, secondWords, true);
        return order;
    }

    @Override
    public void clear() throws EngineException {
        lock.writeLock().lock();
        try {
            closeDatabase();
            // Without CURRENT the database is empty, so a crash cannot leave a part of it in use.
            Files.deleteIfExists(directory.resolve("CURRENT"));
            try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new EngineException("cannot delete the files in " + directory + ": " + e, e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    @Override
    public void close() {
        lock.writeLock().lock();
        try {
            isClosed = true;
            closeDatabase();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private <T> T call(Call<T> call) throws EngineException {
        lock.readLock().lock();
        try {
            return call.callDatabase(openDatabase());
        } catch (RocksDBException e) {
            throw new EngineException(directory + ": " + e.getMessage(), e);
        } finally {
            lock.readLock().unlock();
        }
    }

    private synchronized RocksDB openDatabase() throws RocksDBException {
        if (isClosed) {
            throw new IllegalStateException(directory + " is closed");
        }
        if (options == null) {
            RocksDB.loadLibrary();
            options = createOptions();
        }
        if (database == null) {
            database = RocksDB.open(options, directory.toString());
        }
        return database;
    }

    private synchronized void closeDatabase() {
        if (database != null) {
            database.close();
            database = null;
        }
    }

    private static Options createOptions() {
        // Compactions, in the pool LOW, and flushes, in the pool HIGH, yield to the event loops.
        Env.getDefault()
                .lowerThreadPoolCPUPriority(Priority.LOW)
                .lowerThreadPoolIOPriority(Priority.LOW)
                .lowerThreadPoolCPUPriority(Priority.HIGH);
        return new Options()
                // Only the single writer's insert keeps its position in the skip list.
                .setAllowConcurrentMemtableWrite(false)
                .setCreateIfMissing(true)
                .setWriteBufferSize(WRITE_BUFFER_SIZE_BYTES)
                .setMaxWriteBufferNumber(2)
                // A flush is only about 3 MiB. Merging more of them into a smaller level saves 40% of the writes.
                .setLevel0FileNumCompactionTrigger(12)
                .setLevel0SlowdownWritesTrigger(30)
                .setLevel0StopWritesTrigger(40)
                .setMaxBytesForLevelBase(64 << 20)
                .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                // One large write-back would delay the fsyncs of the Raft log on the same disk.
                .setBytesPerSync(1 << 20)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                // Partitioned indexes in the block cache keep the memory independent of the data's size.
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(new LRUCache(BLOCK_CACHE_SIZE_BYTES))
                        .setBlockSize(16 << 10)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setCacheIndexAndFilterBlocks(true));
    }
}
