package com.valmere.escrow.simulator;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** The bytes of one simulated file, and what they were at its last sync. Pages of zeros take no memory. */
final class FileContent {
    private static final int PAGE_SIZE_BYTES = 2048;
    private static final int SECTOR_SIZE_BYTES = 512;
    private static final byte[] ZERO_PAGE = new byte[PAGE_SIZE_BYTES];

    private final String identity;

    /** A page is never changed in place, so that copies and {@link #durablePages} can share it. */
    private final List<byte[]> pages = new ArrayList<>();

    /** The synced version of each page that has changed since. */
    private final Int2ObjectMap<byte[]> durablePages = new Int2ObjectAVLTreeMap<>();

    /** The pages that a failed sync has marked clean, so that no sync writes them until they change again. */
    private final IntSet skippedPageIndexes = new IntOpenHashSet();

    private long sizeBytes;
    private long durableSizeBytes;
    private long writeCount;
    private long unreadableOffset = -1;

    FileContent(String identity) {
        this.identity = identity;
    }

    String getIdentity() {
        return identity;
    }

    String getChangeStamp() {
        return identity + "@" + writeCount;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    FileContent copy(String newIdentity) {
        FileContent copy = new FileContent(newIdentity);
        copy.pages.addAll(pages);
        copy.writeCount = writeCount;
        copy.sizeBytes = sizeBytes;
        copy.durableSizeBytes = sizeBytes;
        return copy;
    }

    void read(long offset, ByteBuffer destination) {
        while (destination.hasRemaining()) {
            int pageOffset = (int) (offset % PAGE_SIZE_BYTES);
            int length = Math.min(destination.remaining(), PAGE_SIZE_BYTES - pageOffset);
            destination.put(getPage(getPageIndex(offset)), pageOffset, length);
            offset += length;
        }
    }

    void write(long offset, ByteBuffer source) {
        writeCount++;
        while (source.hasRemaining()) {
            int pageOffset = (int) (offset % PAGE_SIZE_BYTES);
            int length = Math.min(source.remaining(), PAGE_SIZE_BYTES - pageOffset);
            byte[] page = getPage(getPageIndex(offset)).clone();
            source.get(page, pageOffset, length);
            replacePage(getPageIndex(offset), Arrays.equals(page, ZERO_PAGE) ? ZERO_PAGE : page);
            offset += length;
            sizeBytes = Math.max(sizeBytes, offset);
        }
    }

    void truncate(long newSizeBytes) {
        if (newSizeBytes < sizeBytes) {
            clearFrom(newSizeBytes);
            sizeBytes = newSizeBytes;
        }
    }

    void sync() {
        durablePages.keySet().retainAll(skippedPageIndexes);
        durableSizeBytes = sizeBytes;
    }

    void failSync() {
        skippedPageIndexes.addAll(durablePages.keySet());
    }

    void makeUnreadable(long offset) {
        unreadableOffset = offset;
    }

    boolean isReadable(long offset, int lengthBytes) {
        return unreadableOffset < offset || unreadableOffset >= offset + lengthBytes;
    }

    /** Keeps no unsynced sector, all of them, or a random subset; and the old size, the new one, or one between. */
    void losePower(RandomGenerator random) {
        double survivalProbability = random.nextInt(3) / 2.0;
        durablePages.forEach((pageIndex, durablePage) -> {
            byte[] page = durablePage.clone();
            for (int offset = 0; offset < PAGE_SIZE_BYTES; offset += SECTOR_SIZE_BYTES) {
                if (random.nextDouble() < survivalProbability) {
                    System.arraycopy(getPage(pageIndex), offset, page, offset, SECTOR_SIZE_BYTES);
                }
            }
            pages.set(pageIndex, page);
        });
        sizeBytes = switch (random.nextInt(3)) {
            case 0 -> durableSizeBytes;
            case 1 -> sizeBytes;
            default ->
                random.nextLong(Math.min(sizeBytes, durableSizeBytes), Math.max(sizeBytes, durableSizeBytes) + 1);
        };
        clearFrom(sizeBytes);
        skippedPageIndexes.clear();
        sync();
    }

    /** Corrupts the medium, so the flip outlasts a power loss. */
    void flipBit(long bitOffset) {
        long offset = bitOffset / Byte.SIZE;
        byte[] page = getPage(getPageIndex(offset)).clone();
        page[(int) (offset % PAGE_SIZE_BYTES)] ^= (byte) (1 << (int) (bitOffset % Byte.SIZE));
        setPage(getPageIndex(offset), page);
    }

    private void clearFrom(long offset) {
        int firstIndex = getPageIndex(offset);
        for (int pageIndex = firstIndex; pageIndex < pages.size(); pageIndex++) {
            byte[] page = ZERO_PAGE;
            if (pageIndex == firstIndex) {
                page = pages.get(pageIndex).clone();
                Arrays.fill(page, (int) (offset % PAGE_SIZE_BYTES), PAGE_SIZE_BYTES, (byte) 0);
            }
            replacePage(pageIndex, page);
        }
    }

    private void replacePage(int pageIndex, byte[] page) {
        skippedPageIndexes.remove(pageIndex);
        durablePages.putIfAbsent(pageIndex, getPage(pageIndex));
        setPage(pageIndex, page);
    }

    private void setPage(int pageIndex, byte[] page) {
        while (pages.size() <= pageIndex) {
            pages.add(ZERO_PAGE);
        }
        pages.set(pageIndex, page);
    }

    private byte[] getPage(int pageIndex) {
        return pageIndex < pages.size() ? pages.get(pageIndex) : ZERO_PAGE;
    }

    private static int getPageIndex(long offset) {
        return Math.toIntExact(offset / PAGE_SIZE_BYTES);
    }
}
