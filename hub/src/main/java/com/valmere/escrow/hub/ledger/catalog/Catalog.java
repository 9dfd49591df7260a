package com.valmere.escrow.hub.ledger.catalog;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.allocation.AllocationPolicy;
import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.session.DirectiveQueue;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.ItemLabel;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.PendingDirective;
import com.valmere.escrow.hub.wire.Unit;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.CatalogSegment;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.SessionMode;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The names of the shard's items and which are blocked, and how both reach the stores. Items are never removed. */
public final class Catalog {
    public static final int ABSENT = -1;

    private final EscrowTable table;
    private final Sessions sessions;
    private final Grants grants;
    private final AllocationPolicy policy;
    private final FoundLimitPublisher foundLimits;
    private final List<ItemLabel> labels = new ArrayList<>();
    private final Object2IntOpenHashMap<String> indexByCanonicalSku = new Object2IntOpenHashMap<>();
    private final LongSortedSet blockedKeys = new LongAVLTreeSet();
    /** For each unblocked item, the stores whose unmerged sales may be from the time of its block. */
    private final Long2ObjectSortedMap<BitSet> unmergedStoresByUnblockedKey = new Long2ObjectAVLTreeMap<>();

    private final SegmentCache segments = new SegmentCache();
    private final Map<String, String> claimedSkuByPrimarySku = new LinkedHashMap<>();
    private boolean hasEverBlocked;
    private long blockStamp;

    public Catalog(EscrowTable table, Sessions sessions, Grants grants, FoundLimitPublisher foundLimits) {
        this.table = table;
        this.sessions = sessions;
        this.grants = grants;
        this.policy = grants.policy();
        this.foundLimits = foundLimits;
    }

    public @Nullable Item findItem(String sku) {
        int index = findItemIndex(sku);
        return index == ABSENT ? null : table.getItem(index);
    }

    /** Returns the item's index in the table, or {@link #ABSENT}. */
    public int findItemIndex(String sku) {
        return indexByCanonicalSku.getOrDefault(Skus.canonicalize(sku), ABSENT);
    }

    /**
     * Returns the form under which the UPC {@code sku} must be created: the first one that was claimed. Its forms belong to
     * different shards, so the shard of its UPC-A decides.
     */
    public String claimSku(String sku) {
        String primarySku = Skus.getPrimarySku(sku);
        return findItem(primarySku) != null ? primarySku : claimedSkuByPrimarySku.computeIfAbsent(primarySku, _ -> sku);
    }

    public ItemLabel getLabel(Item item) {
        return labels.get(item.getIndex());
    }

    /** Replaces an item's label with one that has the same sku. */
    void setLabel(Item item, ItemLabel label) {
        labels.set(item.getIndex(), label);
        item.setFlag(Escrow.Flag.WEIGHED, label.getUnit() == Unit.UNIT_GRAM);
    }

    /** Adds an item without stock. The same command must call {@link #publishItems}. */
    Item addItem(ItemLabel label) {
        addLabel(label);
        claimedSkuByPrimarySku.remove(Skus.canonicalize(label.getSku()));
        Item item = table.addItem();
        setLabel(item, label);
        return item;
    }

    /** Sends the items from {@code firstIndex} on to every live store, each with an even share of its stock. */
    void publishItems(int firstIndex) {
        int endIndex = table.getItemCount();
        List<Session> grantees = sessions.getGrantees();
        for (int index = firstIndex; index < endIndex; index++) {
            Item item = table.getItem(index);
            item.setInitialShare(policy.getEvenShare(item), grantees.size());
            spreadExtraUnits(item, grantees);
            item.setTrimBalance(item.getBalance());
        }
        for (Session session : grantees) {
            session.getSharedItems().set(firstIndex, endIndex);
            session.getDirectives().addCatalogPages(firstIndex, endIndex);
        }
        foundLimits.publishRange(firstIndex, endIndex);
    }

    /** Gives the remainder of an even split to consecutive stores, which differ from item to item. */
    private void spreadExtraUnits(Item item, List<Session> grantees) {
        int count = Math.min(policy.getExtraUnitCount(item), grantees.size());
        if (count > 0) {
            int firstIndex = Math.floorMod(HashCommon.murmurHash3(item.getKey()), grantees.size());
            int lastIndex = (firstIndex + count - 1) % grantees.size();
            item.setExtraUnitStores(
                    grantees.get(firstIndex).getStore(), grantees.get(lastIndex).getStore(), count);
        }
    }

