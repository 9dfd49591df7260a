package com.valmere.escrow.admin.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GiftCardImportTest {
    @Test
    void readsCodesAsATillWouldSendThem() throws IOException {
        assertThat(readRows("Balance;Code\n5000;6035 7100-0000 1234\n0;0012abCD\n0;0012abCD\n"))
                .containsExactly("ReadRow[code=6035710000001234, balance=5000]", "ReadRow[code=0012ABCD, balance=0]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ABCD1234,50.00 | column balance, value "50.00": has decimals
            ABCD1234,-1 | column balance, value "-1": is negative
            ABC1234,1 | column code, value "ABC1234": must have 8 to 64
            6.03571E+15,1 | is in scientific notation
            abcd-0000,5 | column code, value "abcd-0000": is also on line 2
            """)
    void rejectsAnInvalidRow(String row, String expectedMessage) {
        assertThatThrownBy(() -> readRows("code,balance\nABCD0000,5\n" + row)).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsCodesThatASpreadsheetHasRounded() throws IOException {
        String rows = IntStream.range(0, 6)
                .mapToObj(digit -> "60357100000012" + digit + "0,5\n")
                .collect(Collectors.joining("", "code,balance\n", ""));

        assertThatThrownBy(() -> readRows(rows))
                .hasMessageContaining("line 2, column code")
                .hasMessageContaining("lost digits");
        assertThat(readRows(rows + "6035710000001291,5")).hasSize(7);
    }

    private static List<String> readRows(String text) throws IOException {
        try (CsvImport rows = new CsvImport(CsvImport.Subject.GIFT_CARDS, ChainKeys.ANY)) {
            rows.readFile(new CsvFile(
                    "cards.csv",
                    new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
                    StandardCharsets.UTF_8));
            return rows.listFirstRows(100).stream().map(Object::toString).toList();
        }
    }
}
