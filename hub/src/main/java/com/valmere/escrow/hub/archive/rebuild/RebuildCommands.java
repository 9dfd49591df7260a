package com.valmere.escrow.hub.archive.rebuild;

import com.valmere.escrow.hub.archive.audit.HistorySums;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.SumPage.Kind;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreSeed;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives each shard's {@link RebuildStore} command from a lost store's archived history. Blocking; used once. */
final class RebuildCommands {
    private final List<SessionView> sessions;
    private final StoreSeed seed;
    private final int store;
    private final int homeShard;
    private final HistorySums unreportedSums = new HistorySums();
    private final List<SupplierCharge> charges = new ArrayList<>();
    private final List<Intent> acceptedIntents = new ArrayList<>();

    /** {@code sessions} are the store's, in shard order. {@code seed} lacks its tills. */
    RebuildCommands(List<SessionView> sessions, StoreSeed seed) {
        this.sessions = sessions;
        this.seed = seed;
        this.store = sessions.getFirst().getStore();
        this.homeShard = Keys.getHomeShard(store, sessions.size());
    }

    /** Returns the commands in shard order. */
    List<RebuildStore> readHistory(ArchiveStorage storage, List<Extent> extents) throws IOException {
        for (Extent extent : extents.subList(findFirstUnreportedIndex(storage, extents), extents.size())) {
            storage.openExtent(extent, 0).forEachRemaining(this::addOperation);
        }
        StoreSeed.Builder fullSeed =
                seed.toBuilder().addAllTills(Block.listHighestSequences(storage.readHeaders(extents)));
        List<HistorySums> sumsByShard =
                Stream.generate(HistorySums::new).limit(sessions.size()).toList();
        unreportedSums.addToShards(sumsByShard);
        return IntStream.rangeClosed(1, sessions.size())
                .mapToObj(shard -> RebuildStore.newBuilder()
                        .setSeed(fullSeed)
                        .setFinalReport(createReport(shard, sumsByShard.get(shard - 1)))
                        .build())
                .toList();
    }

    /**
     * Returns the last extent with a connected operation that every shard has. A store releases its queued charges
     * before it records such an operation, so nothing in an earlier extent is unreported.
     */
    private int findFirstUnreportedIndex(ArchiveStorage storage, List<Extent> extents) throws IOException {
        long minCursor =
                sessions.stream().mapToLong(SessionView::getCursor).min().orElseThrow();
        for (int index = extents.size() - 1; index > 0; index--) {
            if (extents.get(index).afterPosition() >= minCursor) {
                continue;
            }
            BlockDecoder decoder = storage.openExtent(extents.get(index), 0);
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                if (recorded.position() <= minCursor && recorded.mode() == Mode.CONNECTED) {
                    return index;
                }
            }
        }
        return 0;
    }

    private void addOperation(RecordedOperation recorded) {
        unreportedSums.addOperation(
                recorded, key -> recorded.position() > getCursor(Keys.getShard(key, sessions.size())));
        TillRequest request = recorded.request();
        if (request.operation() instanceof Operation.AccountSignup signup) {
            addIntent(recorded.position(), signup.accountKey(), 0);
        } else if (request.operation() instanceof Operation.GiftCardIssue(Operation.GiftCardAmount card)) {
            addIntent(recorded.position(), card.key(), card.amount());
        }
        // A charge that was queued may have been waiting ever since. The shard drops those that it already has.
        if (request.operation() instanceof Operation.SupplierCharge charge
                && (recorded.mode() != Mode.CONNECTED || recorded.position() >= getCursor(homeShard))) {
            SupplierCharge.Builder builder = SupplierCharge.newBuilder()
                    .setPosition(recorded.position())
                    .setTill(request.identity().till())
                    .setSequence(request.identity().sequence())
                    .setSupplier(charge.supplier())
                    .setAmount(charge.amount());
            Optional.ofNullable(request.reference()).ifPresent(builder::setReference);
            Optional.ofNullable(request.businessDate()).ifPresent(builder::setBusinessDate);
            charges.add(builder.build());
        }
    }

    /** A ledger that was restored from a backup lacks the accounts and cards that it created afterwards. */
    private void addIntent(long position, long key, long amount) {
        if (position > getCursor(Keys.getShard(key, sessions.size()))) {
            acceptedIntents.add(Intent.newBuilder()
                    .setPosition(position)
                    .setKey(key)
                    .setAmount(amount)
                    .build());
        }
    }

    private Report createReport(int shard, HistorySums sums) {
        KeySumsBuilder keySums = new KeySumsBuilder();
        sums.getSums(Kind.KIND_SOLD).forEach((key, sold) -> {
            keySums.addSpent(key, Math.max(0, sold));
            keySums.addCredited(key, Math.max(0, -sold));
            keySums.addUnsold(key, Math.max(0, -sold));
        });
        sums.getSums(Kind.KIND_CHANGE).forEach((key, change) -> {
            keySums.addCredited(key, Math.max(0, change));
            keySums.addSpent(key, Math.max(0, -change));
            keySums.addUnsold(key, Keys.isItem(key) ? Math.max(0, -change) : 0);
        });
        return Report.newBuilder()
                .setStore(store)
                .setShard(shard)
                .setStartPosition(getCursor(shard))
                .setEndPosition(seed.getPosition())
                .setSums(keySums.build())
                .addAllIntents(acceptedIntents.stream()
                        .filter(intent -> Keys.getShard(intent.getKey(), sessions.size()) == shard)
                        .toList())
                .addAllSupplierCharges(shard == homeShard ? charges : List.of())
                .build();
    }

    private long getCursor(int shard) {
        return sessions.get(shard - 1).getCursor();
    }
}
