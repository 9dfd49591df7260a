package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockRecord;
import com.valmere.escrow.store.state.StockDetails.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StockDetailsTest {
    private static final int ITEM_COUNT = 40;

    /** The second replica restarts from its snapshots, and so applies each expiry at another time. */
    @Test
    void lazyExpiryGivesTheEntriesAndSnapshotsOfImmediateExpiry() throws IOException {
        Random random = new Random(1);
        Entry[] expectedEntries = new Entry[ITEM_COUNT];
        Arrays.fill(expectedEntries, Entry.EMPTY);
        StockDetails details = new StockDetails();
        StockDetails restartedDetails = new StockDetails();
        for (int position = 100; position < 20_000; position++) {
            int key = random.nextInt(ITEM_COUNT);
            assertThat(details.getEntry(key)).isEqualTo(expectedEntries[key]);
            assertThat(restartedDetails.getEntry(key)).isEqualTo(expectedEntries[key]);
            expectedEntries[key] = applyRandomEvent(random, key, position, expectedEntries[key]);
            details.putEntry(key, expectedEntries[key]);
            restartedDetails.putEntry(key, expectedEntries[key]);
            if (random.nextInt(15) == 0) {
                long expiredPosition = position - 50L;
                details.expireSteps(expiredPosition);
                restartedDetails.expireSteps(expiredPosition);
                Arrays.setAll(expectedEntries, index -> expireSteps(expectedEntries[index], expiredPosition));
            }
            if (random.nextInt(30) == 0) {
                byte[] snapshot = writeSnapshot(restartedDetails);
                assertThat(writeSnapshot(details)).isEqualTo(snapshot);
                assertThat(CodedInputStream.newInstance(snapshot).readUInt32())
                        .isEqualTo(Arrays.stream(expectedEntries)
                                .filter(entry -> !entry.equals(Entry.EMPTY))
                                .count());
                restartedDetails = new StockDetails();
                restartedDetails.readFrom(CodedInputStream.newInstance(snapshot));
            }
        }
    }

    @Test
    void writesOfOneItemFreeTheExpiredStepsOfAllOthers() {
        Random random = new Random(1);
        StockDetails details = new StockDetails();
        for (int position = 1; position <= 4_000; position++) {
            int key = position % ITEM_COUNT;
            details.putEntry(key, applyRandomEvent(random, key, position, details.getEntry(key)));
        }
        assertThat(details.exceedsSize(20_000)).isTrue();

        details.expireSteps(4_000);
        for (int position = 4_001; position <= 4_000 + ITEM_COUNT; position++) {
            details.putEntry(0, applyRandomEvent(random, 0, position, details.getEntry(0)));
            details.getEntry(1);
        }

        assertThat(details.exceedsSize(4_000)).isFalse();
        assertThat(details.exceedsSize(0)).as("the sweep has ended").isTrue();
    }

    private static Entry applyRandomEvent(Random random, long key, long position, Entry entry) {
        long book = random.nextInt(-1, 6);
        StockRecord record = new StockRecord(key, book, book, 0, entry.details());
        switch (random.nextInt(5)) {
            case 0 ->
                record.applyCount(
                        new StockHistory.Count(
                                position,
                                new Identity("till-" + random.nextInt(2), position),
                                position,
                                random.nextInt(5),
                                0),
                        0,
                        _ -> {});
            case 1 -> record.applyFind(2, random.nextInt(3), _ -> {});
            case 2 -> record.applyFill(random.nextInt(1, 3), _ -> {});
            default -> record.applyVoidableMovement(position, random.nextInt(-3, 9), _ -> {});
        }
        return entry.withDetails(record.getDetails());
    }

    private static Entry expireSteps(Entry entry, long position) {
        return entry.withDetails(
                entry.details().withHistory(entry.details().history().expireSteps(position)));
    }

    private static byte[] writeSnapshot(StockDetails details) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        details.captureSnapshot().writeTo(output);
        output.flush();
        return bytes.toByteArray();
    }
}
