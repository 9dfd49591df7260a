package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockRecord.Count;
import com.valmere.escrow.protocol.StockRecord.Details;
import com.valmere.escrow.store.wire.StockDetailsImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** The parts of the stock records that only counts and finds create. Their entries are immutable, so a snapshot copies one table. */
final class StockDetails {
    /** @param closedFound the found units that precede the last count, and use up the found limit until it is merged */
    record Entry(Details details, CountTime countTime, long closedFound) {
        static final Entry EMPTY = new Entry(Details.EMPTY, CountTime.NONE, 0);

        Entry withDetails(Details newDetails) {
            return new Entry(newDetails, countTime, closedFound);
        }

        Entry withCountTime(CountTime newCountTime) {
            return new Entry(details, newCountTime, closedFound);
        }

        Entry withClosedFound(long newClosedFound) {
            return new Entry(details, countTime, newClosedFound);
        }
    }

    private final Long2ObjectOpenHashMap<Entry> entryByKey = new Long2ObjectOpenHashMap<>();

    Entry getEntry(long itemKey) {
        return entryByKey.getOrDefault(itemKey, Entry.EMPTY);
    }

    void putEntry(long itemKey, Entry entry) {
        if (entry.equals(Entry.EMPTY)) {
            entryByKey.remove(itemKey);
        } else {
            entryByKey.put(itemKey, entry);
        }
    }

    void expireCounts(long position) {
        entryByKey.replaceAll((_, entry) -> {
            List<Count> counts = entry.details().counts();
            if (counts.isEmpty() || counts.getFirst().position() > position) {
                return entry;
            }
            return entry.withDetails(entry.details()
                    .withCounts(counts.stream()
                            .filter(count -> count.position() > position)
                            .toList()));
        });
    }

    void readFrom(CodedInputStream input) throws IOException {
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            StockDetailsImage image =
                    input.readMessage(StockDetailsImage.parser(), ExtensionRegistryLite.getEmptyRegistry());
            entryByKey.put(image.getKey(), decodeEntry(image));
        }
    }

    SnapshotPart captureSnapshot() {
        Long2ObjectOpenHashMap<Entry> copy = entryByKey.clone();
        return output -> {
            long[] keys = copy.keySet().toLongArray();
            Arrays.sort(keys);
            output.writeUInt32NoTag(keys.length);
            for (long key : keys) {
                output.writeMessageNoTag(encodeEntry(key, copy.get(key)));
            }
        };
    }

    private static StockDetailsImage encodeEntry(long itemKey, Entry entry) {
        Details details = entry.details();
        StockDetailsImage.Builder image = StockDetailsImage.newBuilder()
                .setKey(itemKey)
                .setCountedQuantity(details.countedQuantity())
                .setBookedFound(details.bookedFound())
                .setFindBook(details.bookedFound() > 0 ? details.findBook() : 0)
                .setOpenFound(details.openFound())
                .setFoundSinceCount(details.foundSinceCount())
                .setClosedFound(entry.closedFound())
                .setCountWallTimeMs(entry.countTime().wallTimeMs())
                .setCountTermStartMs(entry.countTime().termStartMs())
                .setCountMonotonicTimeMs(entry.countTime().monotonicTimeMs());
        for (Count count : details.counts()) {
            image.addCountsBuilder()
                    .setPosition(count.position())
                    .setTill(count.identity().till())
                    .setSequence(count.identity().sequence())
                    .setStampMs(count.stampMs())
                    .setQuantity(count.quantity())
                    .setDifference(count.difference());
        }
        return image.build();
    }

    private static Entry decodeEntry(StockDetailsImage image) {
        List<Count> counts = image.getCountsList().stream()
                .map(count -> new Count(
                        count.getPosition(),
                        new Identity(count.getTill().intern(), count.getSequence()),
                        count.getStampMs(),
                        count.getQuantity(),
                        count.getDifference()))
                .toList();
        Details details = new Details(
                counts,
                image.getCountedQuantity(),
                image.getBookedFound(),
                image.getBookedFound() > 0 ? image.getFindBook() : Details.EMPTY.findBook(),
                image.getOpenFound(),
                image.getFoundSinceCount());
        CountTime countTime =
                new CountTime(image.getCountWallTimeMs(), image.getCountTermStartMs(), image.getCountMonotonicTimeMs());
        return new Entry(details, countTime, image.getClosedFound());
    }
}
