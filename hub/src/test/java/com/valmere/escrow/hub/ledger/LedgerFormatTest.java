package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** The golden file holds an overrun, implicit shares, an account and a cut-off store. Every release must open it. */
class LedgerFormatTest {
    private static final long ACCOUNT = Keys.ofAccount("42");

    @Test
    void aVersion1CommandAppliesAndAnUnknownVersionHaltsTheNode() {
        Ledger ledger = ModelChain.createLedger(0, new SimulatedDisk(0));

        ledger.apply(1, ByteString.fromHex("5a0208077801"));

        assertThat(ledger.getStores()).containsExactly(7);
        assertThatThrownBy(() -> ledger.apply(2, ByteString.fromHex("5a0208087804")))
                .hasMessage("the ledger command at index 2 has format version 4, expected 1 to 3");
    }

    /**
     * The file has random schedules that the first release ran. A negative short starts a ledger with that many stores. A
     * positive one is a command's size, and the command is followed by the low byte of {@link #computeChecksum}.
     */
    @Test
    void aVersion1LogReplaysWithTheSameDirectivesAndRecords() throws IOException {
        int commandCount = 0;
        try (InputStream file = new GZIPInputStream(getClass().getResourceAsStream("commands-v1.gz"))) {
            ByteBuffer input = ByteBuffer.wrap(file.readAllBytes());
            Ledger ledger = null;
            while (input.hasRemaining()) {
                int size = input.getShort();
                if (size < 0) {
                    ledger = ModelChain.createLedger(-size, new SimulatedDisk(0));
                    continue;
                }
                CommandResult result = ledger.apply(ledger.getAppliedIndex() + 1, ByteString.copyFrom(input, size));
                assertThat((byte) computeChecksum(ledger, result))
                        .as("command %d", commandCount++)
                        .isEqualTo(input.get());
            }
        }
        assertThat(commandCount).isGreaterThan(1_000);
    }

    private static long computeChecksum(Ledger ledger, CommandResult result) {
        CRC32 checksum = new CRC32();
        checksum.update(result.toByteArray());
        for (int store : ledger.getStores()) {
            checksum.update(
                    ledger.createReply(store, 0, Integer.MAX_VALUE).build().toByteArray());
        }
        checksum.update(ledger.query(LedgerQuery.newBuilder()
                        .setListFeed(ModelChain.FIRST_PAGE)
                        .build())
                .toByteArray());
        return checksum.getValue();
    }

    @Test
    void aVersion1SnapshotOpensWhole() throws IOException {
        Ledger ledger = ModelChain.createLedger(0, new SimulatedDisk(0));
        try (InputStream input = new GZIPInputStream(getClass().getResourceAsStream("snapshot-v1.gz"))) {
            ledger.restoreSnapshot(input);
        }

        assertThat(ledger.query(LedgerQuery.newBuilder().setGetItem("item-0").build())
                        .getItems(0)
                        .getBalance())
                .isEqualTo(-7);
        assertThat(ledger.query(LedgerQuery.newBuilder()
                                .setGetItemSlices("item-1")
                                .build())
                        .getSlicesList())
                .extracting(SliceView::getHeld)
                .containsExactly(490L, 490L, 490L);
        assertThat(ledger.query(LedgerQuery.newBuilder().setGetBalance(ACCOUNT).build())
                        .getBalances(0)
                        .getHeld())
                .isEqualTo(900);
        assertThat(ledger.query(LedgerQuery.newBuilder()
                                .setListCompensations(ModelChain.FIRST_PAGE)
                                .build())
                        .getCompensationsList())
                .extracting(Compensation::getQuantity)
                .containsExactly(7L);
        assertThat(ledger.getSession(2).getIsReclaimable()).isTrue();
    }
}
