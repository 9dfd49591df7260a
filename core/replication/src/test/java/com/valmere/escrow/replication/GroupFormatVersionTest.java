package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import org.junit.jupiter.api.Test;

class GroupFormatVersionTest {
    @Test
    void risesOnlyWhileTheLeaderHasHeardThreeUpgradedMembers() {
        TestGroup group = TestGroup.start(1, RaftSettings.STORE);
        for (Member member : group.members) {
            assertThat(group.awaitLeader().replica.getGroupFormatVersion()).isEqualTo(1);
            member.host.crash();
            member.maxFormatVersion = 2;
            member.start();
            group.simulator.runFor(5_000);
        }
        assertThat(group.awaitLeader().replica.getGroupFormatVersion()).isEqualTo(2);

        group.members.forEach(member -> member.host.crash());
        group.simulator.runFor(1_000);
        group.getOthers(group.members.getFirst()).forEach(Member::start);

        assertThat(group.awaitLeader().replica.getGroupFormatVersion()).isEqualTo(1);
    }
}
