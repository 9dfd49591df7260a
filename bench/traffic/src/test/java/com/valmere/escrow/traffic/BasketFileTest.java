package com.valmere.escrow.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BasketFileTest {
    @Test
    void gzippedRowsAreGroupedByStore(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("baskets.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write("store,account,lines\r\n7,12,milk:1 tea:2 milk:3\r\n9,,tea:1\r\n7,12,tea:5\r\n"
                    .getBytes(StandardCharsets.UTF_8));
        }

        BasketHistory history = BasketFile.readHistory(file);

        assertThat(history.skus()).containsExactly("milk", "tea");
        assertThat(history.stores())
                .containsExactly(
                        List.of(
                                new Basket(0, List.of(createLine(0, 4), createLine(1, 2))),
                                new Basket(0, List.of(createLine(1, 5)))),
                        List.of(new Basket(Basket.NO_ACCOUNT, List.of(createLine(1, 1)))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,2", "1,2,", "1,2,milk", "1,2,milk:0", "1,2,milk:1.5", "1,2,milk:1,tea:1"})
    void invalidRowIsReportedWithItsLineNumber(String row) {
        assertThatThrownBy(() -> BasketFile.parseRows(List.of("store,account,lines", "1,2,milk:1", row)))
                .hasMessageStartingWith("line 3: expected");
    }

    private static Line createLine(int item, long quantity) {
        return new Line(item, quantity, Line.NO_PRICE);
    }
}
