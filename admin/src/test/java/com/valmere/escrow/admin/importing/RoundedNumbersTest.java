package com.valmere.escrow.admin.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.importing.CsvImport.Subject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass
@CsvSource(delimiter = '|', textBlock = """
        ACCOUNTS | account,points,home_store | ,5,1
        GIFT_CARDS | code,balance | ,5
        PRODUCTS | sku,name,unit,stock | ,Milk,each,5
        """)
record RoundedNumbersTest(Subject subject, String header, String rowSuffix) {
    @Test
    void rejectsAFewRoundedNumbers() {
        assertRejected(createNumbers(3, 16, _ -> true, RoundedNumbersTest::roundNumber));
        assertRejected(createNumbers(1, 19, _ -> true, RoundedNumbersTest::roundNumber));
    }

    @Test
    void rejectsRoundedNumbersWithLeadingZeros() {
        assertRejected(createNumbers(20, 16, _ -> true, number -> "000" + roundNumber(number)));
    }

    @Test
    void readsSerialNumbersFromARoundOne() throws IOException {
        assertThat(countRows(IntStream.range(10_000, 10_005)
                        .mapToObj(serial -> "60357100000012" + serial)
                        .toList()))
                .isEqualTo(5);
    }

    @Test
    void rejectsRoundedNumbersAmongExactOnes() {
        assertRejected(createNumbers(200, 16, index -> index != 100, RoundedNumbersTest::roundNumber));
        assertRejected(createNumbers(2_000, 16, index -> index % 10 == 0, RoundedNumbersTest::roundNumber));
        assertRejected(
                createNumbers(50_000, 16, index -> index >= 700 && index < 720, RoundedNumbersTest::roundNumber));
    }

    @Test
    void rejectsNumbersThatWereFloatingPoint() {
        assertRejected(
                createNumbers(5, 19, _ -> true, number -> new BigDecimal(Double.parseDouble(number)).toPlainString()));
        assertRejected(createNumbers(
                5,
                19,
                _ -> true,
                number -> BigDecimal.valueOf(Double.parseDouble(number)).toPlainString()));
    }

    @Test
    void readsExactNumbers() throws IOException {
        for (int digitCount = 16; digitCount <= 19; digitCount++) {
            assertThat(countRows(createNumbers(20_000, digitCount, _ -> false, RoundedNumbersTest::roundNumber)))
                    .isEqualTo(20_000);
        }
        assertThat(countRows(List.of("6035710000001230"))).isEqualTo(1);
    }

    @Test
    void readsNumbersThatAreMarkedAsText() throws IOException {
        assertThat(countRows(createNumbers(50, 16, _ -> true, number -> "'" + roundNumber(number))))
                .isEqualTo(50);
    }

    private static String roundNumber(String number) {
        return number.substring(0, 15) + "0".repeat(number.length() - 15);
    }

    private void assertRejected(List<String> numbers) {
        assertThatThrownBy(() -> countRows(numbers)).hasMessageContainingAll("line ", "has lost digits");
    }

    private static List<String> createNumbers(
            int rowCount, int digitCount, IntPredicate isChanged, UnaryOperator<String> change) {
        Random random = new Random(1);
        return IntStream.range(0, rowCount)
                .mapToObj(index -> {
                    String number = random.ints(digitCount - 1, 0, 10)
                            .mapToObj(Integer::toString)
                            .collect(Collectors.joining("", "6", ""));
                    return isChanged.test(index) ? change.apply(number) : number;
                })
                .toList();
    }

    private int countRows(List<String> numbers) throws IOException {
        String text =
                numbers.stream().map(number -> number + rowSuffix).collect(Collectors.joining("\n", header + "\n", ""));
        try (CsvImport rows = new CsvImport(subject, ChainKeys.ANY)) {
            rows.readFile(new CsvFile(
                    "test.csv",
                    new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                    StandardCharsets.UTF_8));
            return rows.getRowCount();
        }
    }
}
