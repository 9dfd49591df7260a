package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.io.InputStream;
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
        assertThatThrownBy(() -> ledger.apply(2, ByteString.fromHex("5a0208087803")))
                .hasMessage("the ledger command at index 2 has format version 3, expected 1 to 2");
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
