package com.valmere.escrow.store.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;

/**
 * Every shard's report of the positions {@code (startPosition, endPosition]}, which a longer report includes without
 * reading them again. The reports stay serialized, at a fifth of the memory.
 *
 * @param isFull whether a report has reached its limit, so that the range cannot grow
 */
record BacklogSummary(long startPosition, long endPosition, boolean isFull, List<ByteString> reports) {
    /** @param reports one for each shard, in order, and all of one range */
    static BacklogSummary of(List<Report.Builder> reports) {
        Report.Builder first = reports.getFirst();
        return new BacklogSummary(
                first.getStartPosition(),
                first.getEndPosition(),
                first.getIsPartial(),
                reports.stream().map(report -> report.build().toByteString()).toList());
    }

    Report parseReport(int shard) throws InvalidProtocolBufferException {
        return Report.parseFrom(reports.get(shard - 1));
    }
}
