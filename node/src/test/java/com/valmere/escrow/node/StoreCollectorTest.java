package com.valmere.escrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreCollectorTest {
    @Test
    void aStoreCollectsPromotedGarbageWithoutAFullCollection() throws IOException, InterruptedException {
        // With a larger young generation, no array would live long enough to be promoted.
        assertThat(findFirstLine(Allocator.class, "-XX:MaxNewSize=48m", "(Mixed)"))
                .contains("(Mixed)");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHeapGrowsUnderLoadAndShrinksWithoutAFullCollection(boolean keepsSelling)
            throws IOException, InterruptedException {
        assertThat(findFirstLine(Burst.class, "-D" + Burst.SELLING_PROPERTY + "=" + keepsSelling, Burst.END_LINE))
                .isEqualTo(Burst.END_LINE);
    }

    /** Runs {@code mainClass} as a store, until a line of its output has {@code text} or reports a full collection. */
    private static String findFirstLine(Class<?> mainClass, String option, String text)
            throws IOException, InterruptedException {
        return findFirstLine(JvmOptions.STORE_OPTIONS, mainClass, option, text);
    }

    static String findFirstLine(List<String> roleOptions, Class<?> mainClass, String option, String text)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-XX:+UnlockDiagnosticVMOptions");
        command.addAll(roleOptions);
        command.addAll(List.of(option, "-Xlog:gc", "-cp", System.getProperty("java.class.path"), mainClass.getName()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            return output.lines()
                    .filter(line -> line.contains(text) || line.contains("Pause Full"))
                    .findFirst()
                    .orElseThrow();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** Allocates until the free heap is twice the initial heap, and then waits until less than that is committed. */
    static final class Burst {
        static final String END_LINE = "the heap has grown and shrunk";

        /** Whether young collections continue after the burst, as at a store's usual rate. */
        static final String SELLING_PROPERTY = "keepsSelling";

        private static final int MAX_ARRAY_COUNT = 1 << 26;
        private static final int MAX_POLL_COUNT = 1_200;
        private static final byte[][] LIVE_ARRAYS = new byte[20_000][];

        private Burst() {}

        public static void main(String[] arguments) throws InterruptedException {
            HeapTrimmer.start(Duration.ofMillis(200));
            Runtime runtime = Runtime.getRuntime();
            long thresholdBytes = 2 * runtime.totalMemory();
            for (int i = 0; i % LIVE_ARRAYS.length != 0 || runtime.freeMemory() < thresholdBytes; i++) {
                if (i == MAX_ARRAY_COUNT) {
                    return;
                }
                LIVE_ARRAYS[i % LIVE_ARRAYS.length] = new byte[256];
            }
            for (int i = 0; i < MAX_POLL_COUNT; i++) {
                Thread.sleep(50);
                for (int j = 0; Boolean.getBoolean(SELLING_PROPERTY) && j < LIVE_ARRAYS.length; j++) {
                    LIVE_ARRAYS[j] = new byte[256];
                }
                if (runtime.totalMemory() < thresholdBytes) {
                    System.out.println(END_LINE);
                }
            }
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
