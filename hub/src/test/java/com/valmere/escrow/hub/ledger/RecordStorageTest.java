package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.records.ActionBacklog;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.Network;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Records leave memory and snapshots, and are still listed and still deduplicate. */
class RecordStorageTest {
    private static final int RECORD_COUNT = 1_000;
    private static final String LONG_TEXT = "x".repeat(200);
    /** A record adds a bucket's offset to the snapshot until every bucket is in use, and the tails have a fixed size. */
    private static final int MAX_SNAPSHOT_GROWTH_BYTES = RECORD_COUNT * 30;

    private final ModelChain chain = new ModelChain(1);
    private final long key = chain.importItem(0);

    @Test
    void oldAdjustmentsAreListedAndReplayedAfterARestore() throws IOException {
        int initialSizeBytes = getSnapshotSize();
        for (int i = 0; i < RECORD_COUNT; i++) {
            chain.adjustStock(key, 1, LONG_TEXT + i);
        }
        chain.runUntilConverged();
        assertThat(getSnapshotSize() - initialSizeBytes).isLessThan(MAX_SNAPSHOT_GROWTH_BYTES);
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        assertThat(chain.adjustStock(key, 1, LONG_TEXT + 0))
                .returns(Status.STATUS_CREATED, CommandResult::getStatus)
                .returns(true, CommandResult::getIsReplayed);
        assertThat(chain.adjustStock(key, 2, LONG_TEXT + 1).getStatus()).isEqualTo(Status.STATUS_IDEMPOTENCY_CONFLICT);

        // The import is the first entry.
        Page page = Page.newBuilder().setAfter(1).setLimit(2 * RECORD_COUNT).build();
        assertThat(restored.query(LedgerQuery.newBuilder().setListFeed(page).build())
                        .getFeedEntriesList())
                .map(FeedEntry::getAdjustment)
                .map(adjustment -> adjustment.getIdempotencyKey())
                .isEqualTo(LongStream.range(0, RECORD_COUNT)
                        .mapToObj(i -> LONG_TEXT + i)
                        .toList());
    }

    @Test
    void actionsThatEndInAnyOrderKeepTheirState() throws IOException {
        int initialSizeBytes = getSnapshotSize();
        addCharges(RECORD_COUNT, SupplierCharge.newBuilder().setSupplier(LONG_TEXT));
        List<Long> ids =
                new ArrayList<>(LongStream.rangeClosed(1, RECORD_COUNT).boxed().toList());
        Collections.shuffle(ids, new Random(1));
        long pendingId = ids.removeLast();
        long failedId = ids.removeLast();

        updateAction(failedId, 0, State.STATE_FAILED);
        ids.forEach(id -> updateAction(id, 0, State.STATE_DONE));

        Ledger restored = chain.restoreCopy();
        assertThat(listActionIds(restored, State.STATE_DONE))
                .isEqualTo(ids.stream().sorted().toList());
        assertThat(listActionIds(restored, State.STATE_PENDING)).containsExactly(pendingId);
        assertThat(listActionIds(restored, State.STATE_FAILED)).containsExactly(failedId);
        assertThat(updateAction(ids.getFirst(), 0, State.STATE_PENDING)).isEqualTo(Status.STATUS_CONFLICT);
        assertThat(updateAction(RECORD_COUNT + 1, 0, State.STATE_DONE)).isEqualTo(Status.STATUS_NOT_FOUND);
        updateAction(pendingId, 0, State.STATE_DONE);
        updateAction(failedId, 1, State.STATE_DONE);
        assertThat(listActionIds(chain.ledger, State.STATE_DONE)).hasSize(RECORD_COUNT);
        assertThat(getSnapshotSize() - initialSizeBytes).isLessThan(MAX_SNAPSHOT_GROWTH_BYTES);
    }

    @Test
    void pendingActionsBeyondTheWindowWaitOnDiskAndAreAllDelivered() throws IOException {
        int actionCount = ActionBacklog.MAX_LOADED_COUNT + RECORD_COUNT;
        addCharges(actionCount, SupplierCharge.newBuilder().setSupplier("dairy"));
        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);

