package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Version 1 of the formats stays readable. Never regenerate these bytes: add a new version beside them. */
class GoldenFileTest {
    private static final Path DATA_DIRECTORY = Path.of("src/test/resources/golden/v1");
    /** Term 9; entry 1, of term 9, holds command 7 and is committed. */
    private static final String APPEND_MESSAGE = "080110093a1218012801320c080912080000000000000007";

    private final TestGroup group = new TestGroup(1, RaftSettings.STORE);
    private final Member member = group.members.getFirst();

    @Test
    void restoresADataDirectory() throws IOException {
        member.host.wipeDisk();
        try (Stream<Path> paths = Files.walk(DATA_DIRECTORY)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                Path parent = DATA_DIRECTORY.relativize(path).getParent();
                Disk directory =
                        parent == null ? member.getDisk() : member.getDisk().openDirectory(parent.toString());
                directory.openFile(path.getFileName().toString()).write(0, ByteBuffer.wrap(Files.readAllBytes(path)));
            }
        }

        member.start();

        assertThat(member.stateMachine.ids)
                .isEqualTo(LongStream.rangeClosed(1, 13).boxed().toList());
    }

    @Test
    void acceptsAnAppendMessage() {
        member.start();
        Network peer = group.members.getLast().host.start().network();

        peer.send(
                member.getId(), Channel.RAFT, ByteString.copyFrom(HexFormat.of().parseHex(APPEND_MESSAGE)));
        group.simulator.runFor(10);

        assertThat(member.stateMachine.ids).isEqualTo(List.of(7L));
    }
}
