package com.valmere.escrow.node;

import java.io.IOException;
import java.util.List;

/** Finds at a node's start what the JVM would report only at first use, which may be hours later and in every node. */
final class StartupChecks {
    /** A runtime built with jlink may lack these. They serve Netty and the outbox. */
    private static final List<String> REQUIRED_MODULES = List.of("jdk.unsupported", "jdk.net", "java.security.jgss");

    private StartupChecks() {}

    static void checkRuntime() throws IOException {
        for (String module : REQUIRED_MODULES) {
            if (ModuleLayer.boot().findModule(module).isEmpty()) {
                throw new IOException(
                        "the Java runtime in " + System.getProperty("java.home") + " lacks the module " + module);
            }
        }
        NativeLibraries.loadLibraries();
    }
}
