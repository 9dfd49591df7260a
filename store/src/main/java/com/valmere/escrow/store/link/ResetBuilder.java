package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Reset;
import com.valmere.escrow.protocol.wire.ResetRequest;
import com.valmere.escrow.store.log.Effects;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Slices;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Computes a store's {@link Reset} for one shard: the slices that, with the events after the shard's merged position, give
 * the current ones. The constructor copies the state on the event loop, so {@link #buildFragments} may run in the background.
 */
final class ResetBuilder {
    static final int MAX_ENTRY_COUNT = 16_000;

    /** A sku, a block, an intent or a compensation takes about this many times the bytes and the work of a slice. */
    private static final int LARGE_ENTRY_WEIGHT = 8;

    private final int shard;
    private final int shardCount;
    private final long mergedPosition;
    private final ResetRequest request;
    private final LogReader reader;
    private final Effects effects;
    private final Long2LongOpenHashMap exclusiveParts = new Long2LongOpenHashMap();
    private final Long2LongOpenHashMap standbyParts = new Long2LongOpenHashMap();
    private final List<String> skus = new ArrayList<>();
    private final List<ItemBlock> blocks;
    private final List<CompensationCopy> compensations;
    private final Map<Long, List<Intent>> intentsByKey = new HashMap<>();
    private final List<Intent> acceptedIntents = new ArrayList<>();
    private final LongOpenHashSet pendingPositions = new LongOpenHashSet();
    private final List<Intent> pendingIssues = new ArrayList<>();
    private final List<Reset.Builder> fragments = new ArrayList<>();
    private int entryCount;

    /** @param reply has the shard's request */
    ResetBuilder(StoreState state, Reply reply) {
        this.shard = reply.getShard();
        this.shardCount = state.getShardCount();
        this.mergedPosition = reply.getMergedPosition();
        this.request = reply.getResetRequest();
        this.reader = state.getLog().createReader();
        this.effects = state.getEffects();
        this.blocks = state.getSession(shard).listBlocks();
        this.compensations = state.getSession(shard).getCompensationLog().listCopiesFrom(mergedPosition);
        state.getBlockedBalances().listKeys().stream()
                .filter(key -> Keys.getShard(key, shardCount) == shard)
                .forEach(key -> acceptedIntents.add(
                        Intent.newBuilder().setKey(key).setIsBlock(true).build()));
        state.getIntents().getIntents().forEach(intent -> pendingPositions.add(intent.getPosition()));
        Slices slices = state.getSlices();
        int itemCount = state.getCatalog().getItemCount(shard);
        slices.streamKeys(shard, shardCount, itemCount)
                .forEach(key -> addParts(key, slices.getExclusive(key), slices.getStandby(key)));
        for (int index = request.getCatalogSize(); request.getIsLossy() && index < itemCount; index++) {
            skus.add(state.getCatalog().getSku(Keys.ofItem(index, shard, shardCount)));
        }
    }

    /** Returns at least one fragment. The result is equal on every node, for as long as the session is partitioned. */
    List<Reset> buildFragments() throws IOException {
        Effects.Sink sink = this::subtractEffect;
        reader.scanRecords(mergedPosition, reader.getEndPosition(), record -> {
            effects.forEachSum(record, sink);
            if (request.getIsLossy()) {
                collectIntent(record);
            }
            return true;
        });
        fragments.add(Reset.newBuilder());
        for (int i = 0; i < skus.size(); i++) {
            Reset.Builder fragment = reserveEntry(LARGE_ENTRY_WEIGHT);
            if (!fragment.hasCatalogPage()) {
                fragment.getCatalogPageBuilder().setFirstIndex(request.getCatalogSize() + i);
            }
            fragment.getCatalogPageBuilder().addSkus(skus.get(i));
        }
        blocks.forEach(block -> reserveEntry(LARGE_ENTRY_WEIGHT).addBlocks(block));
        acceptedIntents.forEach(intent -> reserveEntry(LARGE_ENTRY_WEIGHT).addAcceptedIntents(intent));
        pendingIssues.forEach(intent -> reserveEntry(LARGE_ENTRY_WEIGHT).addPendingIssues(intent));
        compensations.forEach(copy -> reserveEntry(LARGE_ENTRY_WEIGHT).addCompensations(copy));
        addSlices();
        return numberFragments();
    }

    private void subtractEffect(Effects.Sum sum, long key, long quantity) {
        if (Keys.getShard(key, shardCount) != shard) {
            return;
        }
        switch (sum) {
            case SPENT, SPENT_STOCK, RELEASED -> addParts(key, quantity, 0);
            case RETAINED -> addParts(key, -quantity, 0);
            case STANDBY_CHANGE -> addParts(key, quantity, -quantity);
            default -> {}
        }
    }

    private void addParts(long key, long exclusive, long standby) {
        if (exclusive != 0) {
            exclusiveParts.addTo(key, exclusive);
        }
        if (standby != 0) {
            standbyParts.addTo(key, standby);
        }
    }

    /** The shard has decided the intents through its merged position, and would decide the later ones as expired. */
    private void collectIntent(LogRecord record) {
        if (record.hasIntent() && Keys.getShard(record.getIntent().getKey(), shardCount) == shard) {
            Intent intent = record.getIntent();
            intentsByKey
                    .computeIfAbsent(intent.getKey(), _ -> new ArrayList<>())
                    .add(intent);
            if (pendingPositions.contains(intent.getPosition())
                    && Keys.isGiftCard(intent.getKey())
                    && !intent.getIsPreprinted()) {
                pendingIssues.add(intent);
            }
        } else if (record.hasOutcome() && !record.getOutcome().hasRefusal()) {
            EncodedRequest accepted = record.getOutcome().getRequest();
            if (accepted.getType() == EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE
                    || accepted.getType() == EncodedRequest.Type.TYPE_ACCOUNT_SIGNUP) {
                acceptIntent(
                        accepted.hasGiftCard() ? accepted.getGiftCard().getKey() : accepted.getAccountKey(),
                        OperationFingerprints.computeRequestHash(RequestCodec.decodeRequest(accepted)));
            }
        }
    }

    /** Several tills may have tried to create one key. An intent of an earlier version has no hash. */
    private void acceptIntent(long key, long signupHash) {
        intentsByKey.getOrDefault(key, List.of()).reversed().stream()
                .filter(intent -> intent.getSignupHash() == signupHash || intent.getSignupHash() == 0)
                .findFirst()
                .ifPresent(acceptedIntents::add);
    }

    private void addSlices() {
        LongOpenHashSet keys = new LongOpenHashSet(exclusiveParts.keySet());
        keys.addAll(standbyParts.keySet());
        LongArrayList sortedKeys = new LongArrayList(keys);
        sortedKeys.unstableSort(Long::compareUnsigned);
        for (long key : sortedKeys) {
            long standby = standbyParts.get(key);
            long slice = exclusiveParts.get(key) + standby;
            if (slice != 0 || standby != 0) {
                reserveEntry(1).addKeys(key).addSlices(slice).addStandbyParts(standby);
            }
        }
    }

    /** Returns the fragment that takes the next entry. */
    private Reset.Builder reserveEntry(int weight) {
        if (entryCount + weight > MAX_ENTRY_COUNT) {
            fragments.add(Reset.newBuilder());
            entryCount = 0;
        }
        entryCount += weight;
        return fragments.getLast();
    }

    private List<Reset> numberFragments() {
        CRC32C checksum = new CRC32C();
        fragments.forEach(fragment -> checksum.update(
                fragment.setMergedPosition(mergedPosition).build().toByteArray()));
        List<Reset> numbered = new ArrayList<>();
        for (Reset.Builder fragment : fragments) {
            numbered.add(fragment.setFragment(Fragment.newBuilder()
                            .setIndex(numbered.size())
                            .setCount(fragments.size())
                            .setChecksum((int) checksum.getValue()))
                    .build());
        }
        return numbered;
    }
}
