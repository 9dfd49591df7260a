package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CommandCodecTest {
    private final CommandCodec codec = new CommandCodec();

    @Test
    void skipsADroppedCommandWithoutParsingTheNextOne() throws IOException {
        StoreCommand command = createCommand(2);
        codec.encodeCommand(createCommand(1));

        assertThat(codec.decodeCommand(codec.encodeCommand(command))).isSameAs(command);
    }

    @Test
    void parsesTheCommandOfAnotherLeader() throws IOException {
        ByteString ownBytes = codec.encodeCommand(createCommand(1));

        assertThat(codec.decodeCommand(createCommand(2).toByteString())).isEqualTo(createCommand(2));
        assertThat(codec.decodeCommand(ownBytes)).isEqualTo(createCommand(1));
    }

    private static StoreCommand createCommand(long wallTimeMs) {
        return StoreCommand.newBuilder().setWallTimeMs(wallTimeMs).build();
    }
}
