package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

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
        command.addAll(NodeCommandLine.STORE_OPTIONS);
        command.addAll(List.of("-Xlog:gc", "-cp", System.getProperty("java.class.path"), Allocator.class.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output).contains("Pause Young (Mixed)").doesNotContain("Pause Full");
    }

    /** Allocates 1 GiB in arrays that live long enough to be promoted. */
    static final class Allocator {
        private static final int ARRAY_SIZE_BYTES = 16 << 10;
        private static final byte[][] LIVE_ARRAYS = new byte[1_500][];

        private Allocator() {}

        public static void main(String[] arguments) {
            for (int i = 0; i < (1 << 30) / ARRAY_SIZE_BYTES; i++) {
                LIVE_ARRAYS[i % LIVE_ARRAYS.length] = new byte[ARRAY_SIZE_BYTES];
            }
        }
    }
}
