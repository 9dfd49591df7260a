package com.valmere.escrow.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdentitySetTest {
    @Test
    void hasExactlyTheAddedIdentitiesAfterSerialization() throws IOException {
        Set<Long> sequences =
                new Random(1).longs(700, 1, 1_000).boxed().collect(Collectors.toCollection(LinkedHashSet::new));
        sequences.addAll(List.of(0L, Long.MAX_VALUE));
        IdentitySet identities = new IdentitySet();
        sequences.forEach(sequence -> identities.addIdentity(new Identity("t", sequence)));

        IdentitySet parsed = IdentitySet.parse(identities.toByteString());

        assertThat(LongStream.concat(LongStream.range(0, 2_000), LongStream.of(Long.MAX_VALUE))
                        .filter(sequence -> parsed.mayContain(new Identity("t", sequence))))
                .containsExactlyInAnyOrderElementsOf(sequences);
        assertThat(parsed.mayContain(new Identity("u", 0))).isFalse();
        assertThat(parsed.isExact()).isTrue();
    }

    @Test
    void fillsTheOldestHolesAtItsLimitAndLosesNoIdentity() {
        long lastSequence = 6L * IdentitySet.MAX_HOLE_COUNT;
        List<Identity> added = LongStream.rangeClosed(0, lastSequence / 2)
                .mapToObj(index -> new Identity("t", 2 * index))
                .toList();
        IdentitySet identities = new IdentitySet();

        added.forEach(identities::addIdentity);

        assertThat(added).allMatch(identities::mayContain);
        assertThat(identities.isExact()).isFalse();
        assertThat(identities.mayContain(new Identity("t", 1))).isTrue();
        assertThat(identities.mayContain(new Identity("t", lastSequence - 1))).isFalse();
        assertThat(identities.toByteString().size()).isLessThan(3 * IdentitySet.MAX_HOLE_COUNT);
    }
}
