package com.valmere.escrow.bench.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Reads the CPU time and the memory of a cluster's nodes. A node is a process with its descendants. */
record ProcessCosts(List<ProcessHandle> nodes) {
    Duration readTotalCpuTime() {
        return nodes.stream()
                .flatMap(ProcessCosts::listProcesses)
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns the proportional set size of the largest node, or 0 on a system without Linux's /proc. */
    double readMaxPssMib() {
        return nodes.stream()
                        .mapToLong(node -> listProcesses(node)
                                .mapToLong(ProcessCosts::readPssKib)
                                .sum())
                        .max()
                        .orElse(0)
                / 1_024.0;
    }

    private static Stream<ProcessHandle> listProcesses(ProcessHandle node) {
        return Stream.concat(Stream.of(node), node.descendants());
    }

    private static long readPssKib(ProcessHandle process) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "smaps_rollup")).stream()
                    .filter(line -> line.startsWith("Pss:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }
}
