package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.bench.load.Measurements;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the least that a replicated commit costs on this machine. A client sends a record to a leader thread, which
 * sends it to two followers; all three overwrite a preallocated file and call fdatasync; the leader answers after its
 * own call and the first follower's. All over loopback TCP, without parsing, TLS or state.
 */
public final class CommitFloor {
    private static final int RECORD_BYTES = 256;
    private static final int LOG_BYTES = 4 << 20;
    private static final int WARMUP_COMMIT_COUNT = 2_000;

    private interface Role {
        void run() throws IOException;
    }

    private record Link(SocketChannel upstream, SocketChannel downstream) implements AutoCloseable {
        static Link open() throws IOException {
            try (ServerSocketChannel server = ServerSocketChannel.open()) {
                server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                return new Link(
                        SocketChannel.open(server.getLocalAddress()).setOption(StandardSocketOptions.TCP_NODELAY, true),
                        server.accept().setOption(StandardSocketOptions.TCP_NODELAY, true));
            }
        }

        @Override
        public void close() throws IOException {
            try (upstream) {
                downstream.close();
            }
        }
    }

    private CommitFloor() {}

    /** Returns the open-loop latencies of Poisson arrivals, as those of sales. */
    public static Measurements measureLatencies(
            Path workDirectory, double commitsPerSecond, Duration duration, long seed) throws IOException {
        try (ScratchDirectory directory = ScratchDirectory.createIn(workDirectory);
                ExecutorService threads = Executors.newCachedThreadPool();
                Link client = Link.open();
                Link first = Link.open();
                Link second = Link.open()) {
            List<SocketChannel> followers = List.of(first.upstream(), second.upstream());
            startRole(threads, client, () -> runLeader(directory.path().resolve("1"), client.downstream(), followers));
            startRole(threads, client, () -> runFollower(directory.path().resolve("2"), first.downstream()));
            startRole(threads, client, () -> runFollower(directory.path().resolve("3"), second.downstream()));
            return runClient(client.upstream(), 1e9 / commitsPerSecond, duration, new SplittableRandom(seed));
        }
    }

    /** A role ends when its link closes. If it fails earlier, closing the client's link fails the measurement. */
    private static void startRole(ExecutorService threads, Link client, Role role) {
        threads.submit(() -> {
            try (client) {
                role.run();
            }
            return null;
        });
    }

    private static Measurements runClient(
            SocketChannel leader, double meanIntervalNs, Duration duration, SplittableRandom random)
            throws IOException {
        ByteBuffer record = ByteBuffer.allocateDirect(RECORD_BYTES);
        for (int i = 0; i < WARMUP_COMMIT_COUNT; i++) {
            leader.write(record.clear());
            readRecord(leader, record);
        }
        Measurements measurements = new Measurements();
        long startNs = System.nanoTime();
        for (long dueNs = startNs; dueNs - startNs < duration.toNanos(); ) {
            while (dueNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(dueNs - System.nanoTime());
            }
            leader.write(record.clear());
            readRecord(leader, record);
            measurements.recordLatency(Measurements.Latency.SALE, System.nanoTime() - dueNs);
            dueNs += Math.round(meanIntervalNs * random.nextExponential());
        }
        return measurements;
    }

    private static void runLeader(Path file, SocketChannel client, List<SocketChannel> followers) throws IOException {
        ByteBuffer record = ByteBuffer.allocateDirect(RECORD_BYTES);
        ByteBuffer acknowledgements = ByteBuffer.allocateDirect(RECORD_BYTES);
        try (FileChannel log = createLog(file);
                Selector selector = Selector.open()) {
            for (SocketChannel follower : followers) {
                follower.configureBlocking(false).register(selector, SelectionKey.OP_READ, 0L);
            }
            long quorumCount = 0;
            for (long commitCount = 1; ; commitCount++) {
                readRecord(client, record);
                for (SocketChannel follower : followers) {
                    follower.write(record.clear());
                }
                appendRecord(log, record, commitCount);
                while (quorumCount < commitCount) {
                    selector.select();
                    for (SelectionKey key : selector.selectedKeys()) {
                        long count = (Long) key.attachment()
                                + readBytes((SocketChannel) key.channel(), acknowledgements.clear());
                        key.attach(count);
                        quorumCount = Math.max(quorumCount, count);
                    }
                    selector.selectedKeys().clear();
                }
                client.write(record.clear());
            }
        }
    }

    /** Acknowledges each record with one byte. */
    private static void runFollower(Path file, SocketChannel leader) throws IOException {
        ByteBuffer record = ByteBuffer.allocateDirect(RECORD_BYTES);
        try (FileChannel log = createLog(file)) {
            for (long commitCount = 1; ; commitCount++) {
                readRecord(leader, record);
                appendRecord(log, record, commitCount);
                leader.write(record.clear().limit(1));
            }
        }
    }

    /** Writes the file page by page, so that a later write dirties one page and no metadata. */
    private static FileChannel createLog(Path file) throws IOException {
        FileChannel log = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        ByteBuffer page = ByteBuffer.allocate(4_096);
        while (log.position() < LOG_BYTES) {
            log.write(page.clear());
        }
        log.force(true);
        return log;
    }

    private static void appendRecord(FileChannel log, ByteBuffer record, long index) throws IOException {
        log.write(record.clear(), index * RECORD_BYTES % LOG_BYTES);
        log.force(false);
    }

    private static void readRecord(SocketChannel channel, ByteBuffer record) throws IOException {
        for (record.clear(); record.hasRemaining(); ) {
            readBytes(channel, record);
        }
    }

    private static int readBytes(SocketChannel channel, ByteBuffer buffer) throws IOException {
        int byteCount = channel.read(buffer);
        if (byteCount < 0) {
            throw new IOException("a thread of the floor measurement has stopped");
        }
        return byteCount;
    }
}
