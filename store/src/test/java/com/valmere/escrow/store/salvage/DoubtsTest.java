package com.valmere.escrow.store.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoubtsTest {
    @Test
    void aPageOmitsTheCodeOfAGiftCardIssue() throws IOException {
        Attempt attempt = Attempt.newBuilder().setFingerprint(7).build();
        StoreCommand command = StoreCommand.newBuilder()
                .setAttempt(attempt.toBuilder().setGiftCardCode("SECRET"))
                .build();

        Doubts.Page page = new Doubts(List.of(command), List.of()).encodePage(0);

        assertThat(page.decodeRequests()).map(StoreCommand::getAttempt).containsExactly(attempt);
    }
}
