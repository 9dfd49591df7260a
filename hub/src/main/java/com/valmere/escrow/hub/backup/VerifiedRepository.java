package com.valmere.escrow.hub.backup;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.RepositoryHeader;
import com.valmere.escrow.protocol.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A repository whose header names this chain. An object is a checksum of the rest, a format version, the repository's id, a
 * checksum of its key, and zstd-compressed content. Blocking and thread-safe.
 */
public record VerifiedRepository(BackupRepository repository, long repositoryId) {
    public static final String HEADER_KEY = "repository";

    private static final int VERSION = 1;
    private static final int PREFIX_SIZE_BYTES = 3 * Integer.BYTES + Long.BYTES;
    private static final int COMPRESSION_LEVEL = 1;

    /** Throws unless {@code repository} belongs to the chain. */
    public static VerifiedRepository open(BackupRepository repository, @Nullable String chainId, int shardCount)
            throws IOException {
        byte[] content = new VerifiedRepository(repository, 0).findObject(HEADER_KEY);
        if (content == null) {
            throw new IOException(
                    "the location holds no backup repository: the object '" + HEADER_KEY + "' is missing");
        }
        RepositoryHeader header = RepositoryHeader.parseFrom(content);
        if (!header.getChainId().equals(requireChainId(chainId))) {
            throw new IOException("the backup repository belongs to another chain");
        }
        if (header.getShardCount() != shardCount) {
            throw new IOException(
                    "the backup repository has " + header.getShardCount() + " shards, but the chain has " + shardCount);
        }
        return new VerifiedRepository(repository, header.getRepositoryId());
    }

    static VerifiedRepository openOrCreate(
            BackupRepository repository, @Nullable String chainId, int shardCount, long newRepositoryId)
            throws IOException {
        // Objects without a header are a damaged repository, which a new header would hide.
        if (repository.read(HEADER_KEY) == null && repository.list("shard-1/").isEmpty()) {
            RepositoryHeader header = RepositoryHeader.newBuilder()
                    .setChainId(requireChainId(chainId))
                    .setRepositoryId(newRepositoryId)
                    .setShardCount(shardCount)
                    .build();
            new VerifiedRepository(repository, 0).createObject(HEADER_KEY, header.toByteArray());
        }
        return open(repository, chainId, shardCount);
    }

    void requireHeader() throws IOException {
        new VerifiedRepository(repository, 0).readObject(HEADER_KEY);
    }

    /** Returns false if the object exists. */
    boolean createObject(String key, byte[] content) throws IOException {
        byte[] compressed = Zstd.compress(content, COMPRESSION_LEVEL);
        ByteBuffer object = ByteBuffer.allocate(PREFIX_SIZE_BYTES + compressed.length)
                .putInt(0)
                .putInt(VERSION)
                .putLong(repositoryId)
                .putInt(computeKeyChecksum(key))
                .put(compressed);
        return repository.createIfAbsent(
                key, object.putInt(0, computeChecksum(object.array())).array());
    }

    /** Throws if the object is missing or damaged. */
    byte[] readObject(String key) throws IOException {
        byte[] content = findObject(key);
        if (content == null) {
            throw new IOException("the backup repository is incomplete: " + key + " is missing");
        }
        return content;
    }

    private byte @Nullable [] findObject(String key) throws IOException {
        byte[] bytes = repository.read(key);
        if (bytes == null) {
            return null;
        }
        ByteBuffer object = ByteBuffer.wrap(bytes);
        if (bytes.length < PREFIX_SIZE_BYTES || object.getInt() != computeChecksum(bytes)) {
            throw new IOException("the backup repository is damaged: " + key + " fails its checksum");
        }
        int version = object.getInt();
        if (version != VERSION) {
            throw new IOException(key + " has format version " + version + ", but this release reads " + VERSION);
        }
        if (object.getLong() != repositoryId || object.getInt() != computeKeyChecksum(key)) {
            throw new IOException("the backup repository is damaged: " + key
                    + " was written under another key, or to another repository");
        }
        byte[] compressed = Arrays.copyOfRange(bytes, PREFIX_SIZE_BYTES, bytes.length);
        return Zstd.decompress(compressed, Math.toIntExact(Zstd.getFrameContentSize(compressed)));
    }

    private static String requireChainId(@Nullable String chainId) throws IOException {
        if (chainId == null || chainId.isEmpty()) {
            throw new IOException("the backup in node.json has no chain_id; export the host's files again");
        }
        return chainId;
    }

    private static int computeKeyChecksum(String key) {
        return Checksums.computeChecksum(ByteString.copyFromUtf8(key));
    }

    private static int computeChecksum(byte[] object) {
        return Checksums.computeChecksum(object, Integer.BYTES, object.length - Integer.BYTES);
    }
}
