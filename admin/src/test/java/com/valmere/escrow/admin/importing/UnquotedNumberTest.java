package com.valmere.escrow.admin.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.importing.CsvImport.Subject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An unquoted 1,200 must not be imported as 1. */
class UnquotedNumberTest {
    @Test
    void isRejectedBeforeAnEmptyCell() {
        assertThatThrownBy(() -> readStock("1,A,900,\n1,B,1,200,\n")).hasMessageContaining("line 3, ");
    }

    @Test
    void isRejectedIfRowsOmitTheirEmptyCells() {
        assertThatThrownBy(() -> readStock("1,A,900\n1,B,1,200\n")).hasMessageContaining("line 3, ");
        assertThatThrownBy(() -> readStock("1,B,1,200\n1,A,900\n")).hasMessageContaining("line 2, ");
    }

    @Test
    void isTwoCellsIfEveryRowIsComplete() {
        assertThatNoException().isThrownBy(() -> readStock("1,A,900,\n1,B,1,200\n"));
    }

    private static void readStock(String rows) throws IOException {
        byte[] content = ("store,sku,stock,note\n" + rows).getBytes(UTF_8);
        try (CsvImport csvImport = new CsvImport(Subject.STOCK, new ChainKeys(_ -> true, _ -> true))) {
            csvImport.readFile(new CsvFile("test.csv", new ByteArrayInputStream(content), UTF_8));
        }
    }
}
