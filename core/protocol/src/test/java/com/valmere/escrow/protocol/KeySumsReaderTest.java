package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.wire.BookRevision;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeySumsReaderTest {
    private static final long KEY = 7;

    static Stream<Consumer<KeySumsBuilder>> listRareFields() {
        return Stream.of(
                sums -> sums.addFound(KEY, 2),
                sums -> sums.markDelivered(KEY),
                sums -> sums.addUnsettledDebit(KEY, 2),
                sums -> {
                    sums.addUnsold(KEY, 2);
                    sums.addEarlierVoided(KEY, 2, 1);
                },
                sums -> sums.addRevision(BookRevision.newBuilder()
                        .setKey(KEY)
                        .setPosition(1)
                        .setChange(2)
                        .build()));
    }

    @ParameterizedTest
    @MethodSource("listRareFields")
    void aReusedRowEqualsANewOne(Consumer<KeySumsBuilder> addRareField) {
        KeySumsBuilder plainSums = new KeySumsBuilder();
        plainSums.addSpent(KEY, 1);
        KeySumsBuilder rareSums = new KeySumsBuilder();
        rareSums.addSpent(KEY, 1);
        addRareField.accept(rareSums);
        KeySum reusedRow = new KeySum();

        for (KeySumsBuilder sums : new KeySumsBuilder[] {plainSums, rareSums, plainSums, plainSums, rareSums}) {
            KeySum newRow = new KeySum();
            new KeySumsReader(sums.build()).readNext(newRow);
            new KeySumsReader(sums.build()).readNext(reusedRow);

            assertThat(reusedRow).usingRecursiveComparison().isEqualTo(newRow);
        }
    }
}