    /** Has each fence send the blocked items, because a store may hold a block that a restore has lost. */
    public void assumeBlocksSent() {
        hasEverBlocked = true;
    }

    /** Sends a store that begins an epoch the items that it lacks, and the blocked items. */
    public void catchUp(Session session, int storeCatalogSize) {
        // Stores with different catalog sizes share the segments of aligned pages.
        int pageSize = session.hasStockRecords() ? DirectiveQueue.MAX_ENTRY_COUNT : 1;
        int alignedIndex = Math.min(Math.ceilDiv(storeCatalogSize, pageSize) * pageSize, table.getItemCount());
        session.getDirectives().addCatalogPages(storeCatalogSize, alignedIndex);
        session.getDirectives().addCatalogPages(alignedIndex, table.getItemCount());
        if (hasEverBlocked) {
            sendBlockedItems(session);
        }
        for (int index = storeCatalogSize; index < table.getItemCount(); index++) {
            Item item = table.getItem(index);
            long share = policy.getEvenShare(item);
            if (share == 0 || item.hasFlag(Escrow.Flag.WATCHED) || item.getHeld(session) > 0) {
                continue;
            }
            // The initial share takes no memory, so it is preferred while it is still close to the target.
            long initialShare = item.getInitialShare(session);
            boolean fits = initialShare <= Math.min(2 * share, grants.getGrantable(item, session, 0))
                    && share <= 2 * initialShare;
            if (fits && !item.hasCell(session)) {
                item.addInitialShare(session);
            } else {
                grants.grantFromPool(item, session, share);
            }
        }
    }

    /** Returns the skus of the items with indexes in {@code [firstIndex, endIndex)}. */
    public CatalogPage.Builder createPage(int firstIndex, int endIndex) {
        CatalogPage.Builder page = CatalogPage.newBuilder().setFirstIndex(firstIndex);
        labels.subList(firstIndex, endIndex).forEach(label -> page.addSkus(label.getSku()));
        return page;
    }

    /** Returns {@code directive} with its {@code itemCount} items. Only for a store of version 1 does that cost grow with them. */
    public Directive fillDirective(Directive directive, int itemCount, Session session) {
        int firstIndex = directive.getCatalogPage().getFirstIndex();
        int endIndex = firstIndex + itemCount;
        if (itemCount == 1 || !session.hasStockRecords()) {
            return directive.toBuilder()
                    .setCatalogPage(createPage(firstIndex, endIndex, session))
                    .build();
        }
        BitSet withheldSlices = session.getSharedItems().get(firstIndex, endIndex);
        withheldSlices.flip(0, itemCount);
        CatalogSegment segment = segments.getOrEncode(firstIndex, endIndex, () -> encodeSegment(firstIndex, endIndex));
        return directive.toBuilder()
                .setSegment(segment.toBuilder().setWithheldSlices(ByteString.copyFrom(withheldSlices.toByteArray())))
                .build();
    }

