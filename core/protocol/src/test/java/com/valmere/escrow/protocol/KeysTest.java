package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.valmere.escrow.protocol.wire.KeySums;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeysTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", "7", "007", "0000000000000000000", "9223372036854775808", "9999999999999999999"})
    void anAccountKeyKeepsEveryDigit(String account) {
        long key = Keys.ofAccount(account);

        assertThat(Keys.isAccount(key)).isTrue();
        assertThat(Keys.formatAccount(key)).isEqualTo(account);
    }

    @Test
    void anItemKeyNamesItsShardAndIndex() {
        long key = Keys.ofItem(41, 3, 8);

        assertThat(Keys.getShard(key, 8)).isEqualTo(3);
        assertThat(Keys.getItemIndex(key, 8)).isEqualTo(41);
    }

    @Test
    void everySpellingOfAGtinIsOneSku() {
        assertThat(List.of("96385074", "000096385074", "0000096385074", "00000096385074"))
                .map(Skus::canonicalize)
                .containsOnly("00000096385074");
        assertThat(Skus.canonicalize("096385074")).isEqualTo("096385074");
    }

    @Test
    void sumsOfEveryKindOfKeyAreReadBackInUnsignedOrder() {
        long giftCard = Keys.ofGiftCard(7);
        long account = Keys.ofAccount("9999999999999999999");
        KeySumsBuilder builder = new KeySumsBuilder();
        builder.addSpent(giftCard, 1);
        builder.addOverdraft(account, 2);
        builder.addSpent(0, 3);
        builder.addSpent(0, 4);

        List<List<Long>> sums = new ArrayList<>();
        KeySumsReader.forEach(builder.build(), sum -> sums.add(List.of(sum.key, sum.spent, sum.overdraft)));

        assertThat(sums).containsExactly(List.of(0L, 7L, 0L), List.of(account, 0L, 2L), List.of(giftCard, 1L, 0L));
    }

    @Test
    void sumsWithAWrongKeyCountAreRefused() {
        KeySumsBuilder builder = new KeySumsBuilder();
        builder.addSpent(1, 1);
        builder.addSpent(2, 1);

        for (int keyCount : new int[] {-1, 0, 1, 3, Integer.MAX_VALUE}) {
            KeySums sums = builder.build().toBuilder().setKeyCount(keyCount).build();
            assertThatIllegalArgumentException().isThrownBy(() -> KeySumsReader.forEach(sums, _ -> {}));
            assertThat(KeySumsReader.hasPlausibleKeyCount(sums)).isEqualTo(keyCount >= 0 && keyCount <= 3);
        }
    }
}
