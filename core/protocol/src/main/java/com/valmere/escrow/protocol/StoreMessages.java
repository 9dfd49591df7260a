package com.valmere.escrow.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import java.util.List;

/** Encodes and decodes a {@link StoreMessage}. Voided lines are not summed by key, so a message with many is compressed. */
public final class StoreMessages {
    private static final int MAX_UNCOMPRESSED_VOID_COUNT = 512;

    /** Bounds a gateway's memory. A larger message is not compressed. */
    private static final int MAX_CONTENT_SIZE_BYTES = 2 << 20;

    /** Unknown fields would take unbounded memory in the ledger, and their nesting could make a whole batch unreadable. */
    private static final Parser<StoreMessage> PARSER = DiscardUnknownFieldsParser.wrap(StoreMessage.parser());

    private StoreMessages() {}

    public static ByteString encodeMessage(StoreMessage message, int formatVersion) {
        int voidCount = message.getReportsList().stream()
                .mapToInt(report -> report.getSums().getEarlierVoidedCount())
                .sum();
        if (voidCount <= MAX_UNCOMPRESSED_VOID_COUNT
                || message.getSerializedSize() > MAX_CONTENT_SIZE_BYTES
                || !FormatFeature.COMPRESSED_REPORTS.isSupportedBy(formatVersion)) {
            return message.toByteString();
        }
        return StoreMessage.newBuilder()
                .setCompressed(ByteString.copyFrom(Zstd.compress(message.toByteArray())))
                .build()
                .toByteString();
    }

    public static List<Report> parseReports(ByteString payload) throws InvalidProtocolBufferException {
        StoreMessage message = PARSER.parseFrom(payload);
        if (message.getCompressed().isEmpty()) {
            return message.getReportsList();
        }
        byte[] frame = message.getCompressed().toByteArray();
        try {
            return PARSER.parseFrom(Zstd.decompress(
                            frame, Math.clamp(Zstd.getFrameContentSize(frame), 0, MAX_CONTENT_SIZE_BYTES)))
                    .getReportsList();
        } catch (ZstdException e) {
            throw new InvalidProtocolBufferException(
                    "compressed is no zstd frame of at most " + MAX_CONTENT_SIZE_BYTES + " bytes", e);
        }
    }
}
