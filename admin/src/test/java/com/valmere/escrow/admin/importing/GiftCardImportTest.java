package com.valmere.escrow.admin.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.GiftCardHasher;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GiftCardImportTest {
    @Test
    void readsCodesAsATillWouldSendThem() throws IOException {
        assertThat(readRows("Balance;Code\n5000;6035 7100-0000 1234\n0;0012abCD\n0;0012abCD\n"))
                .containsExactly("ReadRow[code=6035710000001234, balance=5000]", "ReadRow[code=0012ABCD, balance=0]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ABCD1234,50.00 | column balance, value "50.00": has decimals
            ABCD1234,50.0000 | column balance, value "50.0000": has decimals
            ABCD1234,1000.000 | column balance, value "1000.000": has decimals
            ABCD1234,50.000 | such as 5000 for 50.00
            ABCD1234,5.000E+01 | has decimals
            xxxx-xxxx-xxxx-9876,1 | is masked
            603571XXXXXX9876,1 | is masked
            GC-XXXX-1000,1 | is masked
            7KQ2-M9TB-1000-XXXX,1 | is masked
            XXXXAB12,1 | is masked
            ="XXXXXXXXXXXX9876",1 | is a masked number
            ABCD1234,-1 | column balance, value "-1": is negative
            ABC1234,1 | column code, value "ABC1234": must have 8 to 64
            6.03571E+15,1 | is in scientific notation
            abcd-0000,5 | column code, value "abcd-0000": is also on line 2
            """)
    void rejectsAnInvalidRow(String row, String expectedMessage) {
        assertThatThrownBy(() -> readRows("code,balance\nABCD0000,5\n" + row)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Grand Total,7500",
                "SUBTOTAL,10",
                "Total2026,10",
                "undefined,10",
                "Gesamtergebnis,7500",
                "Suma koncowa,7500",
                "Loppusumma,10",
                "Q1 Yhteensa,10",
                "2 rows affected,0",
                "6035710000009876 Toplam,2500",
                "2027-01-10,200",
                "Store001,7500\n6035710000001111,1\n6035710000002222,2\nStore002,3",
                "00000002,7500"
            })
    void rejectsASummaryRow(String row) {
        assertThatThrownBy(() -> readRows("code,balance\n6035710000001234,5000\n6035710000009876,2500\n" + row))
                .hasMessageContainingAll("line 4, column code", "Remove the row if it is a total");
    }

    @Test
    void rejectsALabelThatHasTheFormOfTheCodes() {
        assertThatThrownBy(() -> readRows("code,balance\nA1B2C3D4,5\nE5F6G7H8,7\nSUBTOTAL,12\nJ9K1M2N3,4"))
                .hasMessageContaining("line 4, column code");
    }

    @Test
    void readsSeveralSeriesAndCodesWithoutDigits() throws IOException {
        assertThat(
                        readRows(
                                "code,balance\n6035710000001234,25\nQWERTYUP,25\nQ2ERTYUP,50\nABCD-EFGH-JKMN,1\n12AB-3C4D-5E6F,1"))
                .hasSize(5);
        assertThat(readRows("code,balance\nGIFT-0001,25\nGIFT-0002,25\nGIFT-0003,50"))
                .hasSize(3);
    }

    @Test
    void readsCodesThatOnlyResembleALabelOrAMask() throws IOException {
        assertThat(readRows("code,balance\nSUMMER-4100-8015,5\nSUMMER-4100-8016,5"))
                .hasSize(2);
        String rows = IntStream.range(1_000, 2_000)
                .mapToObj(serial -> "ABCDEFGHJKMN" + serial + ",5\n")
                .collect(Collectors.joining("", "code,balance\nXXXXOYRWYJMLQZZG,5\nDVGJFWBYQHISUMME,5\n", ""));
        assertThat(readRows(rows)).isNotEmpty();
    }

    @Test
    void rejectsCentsAfterAnUnquotedComma() {
        assertThatThrownBy(() -> readRows("code,balance,\n6035710000004321,50,00"))
                .hasMessageContaining("may be one number");
    }

    @Test
    void readsRandomCodes() throws IOException {
        Random random = new Random(1);
        String rows = Stream.generate(() ->
                        GiftCardHasher.createInsecure().generateCode(random).replaceAll("(.{4})\\B", "$1-") + ",5\n")
                .limit(50_000)
                .collect(Collectors.joining("", "code,balance\n", ""));

        assertThat(readRows(rows)).isNotEmpty();
    }

    @Test
    void readsCodesThatAreGroupedLikeABarcodeOrANumber() throws IOException {
        assertThat(readRows("code,balance\n7100-0000-1005,5\n603 571 000 000,7"))
                .containsExactly("ReadRow[code=710000001005, balance=5]", "ReadRow[code=603571000000, balance=7]");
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
