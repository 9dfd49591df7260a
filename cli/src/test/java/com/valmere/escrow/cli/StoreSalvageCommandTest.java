package com.valmere.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import org.junit.jupiter.api.Test;

class StoreSalvageCommandTest {
    @Test
    void anIdentityMayHaveTheHighestSequence() {
        assertThat(new StoreSalvageCommand.IdentityConverter().convert("till/2/9223372036854775807"))
                .isEqualTo(new Identity("till/2", Long.MAX_VALUE));
    }
}
