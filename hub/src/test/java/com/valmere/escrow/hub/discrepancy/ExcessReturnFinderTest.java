package com.valmere.escrow.hub.discrepancy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.FinderCheckpoint;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 1 sells one unit a sale, and each sale's sequence is its position. Other stores return them. */
class ExcessReturnFinderTest {
    private static final int RETURN_COUNT = 20_000;
    private static final int OVERSIZED_RETURN_COUNT = 400_000;
    private static final int BLOCK_SALE_COUNT = 32_768;
    private static final String FIRST_PAGE = "1-0.reversals";

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));
    private final Disk indexDirectory = host.getDisk().openDirectory("archive/reversals");
    private CompletableFuture<?> historyBarrier = CompletableFuture.completedFuture(null);
    private ArchiveStorage storage;
    private ExcessReturnFinder finder;

    @BeforeEach
    void startFinder() throws IOException {
        NodeContext context = host.start();
        storage = new ArchiveStorage(context);
        finder = new ExcessReturnFinder(context, storage, () -> historyBarrier);
    }

    @Test
    void findsTwoReturnsOfOneSaleThatAre260000ReturnsApart() {
        archiveSales(8 * BLOCK_SALE_COUNT);
        for (long first = 1; first < storage.getPosition(1); first += BLOCK_SALE_COUNT) {
            assertThat(checkReversals(createReturns(2, first, first + BLOCK_SALE_COUNT - 1)))
                    .isEmpty();
        }

        assertThat(checkReturn(3, 1)).singleElement().satisfies(excess -> {
            assertThat(excess.getReversalsList()).containsExactly(createReturn(2, 1, 1), createReturn(3, 1, 1));
            assertThat(excess.getQuantitiesList()).containsExactly(1L);
        });
    }

    /** Lines of quantity 0 exceed no sale. */
    @Test
    void validReturnsBeyondTheSizeOfAPageDoNotOverflowAndStillCount() throws IOException {
        archiveSales(BLOCK_SALE_COUNT);
        List<Reversal> returns = createReturns(2, 1, 2_000).stream()
                .map(reversal -> reversal.toBuilder()
                        .addAllItemKeys(Collections.nCopies(999, Long.MAX_VALUE))
                        .addAllQuantities(Collections.nCopies(999, 0L))
                        .build())
                .toList();

        assertThat(checkReversals(returns)).isEmpty();
        assertThat(listEntriesInMemory()).isEmpty();
        host.crash();
        startFinder();

        assertThat(indexDirectory.listFiles()).allMatch(name -> name.startsWith("1-"));
        assertThat(checkReversals(returns)).isEmpty();
        assertThat(checkReturn(3, 1)).singleElement().returns(2, ExcessReturn::getReversalsCount);
        simulator.await(storage.pruneHistory(1, BLOCK_SALE_COUNT));
        listExcessReturns();
        assertThat(indexDirectory.listFiles()).isEmpty();
    }

    @Test
    void aReturnThatIsSentAgainCountsOnce() {
        archiveSales(1);
        checkReturn(2, 1);

        assertThat(checkReturn(2, 1)).isEmpty();
    }

    @Test
    void aReturnThatPrecedesItsSaleStillCountsAfterAFailedWrite() {
        assertThat(checkReturn(2, 1)).singleElement().returns(false, ExcessReturn::getIsOriginalFound);
        archiveSales(1);
        host.getDisk().setFull(true);
        assertThatThrownBy(this::listExcessReturns).hasMessageContaining("No space");
        host.getDisk().setFull(false);

        assertThat(listExcessReturns()).isEmpty();
        assertThat(checkReturn(3, 1)).singleElement().returns(true, ExcessReturn::getIsOriginalFound);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedOrChangedFileMakesTheFinderAskForAllReversalsAgain(boolean isDeleted) throws IOException {
        archiveSales(1);
        checkReturn(2, 1);
        long oldIncarnation = finder.getIncarnation();
        if (isDeleted) {
            indexDirectory.delete(FIRST_PAGE);
        } else {
            host.getDisk().flipBit("archive/reversals/" + FIRST_PAGE, 25);
        }

        assertThatThrownBy(() -> checkReturn(3, 1)).hasMessageContaining("checksum");

        assertThat(finder.getIncarnation()).isNotEqualTo(oldIncarnation);
        assertThat(checkReturn(2, 1)).singleElement().returns(2, ExcessReturn::getReversalsCount);
    }

    @Test
    void theFilesOfAnEarlierProcessAreIgnoredAndDeleted() throws IOException {
        archiveSales(BLOCK_SALE_COUNT);
        checkReturn(2, 1);
        checkReturn(2, BLOCK_SALE_COUNT);
        host.crash();
        startFinder();

        assertThat(checkReturn(3, 1)).isEmpty();
        assertThat(indexDirectory.listFiles()).containsExactly(FIRST_PAGE);
    }

    @Test
    void pruningRemovesOnlyThePrunedSales() throws IOException {
        long retainedSequence = BLOCK_SALE_COUNT + 1;
        long missingSequence = retainedSequence + 1;
        archiveSales(BLOCK_SALE_COUNT + 1);
        checkReturn(2, retainedSequence);
        checkReturn(2, 1);
        assertThat(checkReturn(3, 1)).hasSize(1);

        simulator.await(storage.pruneHistory(1, BLOCK_SALE_COUNT));

        assertThat(listExcessReturns()).isEmpty();
        assertThat(indexDirectory.listFiles()).containsExactly("1-1.reversals");
        checkReturn(4, 1);
        checkReturn(4, retainedSequence);
        assertThat(checkReturn(4, missingSequence))
                .map(excess -> excess.getReversals(0).getOriginalSequence())
                .containsExactlyInAnyOrder(retainedSequence, missingSequence);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefillingNodeFindsARetainedSaleWhoseSequenceIsBelowThePrunedOnes(boolean precedesPrunedBlock) {
        List<Reversal> returns = List.of(createReturn(2, 0, 0), createReturn(3, 0, 0));
        checkReversals(precedesPrunedBlock ? returns : List.of());
        archiveSales(BLOCK_SALE_COUNT + 1);
        simulator.await(storage.pruneHistory(1, BLOCK_SALE_COUNT));
        historyBarrier = CompletableFuture.failedFuture(new UnavailableException("still fetching"));
        assertThatThrownBy(() -> checkReversals(precedesPrunedBlock ? List.of() : returns))
                .hasMessageContaining("still fetching");

        BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
        encoder.add(createSale(storage.getPosition(1) + 1, 0));
        simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        historyBarrier = CompletableFuture.completedFuture(null);

        assertThat(listExcessReturns())
                .singleElement()
                .returns(true, ExcessReturn::getIsOriginalFound)
                .returns(List.of(1L), ExcessReturn::getQuantitiesList);
    }

    @Test
    void aRefundOfAPrunedSaleIsListed() {
        archiveSales(BLOCK_SALE_COUNT + 1);
        simulator.await(storage.pruneHistory(1, BLOCK_SALE_COUNT));
        Reversal refund = createReturn(2, 1, 1).toBuilder()
                .setGiftCardKey(-1)
                .setGiftCardAmount(60)
                .build();

        assertThat(checkReversals(List.of(refund)))
                .singleElement()
                .returns(false, ExcessReturn::getIsOriginalFound)
                .returns(60L, ExcessReturn::getGiftCardAmount);
    }

    /** Before format version 3, a store accepted refunds of another store's sale, and the archive retains them. */
    @Test
    void refundsAboveThePaymentAreListedWithTheirExcess() {
        long accountKey = Keys.ofAccount("42");
        long cardKey = Keys.ofGiftCard(1);
        Operation sale =
                new Operation.Sale(List.of(), accountKey, 0, 40, new Operation.GiftCardAmount(cardKey, "0001", 2_000));
        BlockEncoder encoder = new BlockEncoder(1, 0);
        encoder.add(new RecordedOperation(
                1, 1, Mode.CONNECTED, new TillRequest(new Identity("t", 1), sale, null, null), null));
        simulator.await(storage.append(encoder.finish(1)));

        assertThat(checkReversals(List.of(createRefund(1, accountKey, 40, cardKey, 2_000))))
                .isEmpty();
        List<ExcessReturn> listed = checkReversals(List.of(
                createRefund(2, accountKey, 1, cardKey, 300), createRefund(3, accountKey, 0, Keys.ofGiftCard(2), 50)));

        assertThat(listed).hasSize(1);
        HttpResponse response = HttpResponse.ofJson(200, Discrepancy.Excess.of(listed.getFirst(), Long::toString));
        assertThat(new String(response.bodyEncoder().get(), StandardCharsets.UTF_8))
                .contains("\"points\":0,", "\"restored_points\":1,", "\"gift_card_amount\":350,");
    }

    @Test
    void evictedReturnsAreRequestedAgainOnceTheirSalesHaveArrived() {
        List<Reversal> returns = createReturns(2, 1, RETURN_COUNT);
        long oldIncarnation = finder.getIncarnation();
        assertThat(checkReversals(returns)).hasSize(RETURN_COUNT);
        assertThat(finder.getIncarnation()).isEqualTo(oldIncarnation);

        archiveSales(RETURN_COUNT);
        listExcessReturns();

        assertThat(finder.getIncarnation()).isNotEqualTo(oldIncarnation);
        assertThat(checkReversals(returns)).isEmpty();
        assertThat(checkReturn(3, 1)).hasSize(1);
    }

    @Test
    void aSaleInAMalformedBlockCountsAsMissing() throws IOException {
        BlockHeader.Builder builder = BlockHeader.newBuilder().setStore(1).setLastPosition(1);
        builder.addTillsBuilder().setTill("t").setMaxSequence(1);
        builder.addTillsBuilder().setTill("inverted range").setMinSequence(1);
        ByteString header = builder.build().toByteString();
        ByteBuffer prefix = ByteBuffer.allocate(Block.PREFIX_SIZE_BYTES)
                .put((byte) 1)
                .putInt(header.size())
                .putInt(Checksums.computeChecksum(header));
        simulator.await(
                storage.append(Block.parse(ByteString.copyFrom(prefix.flip()).concat(header))));

        assertThat(checkReturn(2, 1)).singleElement().returns(false, ExcessReturn::getIsOriginalFound);
    }

    @Test
    void refusesReversalsWhileTooManyAreUnchecked() {
        Reversal reversal = createReturn(2, 1, 1);
        long count =
                Math.ceilDiv(ExcessReturnFinder.MAX_UNCHECKED_SIZE_BYTES, ExcessReturns.estimateSizeBytes(reversal));
        assertThat(finder.addReversals(Collections.nCopies((int) count, reversal)))
                .isCompleted();

        assertThat(finder.addReversals(List.of(reversal))).isCompletedExceptionally();
        listExcessReturns();
        assertThat(finder.addReversals(List.of(reversal))).isCompleted();
    }

    @Test
    void pagesListEveryExcessReturnOnceAfterACrash() throws IOException {
        finder.start();
        archiveSales(RETURN_COUNT);
        checkReversals(createReturns(2, 0, RETURN_COUNT));
        checkReversals(createReturns(3, 1, RETURN_COUNT));
        simulator.runFor(60_000);
        host.crash();
        startFinder();

        List<ExcessReturn> listed = readPages(1_000);

        assertThat(listed.stream()
                        .map(excess -> excess.getReversals(0).getOriginalSequence())
                        .sorted()
                        .toList())
                .isEqualTo(LongStream.rangeClosed(0, RETURN_COUNT).boxed().toList());
        assertThat(listed).allMatch(excess -> excess.getQuantitiesList().equals(List.of(1L)));
    }

    @Test
    void aStoreEvictsOnlyItsOwnOldestExcessReturnsFromMemory() {
        finder.addReversals(List.of(createReturn(2, 0, 0)));

        checkReversals(createReturns(3, 1, RETURN_COUNT));

        List<ExcessReturn> retained = listEntriesInMemory();
        assertThat(retained).hasSizeLessThan(RETURN_COUNT / 2);
        assertThat(retained.stream().flatMap(excess -> excess.getReversalsList().stream()))
                .contains(createReturn(2, 0, 0), createReturn(3, RETURN_COUNT, RETURN_COUNT));
    }

    @Test
    void anEvictedReturnCountsOnceItsSaleArrivesAndUntilThatIsPruned() {
        host.getDisk().setFull(true);
        long first = BLOCK_SALE_COUNT - 1;
        assertThatThrownBy(() -> checkReversals(createReturns(2, first, first + RETURN_COUNT - 1)))
                .hasMessageContaining("No space");
        host.getDisk().setFull(false);
        assertThat(listExcessReturns()).hasSize(RETURN_COUNT);

        archiveSales(BLOCK_SALE_COUNT + 1);
        assertThat(listExcessReturns()).hasSize(RETURN_COUNT - 3);
        assertThat(checkReturn(3, first))
                .filteredOn(ExcessReturn::getIsOriginalFound)
                .singleElement()
                .returns(2, ExcessReturn::getReversalsCount)
                .returns(List.of(1L), ExcessReturn::getQuantitiesList);

        simulator.await(storage.pruneHistory(1, BLOCK_SALE_COUNT));
        assertThat(listExcessReturns()).hasSize(RETURN_COUNT - 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void listsAllReversalsOfOneSaleInBoundedMemory(int saleCount) {
        archiveSales(saleCount);
        List<Reversal> returns = createReturnsOfFirstSale(RETURN_COUNT);
        checkReversals(returns);

        assertThat(checkReversals(returns))
                .singleElement()
                .returns(RETURN_COUNT, ExcessReturn::getReversalsCount)
                .returns(List.of((long) RETURN_COUNT - saleCount), ExcessReturn::getQuantitiesList);
        assertThat(listEntriesInMemory().getFirst().getReversalsCount()).isBetween(200, 300);
    }

    @Test
    void largeEntriesAreSplitIntoPagesThatFitAMessage() {
        int saleCount = 12;
        String till = "t".repeat(64);
        LongStream.range(0, saleCount)
                .forEach(original -> finder.addReversals(LongStream.range(0, RETURN_COUNT)
                        .mapToObj(sequence -> createReturn(3, sequence, original).toBuilder()
                                .setTill(till)
                                .build())
                        .toList()));

        assertThat(readPages(50))
                .map(ExcessReturn::getReversalsCount)
                .hasSize(saleCount)
                .containsOnly(RETURN_COUNT);
    }

    @Test
    void aCheckpointThatDiscardedItsOverflowIsIgnored() throws IOException {
        CheckpointFile file = new CheckpointFile(host.getDisk().openDirectory("archive"));
        file.writeCheckpoint(FinderCheckpoint.newBuilder()
                .addExcessReturns(ExcessReturn.newBuilder().setIncompleteStore(2))
                .build());

        assertThat(file.readCheckpoint(storage)).isEqualTo(FinderCheckpoint.getDefaultInstance());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300_000})
    void listsTheReturnsThatExceedAnIndexFile(int soldQuantity) {
        BlockEncoder encoder = new BlockEncoder(1, 0);
        encoder.add(createSale(1, 1, soldQuantity));
        simulator.await(storage.append(encoder.finish(1)));
        List<Reversal> returns = createReturnsOfFirstSale(OVERSIZED_RETURN_COUNT);
        checkReversals(returns.subList(0, 1_000));
        checkReversals(returns);

        List<ExcessReturn> entries = readPages(1);

        assertThat(entries.stream().mapToLong(excess -> excess.getQuantities(0)).sum())
                .isEqualTo(OVERSIZED_RETURN_COUNT - soldQuantity);
        long[] sequences = entries.stream()
                .flatMap(excess -> excess.getReversalsList().stream())
                .mapToLong(Reversal::getSequence)
                .sorted()
                .toArray();
        long firstSequence = sequences[0];
        assertThat(firstSequence)
                .as("only returns that the sale covers are omitted")
                .isLessThan(soldQuantity);
        assertThat(sequences)
                .isEqualTo(
                        LongStream.range(firstSequence, OVERSIZED_RETURN_COUNT).toArray());
    }

    private void archiveSales(int count) {
        while (storage.getPosition(1) < count) {
            BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
            for (long position = storage.getPosition(1) + 1; position <= count && !encoder.isFull(); position++) {
                encoder.add(createSale(position, position));
            }
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        }
    }

    private static RecordedOperation createSale(long position, long sequence) {
        return createSale(position, sequence, 1);
    }

    private static RecordedOperation createSale(long position, long sequence, long quantity) {
        Operation sale =
                new Operation.Sale(List.of(new Line(0, quantity, Line.NO_PRICE)), Operation.NO_ACCOUNT, 0, 0, null);
        TillRequest request = new TillRequest(new Identity("t", sequence), sale, null, null);
        return new RecordedOperation(position, position, Mode.CONNECTED, request, null);
    }

    private List<ExcessReturn> checkReturn(int store, long originalSequence) {
        return checkReversals(createReturns(store, originalSequence, originalSequence));
    }

    private List<ExcessReturn> checkReversals(List<Reversal> reversals) {
        simulator.await(finder.addReversals(reversals));
        return listExcessReturns();
    }

    private List<ExcessReturn> listExcessReturns() {
        return simulator.await(finder.listExcessReturns(
                ExcessReturnQuery.newBuilder().setLimit(2 * RETURN_COUNT).build()));
    }

    private List<ExcessReturn> readPages(int limit) {
        List<ExcessReturn> listed = new ArrayList<>();
        List<ExcessReturn> page;
        do {
            page = simulator.await(finder.listExcessReturns(ExcessReturnQuery.newBuilder()
                    .setAfterId(listed.isEmpty() ? 0 : listed.getLast().getId())
                    .setLimit(limit)
                    .build()));
            assertThat(page.stream().mapToInt(ExcessReturn::getSerializedSize).sum())
                    .isLessThan(Network.MAX_MESSAGE_SIZE_BYTES);
            listed.addAll(page);
        } while (ExcessReturns.isFullPage(page, limit));
        return listed;
    }

    private List<ExcessReturn> listEntriesInMemory() {
        finder.start();
        simulator.runFor(60_000);
        return new CheckpointFile(host.getDisk().openDirectory("archive"))
                .readCheckpoint(storage)
                .getExcessReturnsList();
    }

    private static List<Reversal> createReturns(int store, long firstSequence, long lastSequence) {
        return LongStream.rangeClosed(firstSequence, lastSequence)
                .mapToObj(sequence -> createReturn(store, sequence, sequence))
                .toList();
    }

    private static List<Reversal> createReturnsOfFirstSale(int count) {
        return LongStream.range(0, count)
                .mapToObj(sequence -> createReturn(3, sequence, 1))
                .toList();
    }

    private static Reversal createRefund(long sequence, long accountKey, long points, long cardKey, long amount) {
        return createReturn(2, sequence, 1).toBuilder()
                .clearItemKeys()
                .clearQuantities()
                .setAccountKey(accountKey)
                .setRestoredPoints(points)
                .setGiftCardKey(cardKey)
                .setGiftCardAmount(amount)
                .build();
    }

    private static Reversal createReturn(int store, long sequence, long originalSequence) {
        return Reversal.newBuilder()
                .setStore(store)
                .setTill("t")
                .setSequence(sequence)
                .setPosition(sequence + 1)
                .setOriginalStore(1)
                .setOriginalTill("t")
                .setOriginalSequence(originalSequence)
                .addItemKeys(0)
                .addQuantities(1)
                .build();
    }
}