    private CatalogSegment encodeSegment(int firstIndex, int endIndex) {
        return CatalogSegments.encodeItems(IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> table.getItem(index)
                        .createCatalogEntry(labels.get(index).getSku()))
                .toList());
    }

    /** Returns a page with the initial shares that {@code session} received. */
    private CatalogPage.Builder createPage(int firstIndex, int endIndex, Session session) {
        CatalogPage.Builder page = createPage(firstIndex, endIndex);
        for (int index = firstIndex; index < endIndex; index++) {
            page.addSlices(
                    session.getSharedItems().get(index) ? table.getItem(index).getInitialShare(session) : 0);
        }
        return page;
    }

    /**
     * Returns the stamp of a write of an item's {@code blocked} field. A shard that was rolled back continues its incarnation until
     * a store reveals that, so {@code timeMs} orders its writes after those that it has lost.
     */
    long advanceBlockStamp(long timeMs) {
        blockStamp = Math.max(blockStamp + 1, timeMs);
        return blockStamp;
    }

    /** Sends the blocked items again to a store that has reached the format version in which it keeps their versions. */
    public void sendBlockVersions(Session session) {
        if (!blockedKeys.isEmpty() && session.isLive()) {
            sendBlockedItems(session);
        }
    }

    void setBlocked(Item item, boolean isBlocked) {
        boolean hasChanged = isBlocked ? blockedKeys.add(item.getKey()) : blockedKeys.remove(item.getKey());
        if (hasChanged) {
            item.setFlag(Escrow.Flag.BLOCKED, isBlocked);
            hasEverBlocked = true;
            sessions.getGrantees().forEach(session -> sendBlockChange(session, item));
            sessions.getAll().forEach(Session::missDirectiveIfPartitioned);
        }
    }

    /** Call it just before {@code item} is unblocked. A store that has applied its directives has reported its sales. */
    void recordMissedBlock(Item item) {
        for (Session session : sessions.getAll()) {
            boolean isCurrent = session.getMode() == SessionMode.SESSION_MODE_CONNECTED
                    || (session.isLive() && session.hasAppliedDirectives());
            if (!isCurrent && session.getEpoch() > 0) {
                addMissedBlock(item.getKey(), session);
            }
        }
    }

    /** Call it before the directives of {@code session} are cancelled without a merge of its store's sales. */
    public void recordUnappliedBlocks(Session session) {
        streamUnappliedBlocks(session, session.getDirectives().getAppliedNumber())
                .filter(key -> !blockedKeys.contains(key))
                .forEach(key -> addMissedBlock(key, session));
    }

    private void addMissedBlock(long key, Session session) {
        unmergedStoresByUnblockedKey.computeIfAbsent(key, _ -> new BitSet()).set(session.getStore());
    }

    /** Returns the keys that the pending directives after {@code appliedDirective} block. */
    private static LongStream streamUnappliedBlocks(Session session, long appliedDirective) {
        return session.getDirectives().getPending().stream()
                .map(PendingDirective::getDirective)
                .filter(directive -> directive.getNumber() > appliedDirective)
                .flatMap(directive -> DirectiveQueue.getBlockedKeys(directive).stream())
                .mapToLong(Long::longValue);
    }

    void clearMissedBlocks(Session session) {
        unmergedStoresByUnblockedKey.values().forEach(stores -> stores.clear(session.getStore()));
        unmergedStoresByUnblockedKey.values().removeIf(BitSet::isEmpty);
    }

    /**
     * Returns the items that are blocked, or whose earlier block the store of {@code session} may have missed. A session
     * stays connected for the first seconds of a cut, so that includes the blocks after {@code appliedDirective}.
     */
    List<Item> listBlockedItems(Session session, long appliedDirective) {
        LongSortedSet keys = new LongAVLTreeSet(blockedKeys);
        streamUnappliedBlocks(session, appliedDirective).forEach(keys::add);
        unmergedStoresByUnblockedKey.forEach((key, stores) -> {
            if (stores.get(session.getStore())) {
                keys.add(key);
            }
        });
        return keys.longStream().mapToObj(key -> (Item) table.get(key)).toList();
    }

    /** A store of version 1 understands only the whole list. */
    private void sendBlockChange(Session session, Item item) {
        KeyList keys = KeyList.newBuilder().addKeys(item.getKey()).build();
        if (!session.hasStockRecords()) {
            sendBlockedItems(session);
        } else if (item.hasFlag(Escrow.Flag.BLOCKED)) {
            session.getDirectives().add(Directive.newBuilder().setBlock(keys).setBlockStamp(blockStamp));
        } else {
            session.getDirectives().add(Directive.newBuilder().setUnblock(keys));
        }
    }

    private void sendBlockedItems(Session session) {
        session.getDirectives()
                .add(Directive.newBuilder().setBlockedItems(getBlockedItems()).setBlockStamp(blockStamp));
    }

    private KeyList getBlockedItems() {
        return KeyList.newBuilder().addAllKeys(blockedKeys).build();
    }

    private void addLabel(ItemLabel label) {
        indexByCanonicalSku.put(Skus.canonicalize(label.getSku()), labels.size());
        labels.add(label);
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllItemLabels(labels)
                .addAllClaimedSkus(claimedSkuByPrimarySku.values())
                .setBlockStamp(blockStamp);
        unmergedStoresByUnblockedKey.forEach((key, stores) ->
                image.addMissedBlocksBuilder().setKey(key).setStores(ByteString.copyFrom(stores.toByteArray())));
        if (hasEverBlocked) {
            image.setBlockedItems(getBlockedItems());
        }
    }

    public void restoreFrom(LedgerImage image) {
        image.getItemLabelsList().forEach(this::addLabel);
        image.getClaimedSkusList().forEach(this::claimSku);
        image.getMissedBlocksList()
                .forEach(missed -> unmergedStoresByUnblockedKey.put(
                        missed.getKey(), BitSet.valueOf(missed.getStores().asReadOnlyByteBuffer())));
        hasEverBlocked = image.hasBlockedItems();
        blockStamp = image.getBlockStamp();
        blockedKeys.addAll(image.getBlockedItems().getKeysList());
    }
}
