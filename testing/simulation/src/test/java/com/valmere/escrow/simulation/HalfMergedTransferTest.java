package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.StoreMessages;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 1 transfers value between the two shards, and loses all disks before shard 2 or an archive has that. */
class HalfMergedTransferTest extends BalanceFixture {
    private boolean isReported;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transferredPointsCountOnceAtBothShards(int sourceShard) throws IOException {
        String source = createAccount(sourceShard);
        String target = createAccount(3 - sourceShard);
        assertThat(adjustPoints(1, source, 1_000, "goodwill")).isEqualTo(ACCEPTED);
        Map<String, ?> fields = Map.of("account", source, "points", 300, "reason", "transfer", "to_account", target);

        List<StoppedLog> logs = loseTransfer(() -> submitWrite(1, "/v1/point-adjustments", fields));

        assertPoints(source, target);
        salvage.restartStores(List.of(1), logs);
        assertPoints(source, target);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transferredMoneyCountsAtBothShards(int sourceShard) throws IOException {
        String source = issueCardAtShard(sourceShard);
        String target = issueCardAtShard(3 - sourceShard);
        Map<String, ?> fields = Map.of("code", source, "to_code", target, "amount", 200);

        loseTransfer(() -> submitWrite(1, "/v1/gift-card-transfers", fields));

        assertThat(List.of(source, target))
                .map(code -> lookUpCard(2, code).required("balance").asLong())
                .containsExactly(300L, 700L);
        assertCleanAudit();
    }

    /** Returns the lost logs. */
    private List<StoppedLog> loseTransfer(Supplier<String> transfer) throws IOException {
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut reportFilter = simulator.getNetwork().addFilter((sender, recipient, channel, payload) -> {
            isReported |= isStore(sender, 1) && channel == Channel.SESSION && hasOperation(payload);
            return !isReported || !isSecondShard(recipient);
        });
        assertThat(transfer.get()).isEqualTo(ACCEPTED);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        healCut(reportFilter);
        rebuildStore(List.of());
        return logs;
    }

    private static boolean hasOperation(ByteString message) {
        try {
            return StoreMessages.parseReports(message).stream().anyMatch(report -> report.getRequestHashesCount() > 0);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isSecondShard(NodeId node) {
        return node.role() == NodeId.Role.HUB && node.group() == 2;
    }

    private String createAccount(int shard) {
        String account = IntStream.range(100, 200)
                .mapToObj(Integer::toString)
                .filter(number -> Keys.getShard(Keys.ofAccount(number), SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
        postOperation(1, "/v1/accounts", Map.of("account", account));
        return account;
    }

    private String issueCardAtShard(int shard) {
        return Stream.generate(() -> postOperation(1, "/v1/gift-cards", Map.of("amount", 500))
                        .required("code")
                        .asString())
                .filter(code -> Keys.getShard(GiftCardHasher.createInsecure().computeKey(code), SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
    }

    private void assertPoints(String source, String target) {
        assertThat(List.of(source, target))
                .map(account -> readAccount(account).required("balance").asLong())
                .containsExactly(700L, 300L);
        assertThat(listFindings()).isEmpty();
        assertCleanAudit();
    }
}
