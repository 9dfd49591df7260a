package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.CountDifference;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Continues the stock of the version 3 snapshots that {@link LedgerFormatTest} describes. */
class MigratedStockTest {
    /** @param feed the entries that release 0.3.0 listed */
    private record MigratedShard(Shard shard, List<FeedEntry> feed) {}

    @Test
    void theReversalOfAMigratedAdjustmentIsRefused() throws IOException {
        int refusedCount = 0;
        for (MigratedShard migrated : migrateShards()) {
            for (FeedEntry entry : migrated.feed()) {
                Adjustment original = entry.getAdjustment();
                if (original.getIdempotencyKey().isEmpty() || original.getStore() != 0) {
                    continue;
                }
                CommandResult.Builder result = migrated.shard()
                        .stock
                        .adjustItem(
                                Adjustment.newBuilder()
                                        .setSku(original.getSku())
                                        .setIdempotencyKey("reversal-" + refusedCount++)
                                        .setReverses(original.getIdempotencyKey())
                                        .build(),
                                1);

                assertThat(result.getStatus()).isEqualTo(CommandResult.Status.STATUS_CONFLICT);
                assertThat(result.getDetail()).containsAnyOf("from before the upgrade", "adjusted total beyond");
            }
        }
        assertThat(refusedCount).isPositive();
    }

    @Test
    void aGainDoesNotEndAMigratedLaunch() throws IOException {
        int launchCount = 0;
        for (MigratedShard migrated : migrateShards()) {
            Shard shard = migrated.shard();
            Session session = shard.sessions.find(1);
            for (int index = 0; session != null && index < shard.table.getItemCount(); index++) {
                Item item = shard.table.getItem(index);
                if (item.isLaunch() && item.isAdjusted()) {
                    shard.stock.applySum(
                            item, session, createGain(item, shard.stock.getLastAdjustmentStamp() + 1_000), false);

                    assertThat(item.isLaunch()).as("item %d", item.getKey()).isTrue();
                    launchCount++;
                }
            }
        }
        assertThat(launchCount).isPositive();
    }

    private static KeySum createGain(Item item, long stampMs) {
        KeySum sum = new KeySum();
        sum.key = item.getKey();
        sum.isCarried = true;
        sum.countTotal = 1;
        sum.differences = List.of(CountDifference.newBuilder()
                .setKey(item.getKey())
                .setStampMs(stampMs)
                .setGain(10)
                .build());
        return sum;
    }

    private static List<MigratedShard> migrateShards() throws IOException {
        List<MigratedShard> shards = new ArrayList<>();
        for (LedgerFormatTest.GoldenShard golden : LedgerFormatTest.readShards("snapshots-v3.gz")) {
            Shard shard = new Shard(golden.shard(), golden.shardCount(), golden.openRecordFile());
            LedgerSnapshot.restore(shard, new ByteArrayInputStream(golden.snapshot()));
            List<FeedEntry> feed = golden.resultByQuery().values().stream()
                    .flatMap(result -> result.getFeedEntriesList().stream())
                    .toList();
            shards.add(new MigratedShard(shard, feed));
        }
        return shards;
    }
}
