package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.cluster.node.LoadMonitor.Level;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sizer depends on the serial collector's arithmetic and on a store's options, so it runs in a JVM with those. */
class YoungGenerationSizerTest {
    @Test
    void edenGrowsAndShrinksAgain() throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:MaxRAM=8g"));
        command.addAll(NodeCommandLine.STORE_OPTIONS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), SizedProcess.class.getName()));

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        List<Integer> edenSizesMib =
                process.inputReader().lines().map(Integer::valueOf).toList();

        assertThat(edenSizesMib.get(0)).isBetween(70, 150);
        assertThat(edenSizesMib.get(1)).isGreaterThan(300);
        assertThat(edenSizesMib.get(2)).isBetween(70, 150);
        assertThat(edenSizesMib.get(3)).isLessThan(8);
    }

    static final class SizedProcess {
        /** As much as a store with the full catalog holds. */
        static final byte[] LIVE_DATA = new byte[18 << 20];

        public static void main(String[] arguments) {
            YoungGenerationSizer sizer = new YoungGenerationSizer();
            for (Level level : List.of(Level.ELEVATED, Level.HIGH, Level.ELEVATED, Level.NORMAL)) {
                sizer.resizeGeneration(level);
                ManagementFactory.getMemoryPoolMXBeans().stream()
                        .filter(pool -> pool.getName().equals("Eden Space"))
                        .forEach(pool -> System.out.println(pool.getUsage().getCommitted() >> 20));
            }
        }
    }
}
