package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store at format version 4 may have a node of release 0.4.0, which halts at a command or a directive of an unknown kind. */
class Version4StoreTest extends BalanceFixture {
    private final List<StoreCommand> commands = new ArrayList<>();
    private boolean isUpgraded;

    @Override
    Replica.Factory createReplicaFactory(NodeContext context) {
        Replica.Factory factory = super.createReplicaFactory(context);
        if (isUpgraded || context.id().role() == NodeId.Role.HUB) {
            return factory;
        }
        Replica.Factory recordingFactory = new Replica.Factory() {
            @Override
            public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
                return factory.startReplica(recordCommands(stateMachine));
            }
        };
        return EarlierStores.limitFactory(recordingFactory, context, FormatVersion.V4);
    }

    @Test
    void aMissedBlockArrivesOnlyAsADirective() {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(2, "/v1/account-blocks", Map.of("account", ACCOUNT));
        healCut(cut);

        assertThat(redeemPoints(1, ACCOUNT, 1)).isEqualTo("account_blocked");
        assertThat(commands).isNotEmpty().noneMatch(StoreCommand::hasBlockBalances);
    }

    @Test
    void theBlockOfAnUnknownAccountStaysUntilItsStoreIsUpgraded() {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postOperation(1, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT));
        healCut(cut);

        assertThat(submitWrite(2, "/v1/accounts", Map.of("account", NEW_ACCOUNT)))
                .isEqualTo("already_exists");
        assertThat(commands.stream().flatMap(command -> command.getDirectives().getDirectivesList().stream()))
                .isNotEmpty()
                .noneMatch(directive -> directive.hasUnblockBalances());

        isUpgraded = true;
        restartStore(1);
        simulator.runFor(SETTLE_TIME_MS);
        signUpAccount();
        assertThat(adjustPoints(1, NEW_ACCOUNT, 5, "goodwill")).isEqualTo(ACCEPTED);
        assertThat(redeemPoints(1, NEW_ACCOUNT, 5)).isEqualTo(ACCEPTED);
    }

    @Test
    void anUncheckedCreditHasTheResultOfRelease4() {
        simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.BALANCE);

        assertThat(submitOnce(
                        1, "/v1/point-adjustments", Map.of("account", ACCOUNT, "points", 5, "reason", "goodwill")))
                .isEqualTo(ACCEPTED);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aVoidInACutRestoresARepaidDebtWithoutAnotherCompensation() {
        postOperation(1, "/v1/returns", Map.of("lines", List.of(), "account", ACCOUNT, "reverse_points", 1_100));
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 100));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutOffStore(1);

        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        healCut(cut);

        assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                .containsExactly("100");
    }

    private <R> StateMachine<R> recordCommands(StateMachine<R> store) {
        return new ForwardingStateMachine<>(store) {
            @Override
            public R apply(long index, ByteString command) {
                try {
                    commands.add(StoreCommand.parseFrom(command));
                } catch (InvalidProtocolBufferException e) {
                    throw new UncheckedIOException(e);
                }
                return delegate.apply(index, command);
            }
        };
    }
}
