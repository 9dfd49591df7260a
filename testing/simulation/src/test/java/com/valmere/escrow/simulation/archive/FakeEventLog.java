package com.valmere.escrow.simulation.archive;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.store.history.HistorySource;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An event log whose sales are a function of their position. Every tenth position is not an operation. */
final class FakeEventLog implements HistorySource {
    static final int ITEM_COUNT = 5_000;

    LongFunction<RecordedOperation> operationFactory = FakeEventLog::createSale;

    /** The hashes after this position are those of another branch. */
    long forkPosition = Long.MAX_VALUE;

    private long lastPosition;
    private long readPositionCount;

    void appendEvents(long count) {
        lastPosition += count;
    }

    @Override
    public long getLastPosition() {
        return lastPosition;
    }

    @Override
    public long readChainHash(long position) {
        return position > forkPosition ? -position : position;
    }

    long getReadPositionCount() {
        return readPositionCount;
    }

    @Override
    public void readOperations(long afterPosition, long endPosition, Consumer<RecordedOperation> consumer) {
        readPositionCount += endPosition - afterPosition;
        listSalePositions(afterPosition, endPosition).mapToObj(operationFactory).forEach(consumer);
    }

    static LongStream listSalePositions(long afterPosition, long endPosition) {
        return LongStream.rangeClosed(afterPosition + 1, endPosition).filter(position -> position % 10 != 0);
    }

    static RecordedOperation createSale(long position) {
        SplittableRandom random = new SplittableRandom(position);
        List<Line> lines = Stream.generate(
                        () -> new Line(random.nextInt(ITEM_COUNT), 1 + random.nextInt(3), random.nextLong(1L << 60)))
                .limit(1 + random.nextInt(3))
                .toList();
        Operation.Sale sale = new Operation.Sale(lines, Keys.ofAccount("" + random.nextInt(100)), 5, 0, null);
        Identity identity = new Identity("till-" + position % 4, position / 4);
        return new RecordedOperation(
                position, position, Mode.CONNECTED, new TillRequest(identity, sale, null, null), null);
    }
}
