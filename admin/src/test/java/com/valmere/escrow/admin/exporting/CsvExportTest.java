package com.valmere.escrow.admin.exporting;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.SpreadsheetText;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvExportTest {
    private static final String ROW = """
            {"sku": "04006381333931", "name": "=1+1, \\"crème\\"", "sold": -3}""";

    @ParameterizedTest
    @ValueSource(
            strings = {"=1+1", "+1", "-2+3", "@SUM(A1)", "  =A1", "\uFF1DA1", "007", "4006381333931", "12E5", "3-4"})
    void prefixesTextThatASpreadsheetWouldInterpret(String text) {
        assertThat(SpreadsheetText.protectText(text)).isEqualTo("'" + text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "5%",
                "5 %",
                "(5)",
                "($1,200.50)",
                "$5",
                "5 €",
                "1E5%",
                "1'200",
                "\uFF11\uFF12",
                "MAR1",
                "sept-2",
                "1-Mar",
                "1DEC25",
                "March 1, 2027",
                "OKT1",
                "3 PM",
                "10:30a",
                "2027-01-09T08:30",
                "true",
                "FALSE"
            })
    void protectsAndRestoresFormattedNumbersDatesAndBooleans(String text) {
        assertThat(SpreadsheetText.protectText(text)).isEqualTo("'" + text);
        assertThat(SpreadsheetText.unprotectText("'" + text)).isEqualTo(text);
        assertThat(SpreadsheetText.unprotectText(text)).isEqualTo(text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Milk 3.5%", "7up", "SKU-1", "a=b", "May", "Marmalade 1", "(large)", "0123A"})
    void keepsOrdinaryText(String text) {
        assertThat(SpreadsheetText.protectText(text)).isEqualTo(text);
    }

    @Test
    void protectsAFormulaAfterASemicolon() {
        assertThat(SpreadsheetText.protectText("Milk;=1+1; fresh")).isEqualTo("Milk;'=1+1; fresh");
    }

    @Test
    void protectsTextButLeavesNumbersNumeric() throws IOException {
        assertThat(writeRow(true)).isEqualTo("\uFEFFsku,name,sold\r\n'04006381333931,\"'=1+1, \"\"crème\"\"\",-3\r\n");
    }

    @Test
    void writesRawTextForPrograms() throws IOException {
        assertThat(writeRow(false)).isEqualTo("sku,name,sold\r\n04006381333931,\"=1+1, \"\"crème\"\"\",-3\r\n");
    }

    private static String writeRow(boolean protectsText) throws IOException {
        StringWriter output = new StringWriter();
        CsvExport.writeRows(Stream.of(Json.MAPPER.readTree(ROW)), "sku,name,sold", output, protectsText);
        return output.toString();
    }
}