        assertThat(restored.getPendingActions()).hasSize(ActionBacklog.MAX_LOADED_COUNT);
        LedgerQuery secondPage = LedgerQuery.newBuilder()
                .setListActions(ModelChain.FIRST_PAGE.toBuilder().setAfter(RECORD_COUNT))
                .setActionState(State.STATE_PENDING)
                .build();
        assertThat(restored.query(secondPage).getActionsList())
                .map(ExternalAction::getId)
                .isEqualTo(LongStream.rangeClosed(RECORD_COUNT + 1, actionCount)
                        .boxed()
                        .toList());
        for (long id = 1; id <= actionCount; id++) {
            assertThat(restored.getPendingActions().firstLongKey()).isEqualTo(id);
            updateAction(id, 0, State.STATE_DONE);
        }
        assertThat(restored.getPendingActions()).isEmpty();
        assertThat(restored.getSession(1).getMemoryUsageBytes()).isLessThan(1_000);
    }

    @Test
    void deferredChargesDoNotCountTowardTheWindow() throws IOException {
        int deferredCount = ActionBacklog.MAX_LOADED_COUNT;
        addCharges(deferredCount + 1, SupplierCharge.newBuilder().setSupplier("dairy"));
        assertThat(chain.ledger.canLoadCharges(0)).isFalse();
        assertThat(chain.ledger.canLoadCharges(deferredCount)).isTrue();

        chain.apply(LedgerCommand.newBuilder().setLoadCharges(deferredCount));

        Ledger restored = chain.restoreCopy();
        chain.followers.add(restored);
        assertThat(restored.getPendingActions()).hasSize(deferredCount + 1);
        assertThat(restored.canLoadCharges(deferredCount)).isFalse();
        updateAction(deferredCount + 1, 0, State.STATE_DONE);
        assertThat(restored.getPendingActions()).hasSize(deferredCount);
    }

    @Test
    void aPageOfLargeActionsFitsOneMessage() {
        int actionCount = 10_000;
        String text = "€".repeat(Limits.MAX_TEXT_LENGTH);
        addCharges(
                actionCount,
                SupplierCharge.newBuilder()
                        .setTill("€".repeat(Limits.MAX_TILL_LENGTH))
                        .setSupplier(text)
                        .setReference(text));

        List<Long> ids = new ArrayList<>();
        QueryResult result = QueryResult.newBuilder().setNext(0).build();
        while (result.hasNext()) {
            Page.Builder page = Page.newBuilder().setAfter(result.getNext()).setLimit(actionCount);
            result = chain.ledger.query(
                    LedgerQuery.newBuilder().setListActions(page).build());
            assertThat(result.getSerializedSize()).isLessThan(Network.MAX_MESSAGE_SIZE_BYTES);
            result.getActionsList().forEach(action -> ids.add(action.getId()));
        }

        assertThat(ids).isEqualTo(LongStream.rangeClosed(1, actionCount).boxed().toList());
    }

    @Test
    void aFilterThatMatchesNoActionScansOnlyAPartOfThemInOneQuery() {
        addCharges(10_000, SupplierCharge.newBuilder().setTill("t").setSupplier("dairy"));
        LedgerQuery.Builder query = LedgerQuery.newBuilder()
                .setListActions(ModelChain.FIRST_PAGE.toBuilder().setLimit(100))
                .setActionIsResolved(true);

        List<Long> cursors = new ArrayList<>();
        for (QueryResult result = chain.ledger.query(query.build());
                result.hasNext();
                result = chain.ledger.query(query.build())) {
            assertThat(result.getActionsList()).isEmpty();
            cursors.add(result.getNext());
            query.getListActionsBuilder().setAfter(result.getNext());
        }

        assertThat(cursors).hasSize(2).isSorted();
    }

    private void addCharges(int count, SupplierCharge.Builder charge) {
        var report = chain.getStore(1).createReport(Integer.MAX_VALUE).toBuilder();
        for (int position = 1; position <= count; position++) {
            report.addSupplierCharges(
                    charge.setPosition(position).setSequence(position).build());
        }
        chain.mergeReport(report.setEndPosition(report.getEndPosition() + count).build());
    }

    private Status updateAction(long id, int expectedRevision, State state) {
        return chain.apply(LedgerCommand.newBuilder()
                        .setUpdateAction(UpdateAction.newBuilder()
                                .setId(id)
                                .setExpectedRevision(expectedRevision)
                                .setProgress(ActionProgress.newBuilder().setState(state))))
                .getStatus();
    }

    private static List<Long> listActionIds(Ledger ledger, State state) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListActions(ModelChain.FIRST_PAGE)
                .setActionState(state)
                .build();
        return ledger.query(query).getActionsList().stream()
                .map(ExternalAction::getId)
                .toList();
    }

    private int getSnapshotSize() throws IOException {
        return ModelChain.serialize(chain.ledger.captureSnapshot()).length;
    }
}
