package com.valmere.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreCollectorTest {
    @Test
    void aStoreCollectsPromotedGarbageWithoutAFullCollection() throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-XX:+UnlockDiagnosticVMOptions");
        command.addAll(JvmOptions.STORE_OPTIONS);
        command.addAll(List.of("-Xlog:gc", "-cp", System.getProperty("java.class.path"), Allocator.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            String firstOldCollection = output.lines()
                    .filter(line -> line.contains("(Mixed)") || line.contains("Pause Full"))
                    .findFirst()
                    .orElseThrow();

            assertThat(firstOldCollection).contains("(Mixed)");
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Allocates 16 GiB in arrays that live long enough to be promoted. */
    static final class Allocator {
        private static final int ARRAY_COUNT = 1 << 20;
        private static final int ARRAY_SIZE_BYTES = 16 << 10;
        private static final byte[][] LIVE_ARRAYS = new byte[1_500][];

        private Allocator() {}

        public static void main(String[] arguments) {
            for (int i = 0; i < ARRAY_COUNT; i++) {
                LIVE_ARRAYS[i % LIVE_ARRAYS.length] = new byte[ARRAY_SIZE_BYTES];
            }
        }
    }
}
