package com.valmere.escrow.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.node.backup.Repositories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A SeaweedFS process on loopback, as a real S3 server with one bucket. {@code .ci/install-tools} installs it. */
final class SeaweedServer implements AutoCloseable {
    private static final Path PROGRAM =
            Path.of("../../.ci/tools/seaweedfs/bin/weed").toAbsolutePath();
    private static final List<String> SERVICES = List.of("s3", "master", "volume", "filer");
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    /** For this long after its election, the master waits for volume servers, and blocks all writes but the first. */
    private static final Duration VOLUME_GROWTH_DELAY = Duration.ofSeconds(15);

    private final PortReservation ports;
    private final Path credentialFile;
    private final Process process;

    /** Skips the test if the program is not installed. */
    SeaweedServer(Path directory) throws IOException, InterruptedException {
        assumeTrue(Files.isExecutable(PROGRAM), PROGRAM + " is missing; run .ci/install-tools");
        ports = PortReservation.reservePorts(2 * SERVICES.size());
        credentialFile = Files.writeString(
                directory.resolve("s3-credentials"),
                "aws_access_key_id = test-key\naws_secret_access_key = test-secret\n");
        Path identities = Files.writeString(directory.resolve("identities.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}
                """);
        List<String> command = new ArrayList<>(List.of(
                PROGRAM.toString(),
                "server",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + directory.resolve("filer.sock"),
                "-s3",
                "-s3.config=" + identities,
                "-s3.localSocket=" + directory.resolve("s3.sock"),
                "-s3.port.iceberg=0"));
        for (int i = 0; i < SERVICES.size(); i++) {
            command.add("-" + SERVICES.get(i) + ".port=" + (ports.getBasePort() + 2 * i));
            command.add("-" + SERVICES.get(i) + ".port.grpc=" + (ports.getBasePort() + 2 * i + 1));
        }
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("weed.log").toFile())
                .start();
        try {
            waitForWrite("first");
            Thread.sleep(VOLUME_GROWTH_DELAY);
            waitForWrite("second");
        } catch (IOException | InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    BackupLocation getLocation(String prefix) {
        return new BackupLocation("s3://backups/" + prefix + "?endpoint=" + getEndpoint(), credentialFile.toString());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        ports.close();
    }

    private String getEndpoint() {
        return "http://127.0.0.1:" + ports.getBasePort();
    }

    /** The server creates a bucket at an administrator's first write. */
    private void waitForWrite(String key) throws IOException, InterruptedException {
        BackupRepository repository = new Repositories().openRepository(getLocation("start"));
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (true) {
            try {
                repository.createIfAbsent(key, new byte[1]);
                return;
            } catch (IOException e) {
                if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }
}
