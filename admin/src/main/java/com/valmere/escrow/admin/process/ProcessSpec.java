package com.valmere.escrow.admin.process;

import com.valmere.escrow.transport.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * A background process of a deployment.
 *
 * @param command builds a java command that ends with {@code mainClass} and absolute paths, among them {@code configFile}
 * @param probeAddresses the process has started once these of {@code listenAddresses} accept connections
 */
public record ProcessSpec(
        String name,
        Class<?> mainClass,
        Path configFile,
        Supplier<List<String>> command,
        Path logFile,
        List<Address> listenAddresses,
        List<Address> probeAddresses) {}
