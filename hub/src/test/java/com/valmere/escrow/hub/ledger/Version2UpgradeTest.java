package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class Version2UpgradeTest {
    @Test
    void replicasThatDifferOnlyInAllocationHintsAreEqualAfterTheUpgrade() throws IOException {
        Ledger first = ModelChain.createLedger(2, new SimulatedDisk(0));
        first.apply(
                1,
                LedgerCommand.newBuilder()
                        .setFormatVersion(FormatVersion.V2)
                        .setImportItems(ImportItems.newBuilder()
                                .addRows(ImportItems.Row.newBuilder()
                                        .setSku("milk")
                                        .setStock(100)))
                        .build());
        Ledger second = ModelChain.createLedger(2, new SimulatedDisk(0));
        second.restoreSnapshot(new ByteArrayInputStream(addHints(ModelChain.serialize(first.captureSnapshot()))));

        for (Ledger replica : List.of(first, second)) {
            replica.apply(
                    2,
                    LedgerCommand.newBuilder()
                            .setFormatVersion(FormatVersion.V3)
                            .setTick(Tick.getDefaultInstance())
                            .build());
        }

        assertThat(ModelChain.serialize(second.captureSnapshot()))
                .isEqualTo(ModelChain.serialize(first.captureSnapshot()));
    }

    /** Adds what a replica has only if it applied the commands of version 1 on release 0.2.0. */
    private static byte[] addHints(byte[] snapshot) throws IOException {
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(snapshot));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        output.writeInt(input.readInt());
        EscrowTable table = new EscrowTable(1, 1);
        table.readFrom(input);
        table.getItem(0).getDemand().addRecentSales(5, 0);
        table.writeTo(output);
        LedgerImage.Builder image =
                LedgerImage.parseDelimitedFrom(input).toBuilder().setRecentBacklogKeyCount(90_000);
        image.getRebalancerBuilder().setLentItems(ByteString.fromHex("01"));
        image.getSellOutBuilder().setFastReportCount(3);
        image.build().writeDelimitedTo(output);
        return bytes.toByteArray();
    }
}
