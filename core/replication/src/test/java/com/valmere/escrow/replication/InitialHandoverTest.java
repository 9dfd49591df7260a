package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class InitialHandoverTest {
    private final TestGroup group = new TestGroup(1, RaftSettings.STORE);
    private final List<NodeContext> contexts = new ArrayList<>();
    private boolean isPreferredEligible = true;

    @Test
    void aPreferredMemberThatStartsLateLeadsOnce() {
        Member preferred = startWithStoppedPreferredMember();
        group.simulator.runFor(40_000);
        preferred.start();
        group.simulator.runFor(20_000);
        assertThat(group.awaitLeader()).isSameAs(preferred);

        // Each of the other two members hands over at most once.
        for (int i = 0; i < 3; i++) {
            preferred.loop.execute(() -> preferred.replica.transferLeadership());
            group.simulator.runFor(16_000);
        }
        assertThat(group.awaitLeader()).isNotSameAs(preferred);
        group.commitCommands(10);
        group.awaitConvergence();
    }

    @Test
    void aPreferredMemberThatStartsAfterTwoMinutesStaysAFollower() {
        Member preferred = startWithStoppedPreferredMember();
        Member leader = group.awaitLeader();
        group.simulator.runFor(125_000);
        preferred.start();
        group.simulator.runFor(60_000);

        assertThat(group.awaitLeader()).isSameAs(leader);
    }

    @Test
    void aPreferredMemberLeadsOnlyOnceItPassesTheCheck() {
        isPreferredEligible = false;
        Member preferred = startWithStoppedPreferredMember();
        preferred.start();
        group.simulator.runFor(60_000);
        assertThat(group.awaitLeader()).isNotSameAs(preferred);

        isPreferredEligible = true;
        group.simulator.runFor(20_000);
        assertThat(group.awaitLeader()).isSameAs(preferred);
    }

    private CompletableFuture<NodeId> checkSuccessor(NodeId successor) {
        return isPreferredEligible
                ? CompletableFuture.completedFuture(successor)
                : CompletableFuture.failedFuture(new TimeoutException());
    }

    private Member startWithStoppedPreferredMember() {
        for (Member member : group.members) {
            member.contextDecorator = context -> {
                contexts.add(context);
                return context;
            };
            member.start();
        }
        Member preferred = group.getOthers(group.awaitLeader()).getFirst();
        group.commitCommands(10);
        for (int i = 0; i < group.members.size(); i++) {
            InitialHandover.start(
                    contexts.get(i), group.members.get(i).replica, preferred.getId(), this::checkSuccessor);
        }
        preferred.host.crash();
        return preferred;
    }
}
