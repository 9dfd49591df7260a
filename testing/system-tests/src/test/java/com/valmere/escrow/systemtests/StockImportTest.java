package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.api.ImportCounts;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands that import and export each store's stock. */
@ExtendWith(ChainExtension.class)
class StockImportTest {
    @TempDir
    private Path directory;

    @Test
    void importIncludesAPartitionedStoreAndIsSkippedWhenRepeated(TestChain chain) throws IOException {
        String sku = chain.createItem(0);
        String rows = "store,sku,stock\n1,SKU,24\n2,SKU,10\n".replace("SKU", sku);
        assertThat(chain.runCommand("import", "stock", writeFile(rows + "1,absent,1\n"))
                        .requireFailure(1))
                .contains("line 4, column sku");
        assertThat(chain.getHubs().getItem(sku).onHand()).isZero();
        chain.partitionStore(2);
        waitUntilAsserted(() -> assertThat(chain.getHubs()
                        .api()
                        .getJson("/v1/items/" + sku + "/slices?after=1")
                        .at("/slices/0/mode")
                        .asString())
                .isEqualTo("partitioned"));

        chain.runCommand("import", "stock", writeFile(rows)).requireSuccess();

        assertThat(chain.createTill(1)
                        .getApi()
                        .getJson("/v1/items/" + sku)
                        .required("slice_if_cut")
                        .asLong())
                .isGreaterThanOrEqualTo(24);
        chain.reconnectStore(2);
        JsonNode report =
                chain.runCommand("import", "stock", "--json", writeFile(rows)).parseJson();
        assertThat(ImportCounts.ofJson(report)).isEqualTo(new ImportCounts(0, 2, 0, 0, List.of()));
        assertThat(chain.getHubs().getItem(sku).onHand()).isEqualTo(34);
        Path export = directory.resolve("export.csv");
        chain.runCommand("export", "stock", export).requireSuccess();
        assertThat(Files.readString(export)).contains("\n1," + sku + ",24,", "\n2," + sku + ",10,");
    }

    @Test
    void exportedProductsImportAgainAndOnlyUpdateChangesAName(TestChain chain) throws IOException {
        String sku = chain.createItem(5);
        chain.getHubs().putItem(sku, Map.of("name", "=Old"));
        Path export = directory.resolve("export.csv");
        chain.runCommand("export", "products", export).requireSuccess();
        Path file = writeFile(Files.readString(export)
                .lines()
                .filter(line -> line.contains("sku,name") || line.startsWith(sku))
                .collect(Collectors.joining("\n")));
        chain.getHubs().putItem(sku, Map.of("name", "New"));

        assertThat(chain.runCommand("import", "products", file).requireSuccess())
                .contains("1 row differed");
        assertThat(chain.getHubs().getItem(sku).name()).isEqualTo("New");
        chain.runCommand("import", "products", "--update", file).requireSuccess();
        assertThat(chain.getHubs().getItem(sku).name()).isEqualTo("=Old");
    }

    private Path writeFile(String content) throws IOException {
        return Files.writeString(directory.resolve("import.csv"), content);
    }
}
