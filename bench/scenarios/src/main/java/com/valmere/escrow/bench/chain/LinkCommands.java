package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Shell commands that replace a local cluster's proxy, for a chain on other machines. Each gets the stores as a
 * comma-separated list in the environment variable STORES.
 */
public record LinkCommands(String cut, String heal) {
    void setCut(List<Integer> stores, boolean isCut) throws IOException {
        String command = isCut ? cut : heal;
        ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).inheritIO();
        builder.environment().put("STORES", stores.stream().map(String::valueOf).collect(Collectors.joining(",")));
        int exitCode = builder.start().onExit().join().exitValue();
        if (exitCode != 0) {
            throw new CommandException("'" + command + "' exited with code " + exitCode);
        }
    }
}
