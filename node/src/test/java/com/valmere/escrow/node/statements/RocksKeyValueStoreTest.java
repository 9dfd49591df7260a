package com.valmere.escrow.node.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.statements.KeyValueStore;
import com.valmere.escrow.hub.statements.KeyValueStore.EngineException;
import com.valmere.escrow.hub.statements.KeyValueStore.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksKeyValueStoreTest {
    @TempDir
    private Path directory;

    @BeforeEach
    void writeTable() throws IOException {
        try (RocksKeyValueStore store = new RocksKeyValueStore(directory)) {
            store.writeBatch(Stream.of(255, 200, 3, 2, 1)
                    .map(key -> new Write(toBytes(key), toBytes(key)))
                    .toList());
            store.writeBatch(List.of(new Write(toBytes(3), null)));
        }
    }

    @Test
    void aScanIsInUnsignedOrderAndExcludesItsEnd() throws IOException {
        try (RocksKeyValueStore store = new RocksKeyValueStore(directory)) {
            assertThat(scanValues(store)).containsExactly(2, 200);
        }
    }

    @Test
    void aCorruptTableFailsReadsUntilTheStoreIsCleared() throws IOException {
        byte[] table = Files.readAllBytes(findTable());
        table[3] ^= 1;
        Files.write(findTable(), table);

        assertFailsUntilCleared();
    }

    @Test
    void aMissingTableFailsReadsUntilTheStoreIsCleared() throws IOException {
        Files.delete(findTable());

        assertFailsUntilCleared();
    }

    private void assertFailsUntilCleared() throws IOException {
        try (RocksKeyValueStore store = new RocksKeyValueStore(directory)) {
            assertThatThrownBy(() -> scanValues(store)).isInstanceOf(EngineException.class);
            store.clear();
            store.writeBatch(List.of(new Write(toBytes(9), toBytes(9))));
            assertThat(scanValues(store)).containsExactly(9);
        }
    }

    private Path findTable() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static List<Integer> scanValues(KeyValueStore store) throws IOException {
        List<Integer> values = new ArrayList<>();
        store.scanRange(toBytes(2), toBytes(255), (_, value) -> values.add(Byte.toUnsignedInt(value[0])));
        return values;
    }

    private static byte[] toBytes(int value) {
        return new byte[] {(byte) value};
    }
}
