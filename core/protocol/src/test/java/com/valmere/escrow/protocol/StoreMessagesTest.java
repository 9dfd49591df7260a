package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.StoreMessage;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StoreMessagesTest {
    /** 3,000 voided orders of 60 lines must cross a link of 256 kbit/s well within a minute, which allows 10 bytes a line. */
    @Test
    void aVoidedLineTakesFewerThanEightBytes() throws InvalidProtocolBufferException {
        int lineCount = 4_000;
        Random random = new Random(1);
        KeySumsBuilder sums = new KeySumsBuilder();
        for (int line = 0; line < lineCount; line++) {
            long key = random.nextInt(20_000);
            sums.addCredited(key, 1);
            sums.addUnsold(key, 1);
            sums.addStockChange(key, 1);
            sums.addStandbyChange(key, 1);
            sums.addEarlierVoided(key, 1, 5_000_000 + line / 30);
        }
        StoreMessage message = StoreMessage.newBuilder()
                .addReports(Report.newBuilder().setSums(sums.build()))
                .build();

        ByteString payload = StoreMessages.encodeMessage(message, FormatVersion.V5);

        assertThat(payload.size()).isLessThan(8 * lineCount);
        assertThat(StoreMessages.parseReports(payload)).isEqualTo(message.getReportsList());
        assertThat(StoreMessages.encodeMessage(message, FormatVersion.V4)).isEqualTo(message.toByteString());
    }

    @Test
    void anInvalidOrOversizedFrameIsRejected() {
        for (byte[] frame : List.of(new byte[] {1, 2, 3}, Zstd.compress(new byte[8 << 20]))) {
            ByteString payload = StoreMessage.newBuilder()
                    .setCompressed(ByteString.copyFrom(frame))
                    .build()
                    .toByteString();

            assertThatThrownBy(() -> StoreMessages.parseReports(payload))
                    .isInstanceOf(InvalidProtocolBufferException.class);
        }
    }
}
