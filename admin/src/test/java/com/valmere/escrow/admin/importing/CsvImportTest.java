package com.valmere.escrow.admin.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.SpreadsheetText;
import com.valmere.escrow.admin.importing.CsvImport.Subject;
import com.valmere.escrow.runtime.http.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class CsvImportTest {
    private static final Set<String> UNKNOWN_SKUS = Set.of("absent", "00000004252614");
    private static final String HEADER = "sku,name,unit,stock\n";
    private static final String CLEAN_FILE = HEADER + "012345678905,\"Café, ground\",each,1200\nB-2,Gouda,gram,0\n";
    private static final List<String> EXPECTED_PRODUCTS = List.of(
            "{\"sku\":\"012345678905\",\"name\":\"Café, ground\",\"unit\":\"each\",\"stock\":1200}",
            "{\"sku\":\"B-2\",\"name\":\"Gouda\",\"unit\":\"gram\",\"stock\":0}");

    static Stream<String> listSpreadsheetExports() {
        return Stream.of(
                CLEAN_FILE,
                String.join(
                        "\r\n",
                        "\uFEFFProducts, week 12;;;",
                        ";;;",
                        "SKU;Name;Unit;Stock",
                        "",
                        "012345678905;Café, ground;Each;1200",
                        ";;;",
                        "B-2;Gouda;GRAM;0",
                        ""),
                "sep=;\r\"sku\";\"name\";\"unit\";\"stock\"\r=\"012345678905\";\"Café, ground\";each;1200,00\rB-2;Gouda;gram;0",
                "stock\tnote\tunit\tname\t Sku \n1 200\t\teach\tCafé, ground\t 012345678905\u00A0\n0.0\tx\tgram\tGouda\tB-2\t\t\n",
                CLEAN_FILE.replace("\n0123", "\n'0123"),
                CLEAN_FILE + CLEAN_FILE,
                "\"Spring\" price list\n" + CLEAN_FILE,
                "\"Spring price list\r\nStore,Valmere,Week,12\r\n" + CLEAN_FILE,
                CLEAN_FILE + "00012345678905,\"Café, ground\",each,1200\n");
    }

    @ParameterizedTest
    @MethodSource("listSpreadsheetExports")
    void readsAnExportLikeTheCleanFile(String content) throws IOException {
        assertThat(readRows(Subject.PRODUCTS, content)).isEqualTo(EXPECTED_PRODUCTS);
    }

    @Test
    void readsOtherEncodingsByTheirMarkOrTheirName() throws IOException {
        Charset windows = Charset.forName("windows-1252");
        assertThat(readRows(Subject.PRODUCTS, CLEAN_FILE.getBytes(StandardCharsets.UTF_16), StandardCharsets.UTF_8))
                .isEqualTo(EXPECTED_PRODUCTS);
        assertThat(readRows(Subject.PRODUCTS, CLEAN_FILE.getBytes(windows), windows))
                .isEqualTo(EXPECTED_PRODUCTS);
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, CLEAN_FILE.getBytes(windows), StandardCharsets.UTF_8))
                .hasMessageContainingAll("line 2, column name", "--encoding");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    4.00638E+12,Pen,each,5     | column sku, value "4.00638E+12": is in scientific notation
                    "4,00638E+12",Pen,each,5   | column sku, value "4,00638E+12": is in scientific notation
                    4006381333931.0,Pen,each,5 | column sku, value "4006381333931.0": was formatted as a number
                    101446.0,Pen,each,5        | column sku, value "101446.0": was formatted as a number
                    ="101446.0",Pen,each,5     | was formatted as a number
                    ="#N/A",Pen,each,5         | is a spreadsheet's error value
                    "101,446",Pen,each,5       | column sku, value "101,446": was formatted as a number
                    0 42100 00526 4,Pen,each,5 | is the barcode 042100005264
                    12345678905,Pen,each,5     | column sku, value "12345678905": is also on line 2
                    "#N/A",Pen,each,5          | column sku, value "#N/A": is a spreadsheet's error value
                    C,Kellogg\u0092s,each,5    | has a control character from U+0080 to U+009F
                    ,Pen,each,5                | column sku, value "": is empty
                    B-2,Gouda,gram,1           | column sku, value "B-2": is also on line 3
                    12345678905000000000000000000000000000000000000000000000000000000,Pen,each,1 | at most 64 characters
                    C,Pen,box,5                | column unit, value "box": must be each or gram
                    C,Pen,each,-5              | column stock, value "-5": is negative
                    C,Pen,each,2.5             | column stock, value "2.5": must be a whole number
                    C,Pen,each,1.200           | column stock, value "1.200": is ambiguous
                    C,Pen,each,1E+06           | column stock, value "1E+06": is in scientific notation
                    C,Pen,each                 | column stock, value "": must be a number
                    C,Pen,each,99999999999999999999 | column stock, value "99999999999999999999": must be from 0 to
                    C,Pen,each,1,200           | column 5, value "200": the header has only 4 columns
                    """)
    void rejectsAnInvalidRowByLineColumnAndValue(String row, String expectedError) {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, CLEAN_FILE + row + "\nD,Ink,each,1\n"))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("test.csv", "line 4, ", expectedError);
    }

    @Test
    void countsTheLinesOfTitlesBlankRowsAndWrappedCells() {
        assertThatThrownBy(() ->
                        readRows(Subject.PRODUCTS, "Title\n\n" + HEADER + "A,\"two\nlines\",each,1\n\nB,x,each,-1"))
                .hasMessageContaining("line 7, column stock");
    }

    @Test
    void rejectsAnUnclosedQuotationMark() {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, HEADER + "A,\"Pen,each,1\nB,Ink,each,2\n"))
                .isInstanceOf(CommandException.class)
                .hasMessageContainingAll("line 2", "quotation marks");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "Q1,\"Family pizza,each,5\nQ2,Cola,each,60\nQ3,Pizza 12\",each,700\n",
                HEADER + "Q1,\"Family pizza,each,5\rQ3,Pizza 12\",each,700\r",
                HEADER + "Q1,\"Family pizza,each,5\nQ2,\"Cola\",each,60\n",
                "sku,name,unit,stock,note\nQ1,Pizza,each,5,\"\nQ2,Cola,each,60,\"\n",
                "sku,name,unit,stock,note\nQ1,\"Pizza, large\",each,5,\"\nQ2,Cola,each,60,\"\n"
            })
    void rejectsStrayQuotationMarksThatEncloseRows(String content) {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, content))
                .hasMessageContainingAll("line 2", "quotation marks");
    }

    @Test
    void readsAWrappedCellWithSeparators() throws IOException {
        assertThat(readRows(Subject.PRODUCTS, HEADER + "A,\"Nuts, salted, 200 g\nalmond, cashew, pecan\",each,1\n"))
                .hasSize(1);
    }

    @Test
    void readsAWrappedCellOfAnExtraColumn() throws IOException {
        assertThat(
                        readRows(
                                Subject.PRODUCTS,
                                "sku,name,unit,stock,\"long\ntext\",brand,price,vat\nA,Muesli,each,5,\"Crunchy, sweet\nNo salt\",Acme,2.99,7\n"))
                .hasSize(1);
        assertThat(readRows(
                        Subject.ACCOUNTS, "account,points,home_store,address,floor,zip\n1,50,1,\"Flat\n12\",3,10115\n"))
                .hasSize(1);
    }

    @Test
    void rejectsADataRowAboveTheHeader() {
        Map.of(
                        Subject.PRODUCTS, "Title\n4006381333931,\"Pen, red\",each,5\n" + HEADER + "veg,Leek,gram,9\n",
                        Subject.STOCK, "\r\n1;A;12\r\nstore,sku,stock\r\n",
                        Subject.ACCOUNTS, "\n7,10,\naccount,points,home_store\n")
                .forEach((subject, content) -> assertThatThrownBy(() -> readRows(subject, content))
                        .hasMessageContainingAll("line 2, ", "above the header, which is on line 3"));
    }

    @Test
    void rejectsConcatenatedFilesWithDifferentSeparators() {
        assertThatThrownBy(() -> readRows(
                        Subject.ACCOUNTS, "account;points;home_store\n1;5;1\naccount,points,home_store\n2,5,1\n"))
                .hasMessageContaining("line 3, ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            STOCK    | store,sku,stock,shelf,note     | 1,A,1,200,000,,
            STOCK    | store,sku,stock,,              | 1,A,1,200,000
            ACCOUNTS | account,home_store,points,note | 7,1,1,200,
            DEMAND   | store,sku,units_per_day,note   | 1,A,2,5,
            """)
    void rejectsAnUnquotedNumberWithACommaBeforeEmptyCells(Subject subject, String header, String row) {
        assertThatThrownBy(() -> readRows(subject, header + "\n" + row))
                .hasMessageContainingAll("line 2, ", "may be one number or two fields");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            STOCK    | store,sku,price,stock,note           | 1,A,1,299.00,20,
            STOCK    | store,sku,price,stock,note           | 1,A,2,50,20,
            STOCK    | store,sku,price,stock,note           | 1,A,1,299.00,20/1,B,2.00,30
            ACCOUNTS | account,home_store,spend,points,note | 7,1,1,250,40,
            PRODUCTS | sku,unit,stock,name,note             | A,each,5,Milk, whole,
            """)
    void rejectsAnUnquotedCommaThatShiftsLaterColumns(Subject subject, String header, String rows) {
        assertThatThrownBy(() -> readRows(subject, header + "\n" + rows.replace('/', '\n')))
                .hasMessageContainingAll("line 2, ", "may be one value or two fields");
    }

    @Test
    void readsATrailingSeparatorAfterNumericColumns() throws IOException {
        assertThat(readRows(Subject.STOCK, "store,sku,shelf,stock\n1,A,1,200,\n"))
                .singleElement()
                .asString()
                .endsWith("\"stock\":200}");
    }

    @Test
    void doesNotReadAStockNumberAsTheStock() throws IOException {
        assertThat(readRows(Subject.PRODUCTS, "SKU #,Name,Unit,Stock #,# On hand\nA,Kettle,each,104455,20\n"))
                .singleElement()
                .asString()
                .endsWith("\"stock\":20}");
    }

    @Test
    void rejectsASkuWithAnAmbiguousApostrophe() {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, "sku,name,unit,stock\n'0123A,Eggs,each,6\n"))
                .hasMessageContaining("starts with an apostrophe");
    }

    @Test
    void readsANumericExtraColumnAndATrailingSeparator() throws IOException {
        assertThat(readRows(Subject.STOCK, "store,sku,stock,shelf\n1,A,1,200\n1,B,1,front,\n"))
                .hasSize(2)
                .allMatch(row -> row.endsWith("\"stock\":1}"));
    }

    @Test
    void rejectsExportedStockRecordsThatExceedOnHand() throws IOException {
        String content = "store,sku,stock,held,exclusive,excess_stock\n1,A,49,45,45,";

        assertThatThrownBy(() -> readRows(Subject.STOCK, content + "4\n"))
                .hasMessageContaining("line 2, column excess_stock");
        assertThat(readRows(Subject.STOCK, content + "0\n")).hasSize(1);
    }

    @Test
    void pointsAProductFileWithAStoreColumnToImportStock() {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, "Store ID," + HEADER + "1,A,Pen,each,12\n"))
                .hasMessageContainingAll("line 1", "import stock");
    }

    @Test
    void rowsThatDifferInAnExtraColumnAreNotRepeats() {
        Map.of(
                        Subject.PRODUCTS, "branch," + HEADER + "North,A,Pen,each,12\nSouth,A,Pen,each,12\n",
                        Subject.STOCK, "store,sku,stock,shelf\n1,A,12,front\n1,A,12,back\n",
                        Subject.ACCOUNTS, "account,points,home_store,year\n7,10,1,2025\n7,10,1,2026\n")
                .forEach((subject, content) -> assertThatThrownBy(() -> readRows(subject, content))
                        .hasMessageContainingAll("line 3, ", "is also on line 2"));
    }

    @Test
    void listsEveryInvalidRowOfStock() {
        assertThatThrownBy(() -> readRows(
                        Subject.STOCK,
                        "store,sku,stock\n1,042100005264,5\n1,04252614,6\n9,A,1\n1,absent,1\n1,B,-1\n1,C,\n"))
                .hasMessageContainingAll(
                        "line 3, column sku, value \"042100005264\": is also on line 2",
                        "line 4, column store, value \"9\": is not a store",
                        "line 5, column sku, value \"absent\": is not an item",
                        "line 6, column stock, value \"-1\": is negative",
                        "line 7, column stock, value \"\": must be a number");
    }

    @Test
    void findsRepeatsAndConflictsAmongRowsInTheSpillFile() throws IOException {
        String rows = IntStream.rangeClosed(1, 5_000)
                .mapToObj(store -> store + ",A," + store + "\n")
                .collect(Collectors.joining());
        String content = "store,sku,units_per_day\n" + rows;

        assertThat(readRows(Subject.DEMAND, content + rows))
                .isEqualTo(IntStream.rangeClosed(1, 5_000)
                        .mapToObj("{\"store\":%1$d,\"sku\":\"A\",\"units_per_day\":%1$d.0}"::formatted)
                        .toList());
        assertThatThrownBy(() -> readRows(Subject.DEMAND, content + "2,A,3\n"))
                .hasMessageContainingAll("line 5002, ", "is also on line 3,");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "007",
                "101446.0",
                "1,200",
                "12E5",
                "4.0E+12",
                "3-4",
                "-A",
                "=\"1\"",
                "'7",
                "'Nduja",
                "a;=b",
                "a;'=b",
                " milk",
                "milk ",
                "milk '",
                "12\"",
                "#N/A",
                "Caf\uFFFD",
                "\uD83D\uDC80"
            })
    void importsExportedTextUnchanged(String text) throws IOException {
        String cell = '"' + SpreadsheetText.protectText(text).replace("\"", "\"\"") + '"';

        String row = readRows(Subject.PRODUCTS, "sku,name,unit,on_hand,debt\n" + cell + "," + cell + ",each,5,0\n")
                .getFirst();

        assertThat(Json.MAPPER.readTree(row)).map(JsonNode::asString).startsWith(text, text, "each", "5");
    }

    @Test
    void keepsTwoFormsOfAUpcApartInAnExport() throws IOException {
        assertThat(
                        readRows(
                                Subject.PRODUCTS,
                                "sku,name,unit,on_hand,debt,sold,held,compensated\n'04252614,Can,each,5,0,0,0,0\n'042100005264,Pack,each,9,0,0,0,0\n"))
                .hasSize(2)
                .allMatch(row -> row.endsWith("\"verbatim\":true}"));
    }

    @Test
    void takesTwoFormsOfAUpcAsOneItemInAnotherFileWithOnHand() throws IOException {
        String content = "SKU,Name,Unit,On Hand\n042100005264,Tissues,each,50\n04252614,Tissues,each,";

        assertThat(readRows(Subject.PRODUCTS, content + "50\n")).hasSize(1);
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, content + "51\n"))
                .hasMessageContainingAll("line 3, ", "is also on line 2,");
    }

    @Test
    void rejectsConflictingDemandUnderTwoFormsOfAUpcAndKeepsAnUnknownSku() throws IOException {
        String content = "store,sku,units_per_day\n1,042100005264,500\n1,absent,2\n1,04252614,";

        assertThat(readRows(Subject.DEMAND, content + "500\n")).hasSize(2);
        assertThatThrownBy(() -> readRows(Subject.DEMAND, content + "1\n"))
                .hasMessageContainingAll("line 4, ", "is also on line 2,");
    }

    @Test
    void importsExportedAccountsExceptParkedPoints() throws IOException {
        String content = "account,balance,debt,held,imported,is_parked\n'007,10,0,10,25,false\n";

        assertThat(readRows(Subject.ACCOUNTS, content)).containsExactly("{\"account\":\"007\",\"points\":10}");
        for (String isParked : List.of("true", "1", "WAHR", "")) {
            assertThatThrownBy(() -> readRows(Subject.ACCOUNTS, content + "'8,5,0,0,0," + isParked + "\n"))
                    .hasMessageContaining("line 3, column is_parked");
        }
        assertThat(readRows(Subject.ACCOUNTS, content + "8,5,0,0,0,FALSE\n9,5,0,0,0,0\n"))
                .hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Stock $", "Stock (€)", "Stock %", "Stock +/-"})
    void valueOrShareColumnIsNotTheStock(String column) throws IOException {
        assertThat(readRows(Subject.PRODUCTS, "SKU,Name,Unit,On hand," + column + "\nA,Pen,each,12,48\n"))
                .singleElement()
                .asString()
                .contains("\"stock\":12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0,5", "2.400,5", "2 400,5", "1.200.000"})
    void periodIsAmbiguousInACommaSeparatedFileWithDecimalCommas(String value) {
        assertThatThrownBy(
                        () -> readRows(Subject.DEMAND, "store,sku,units_per_day\n1,A,1.200\n1,B,\"" + value + "\"\n"))
                .hasMessageContaining("line 2, column units_per_day");
    }

    @Test
    void commaIsAmbiguousInAFileWithBothDecimalMarks() {
        String content = "store;sku;units_per_day\n1;A;1,200\n1;B;2.400,5\n1;C;3,400.5\n";

        assertThatThrownBy(() -> readRows(Subject.DEMAND, content))
                .hasMessageContaining("line 2, column units_per_day");
    }

    @Test
    void rejectsPointsThatWereAddedToExportedAccounts() {
        assertThatThrownBy(() -> readRows(Subject.ACCOUNTS, "account,balance,is_parked,points\n7,10,false,500\n"))
                .hasMessageContainingAll("line 1", "points");
    }

    @Test
    void rejectsHomeStoresThatWereAddedToExportedAccounts() {
        assertThatThrownBy(() -> readRows(Subject.ACCOUNTS, "account,balance,is_parked,Home store\n7,10,false,2\n"))
                .hasMessageContainingAll("line 1", "home_store", "points");
    }

    @Test
    void namesTheColumnsThatAHeaderLacksOrRepeats() {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, "sku;name;quantity\n"))
                .hasMessageContaining("Line 1 lacks: unit, stock");
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, "sku,name,unit,stock,Stock\n"))
                .hasMessageContaining("column stock twice");
    }

    @Test
    void keepsTheLeadingZerosOfAnAccount() throws IOException {
        assertThat(readRows(Subject.ACCOUNTS, "Account,Points,Home Store\n007,10,2\n7,\"1,500,000\",\n007,10,2\n"))
                .containsExactly(
                        "{\"account\":\"007\",\"points\":10,\"home_store\":2}",
                        "{\"account\":\"7\",\"points\":1500000}");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Total",
                "Sum",
                "Total (2 items)",
                "Grand Total",
                "SUBTOTAL",
                "Gesamtergebnis",
                "****1234",
                "4006 XXXX 3931"
            })
    void rejectsALabelOrAMaskAsASku(String sku) throws IOException {
        assertThatThrownBy(() -> readRows(Subject.PRODUCTS, CLEAN_FILE + sku + ",All,each,1200"))
                .hasMessageContaining("line 4, column sku");
        assertThatThrownBy(() -> readRows(Subject.DEMAND, "store,sku,units_per_day\n1," + sku + ",5"))
                .hasMessageContaining("line 2, column sku");
        assertThat(readRows(Subject.PRODUCTS, CLEAN_FILE + "'" + sku + ",All,each,1200"))
                .hasSize(3);
    }

    @Test
    void rejectsAFooterWithTheCountAndTheSumOfTheAccounts() {
        assertThatThrownBy(() -> readRows(Subject.ACCOUNTS, "account,points,home_store\n1001,5,1\n1002,7,1\n2,12,\n"))
                .hasMessageContainingAll("line 4, column account", "has the sum of other rows");
    }

    @Test
    void listsEveryInvalidAccount() {
        assertThatThrownBy(() ->
                        readRows(Subject.ACCOUNTS, "account,points,home_store\n1,5,1\n1,6,1\nA7,1,1\n2,1,0\n3,1,99\n"))
                .hasMessageContainingAll(
                        "line 3, column account, value \"1\": is also on line 2",
                        "line 4, column account, value \"A7\"",
                        "line 5, column home_store, value \"0\"",
                        "line 6, column home_store, value \"99\": is not a store");
    }

    @Test
    void readsDemandWithADecimalComma() throws IOException {
        assertThat(readRows(Subject.DEMAND, "store;sku;units per day\n1;A;0,125\n2;A;12,5\n1;A;0.125\n"))
                .containsExactly(
                        "{\"store\":1,\"sku\":\"A\",\"units_per_day\":0.125}",
                        "{\"store\":2,\"sku\":\"A\",\"units_per_day\":12.5}");
    }

    @Test
    void readsAnExponentThatStatesEveryDigit() throws IOException {
        assertThat(readRows(Subject.DEMAND, "store,sku,units_per_day\n1,A,2.5E-01\n2,A,5e-03\n3,A,1.234E+03\n"))
                .containsExactly(
                        "{\"store\":1,\"sku\":\"A\",\"units_per_day\":0.25}",
                        "{\"store\":2,\"sku\":\"A\",\"units_per_day\":0.005}",
                        "{\"store\":3,\"sku\":\"A\",\"units_per_day\":1234.0}");
    }

    @Test
    void readsThreeDecimalsOfDemandOnlyWhereThePeriodIsTheDecimalMark() throws IOException {
        assertThat(readRows(Subject.DEMAND, "store,sku,units_per_day\n1,A,1.250\n"))
                .containsExactly("{\"store\":1,\"sku\":\"A\",\"units_per_day\":1.25}");
        assertThatThrownBy(() -> readRows(Subject.DEMAND, "store;sku;units_per_day\n1;A;1.250\n"))
                .hasMessageContaining("is ambiguous");
    }

    @Test
    void takesTheDecimalMarkFromAnyOtherRow() throws IOException {
        String content = "store\tsku\tunits_per_day\n1\tA\t3.125\n2\tA\t";

        assertThat(readRows(Subject.DEMAND, content + "0.5\n").getFirst()).endsWith(":3.125}");
        assertThatThrownBy(() -> readRows(Subject.DEMAND, content + "0,5\n"))
                .hasMessageContainingAll("line 2", "is ambiguous");
    }

    private static List<String> readRows(Subject subject, String content) throws IOException {
        return readRows(subject, content.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
    }

    private static List<String> readRows(Subject subject, byte[] content, Charset charset) throws IOException {
        try (CsvImport rows =
                new CsvImport(subject, new ChainKeys(store -> store <= 2, sku -> !UNKNOWN_SKUS.contains(sku)))) {
            rows.readFile(new CsvFile("test.csv", new ByteArrayInputStream(content), charset));
            return rows.listFirstRows(Integer.MAX_VALUE).stream()
                    .map(Json.MAPPER::writeValueAsString)
                    .toList();
        }
    }
}
