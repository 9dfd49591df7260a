package com.valmere.escrow.hub.archive.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A directory with one block a file, named {@code <store>-<after position>.block}. Blocking, and thread-safe if one
 * thread at a time writes a store's files.
 *
 * <p>A file is replaced atomically, and only by a block with the same start. The names are the whole index.
 */
final class BlockFiles {
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{1,5})-(\\d{1,18})\\.block");
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private final Disk directory;

    BlockFiles(Disk directory) {
        this.directory = directory;
    }

    /** Deletes unfinished files, makes the others durable, and returns their start positions by store. */
    Int2ObjectSortedMap<LongSortedSet> recoverIndex() throws IOException {
        Int2ObjectSortedMap<LongSortedSet> startsByStore = new Int2ObjectAVLTreeMap<>();
        for (String name : directory.listFiles()) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                startsByStore
                        .computeIfAbsent(Integer.parseInt(matcher.group(1)), _ -> new LongAVLTreeSet())
                        .add(Long.parseLong(matcher.group(2)));
            } else if (name.endsWith(TEMPORARY_SUFFIX)) {
                directory.delete(name);
            }
        }
        directory.syncDirectory();
        return startsByStore;
    }

    /** Returns once the block is durable. */
    void writeBlock(Block block) throws IOException {
        String name = formatName(block.getStore(), block.getAfterPosition());
        DiskFiles.replaceFile(
                directory,
                name,
                name + TEMPORARY_SUFFIX,
                file -> file.write(0, block.getBytes().asReadOnlyByteBuffer()));
    }

    /** Excludes {@link #openExisting}, which would create the file again if it were deleted after the check. */
    synchronized void deleteBlock(int store, long afterPosition) throws IOException {
        directory.delete(formatName(store, afterPosition));
    }

    void syncDeletions() throws IOException {
        directory.syncDirectory();
    }

    Block readBlock(int store, long afterPosition) throws IOException {
        try (DiskFile file = openExisting(store, afterPosition)) {
            Block block = Block.parse(readPrefix(file, Block.MAX_SIZE_BYTES));
            checkName(block.getHeader(), store, afterPosition);
            return block;
        }
    }

    BlockHeader readHeader(int store, long afterPosition) throws IOException {
        try (DiskFile file = openExisting(store, afterPosition)) {
            int bodyOffset = Block.parseBodyOffset(readPrefix(file, Block.PREFIX_SIZE_BYTES));
            BlockHeader header = Block.parseHeader(readPrefix(file, bodyOffset));
            checkName(header, store, afterPosition);
            return header;
        }
    }

    private static ByteString readPrefix(DiskFile file, int maxSizeBytes) throws IOException {
        return UnsafeByteOperations.unsafeWrap(DiskFiles.readPrefix(file, maxSizeBytes));
    }

    private synchronized DiskFile openExisting(int store, long afterPosition) throws IOException {
        String name = formatName(store, afterPosition);
        if (!directory.exists(name)) {
            throw new MalformedBlockException(name + " is missing");
        }
        return directory.openFile(name);
    }

    private static void checkName(BlockHeader header, int store, long afterPosition) throws MalformedBlockException {
        if (header.getStore() != store || header.getAfterPosition() != afterPosition) {
            throw new MalformedBlockException(formatName(store, afterPosition) + " holds the block of "
                    + formatName(header.getStore(), header.getAfterPosition()));
        }
    }

    private static String formatName(int store, long afterPosition) {
        return store + "-" + afterPosition + ".block";
    }
}
