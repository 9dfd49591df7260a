package com.valmere.escrow.hub.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.CheckpointPart;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SessionEpoch;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandCostsTest {
    @Test
    void commandsOfASalvageAndOfAnAuditCheckpointYieldToLeasesAndBorrows() {
        CheckpointPart part = CheckpointPart.newBuilder()
                .setSumPage(ByteString.copyFrom(new byte[64 << 10]))
                .build();

        assertThat(List.of(
                        LedgerCommand.newBuilder().setFenceStore(SessionEpoch.getDefaultInstance()),
                        LedgerCommand.newBuilder().setRebuildStore(RebuildStore.getDefaultInstance()),
                        LedgerCommand.newBuilder().setAddCheckpointPart(part)))
                .allMatch(command -> CommandCosts.isBulk(CommandCosts.getCost(command.build())));
    }
}
