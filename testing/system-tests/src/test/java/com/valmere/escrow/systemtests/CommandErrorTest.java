package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.cli.EscrowCommand;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.localcluster.LocalNetwork;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.CommandResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Help, exit codes and error messages. No test here starts a node. */
class CommandErrorTest {
    @TempDir
    private Path directory;

    @Test
    void everyCommandHasHelpWithExamples() {
        for (CommandLine command :
                listCommands(EscrowCommand.createCommandLine()).toList()) {
            String name = command.getCommandSpec().qualifiedName();
            Object[] arguments =
                    Stream.of((name + " --help").split(" ")).skip(1).toArray();
            assertThat(runEscrow(arguments).requireSuccess())
                    .contains("Usage: " + name, "Examples:")
                    .contains(command.getCommandSpec().usageMessage().footer());
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
                    clutser                                     | Did you mean: escrow cluster
                    cluster                                     | Missing required subcommand
                    cluster up                                  | --dir
                    cluster up --dir DIR --stores 0             | '0' is not a number from 1 to 65535
                    cluster up --dir DIR --shards x             | --shards
                    cluster up --dir DIR --base-port 70000      | --base-port
                    cluster up --dir DIR --wan-rtt-ms -1        | --wan-rtt-ms
                    cluster up --dir DIR --supplier-url ftp://x | --supplier-url
                    cluster start --dir DIR store-1             | a node id looks like store-1-2
                    cluster cut --dir DIR                       | --stores
                    cluster cut --dir DIR --stores 9-4          | '4' is not a number from 9
                    cluster cut --dir DIR --stores 1 --hub 2    | mutually exclusive
                    cluster heal --dir DIR --hub 4              | '4' is not a number from 1 to 3
                    import prices --dir DIR prices.csv          | prices
                    import products products.csv                | Give either --dir or --url
                    init --dir DIR --hosts 127.0.0.1:80         | without a port
                    init --dir DIR --hosts 127.0.0.1,127.0.0.2  | Give --backup-url
                    audit --url http://hub.invalid:7100         | would send the token unencrypted
                    prune --dir DIR --retention-days 3          | '3' is not a number from 7
                    export products --dir DIR absent/stock.csv  | The directory of absent/stock.csv does not exist
                    """)
    void aUsageErrorExitsWithTwoAndChangesNothing(String commandLine, String expectedError) {
        assertThat(runCommandLine(commandLine).requireFailure(2)).contains(expectedError, "--help");
        assertThat(directory).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    node --dir DIR store-2-1                                | has no node store-2-1
                    host list --dir DIR --host 127.0.0.2                    | has no host 127.0.0.2
                    host stop --dir DIR --host 127.0.0.1 --node store-2-1   | has no node store-2-1
                    store rebuild --dir DIR --stores 1-2                    | has no store 2
                    credentials revoke-node --dir DIR store-2-1             | has no node store-2-1
                    credentials revoke-store --dir DIR --store 2            | never had store 2
                    """)
    void anUnknownNameIsAUsageError(String commandLine, String expectedError) {
        runCommandLine("init --dir DIR --stores 1 --shards 1 --hosts 127.0.0.1").requireSuccess();
        assertThat(runCommandLine(commandLine).requireFailure(2)).contains(expectedError);
    }

    @Test
    void initAssumesNoDeduplicationAndRejectsACredentialFileWithoutAUrl() throws IOException {
        String commandLine = "init --dir DIR --stores 1 --hosts 127.0.0.1 --supplier-credential-file /etc/credential";
        assertThat(runCommandLine(commandLine).requireFailure(2)).contains("needs --supplier-url");

        runCommandLine(commandLine + " --supplier-url https://supplier.test/").requireSuccess();

        assertThat(new DeploymentDirectory(directory)
                        .readDeployment()
                        .settings()
                        .supplier())
                .isEqualTo(new Receiver(URI.create("https://supplier.test/"), 0, "/etc/credential"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    --backup-url /mnt/x             | must be file:PATH
                    --backup-url file:x --no-backup | Give either
                    --backup-credential-file key    | needs --backup-url
                    """)
    void anInvalidBackupOptionCreatesNoCluster(String options, String expectedError) {
        assertThat(runCommandLine("cluster up --dir DIR " + options).requireFailure(2))
                .contains(expectedError);
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void hubsOnOneHostBackUpBesideTheirData() throws IOException {
        runCommandLine("init --dir DIR --stores 1 --shards 1 --hosts 127.0.0.1").requireSuccess();
        DeploymentDirectory files = new DeploymentDirectory(directory);

        assertThat(runCommandLine("backup enable --dir DIR").requireFailure(1)).contains("Give it as --url");
        assertThat(NodeConfig.read(files.getConfigFile(NodeId.ofHub(2, 1))).backup())
                .isEqualTo(new BackupLocation(
                        "file:" + directory.resolve("backup"),
                        null,
                        files.readSecrets().computeChainId()));
        assertThat(NodeConfig.read(files.getConfigFile(NodeId.ofStore(1, 1))).backup())
                .isNull();
    }

    @Test
    void aRestoreWithoutARepositoryChangesNothing() throws IOException {
        runCommandLine("init --dir DIR --stores 1 --shards 1 --hosts 127.0.0.1 --no-backup")
                .requireSuccess();

        assertThat(runCommandLine("backup restore --dir DIR").requireFailure(1)).contains("names no backup repository");
        assertThat(runCommandLine("backup verify --dir DIR --url file:" + directory + "/absent")
                        .requireFailure(1))
                .contains("absent");
        runCommandLine("host restore --dir DIR --host 127.0.0.1").requireFailure(1);

        assertThat(new DeploymentDirectory(directory).findBackupSetting()).contains(BackupSetting.NONE);
        assertThat(directory.resolve("absent")).doesNotExist();
    }

    @Test
    void aFileInPlaceOfTheDirectoryIsNamed() throws IOException {
        Path file = Files.createFile(directory.resolve("file"));
        assertThat(runEscrow("cluster", "up", "--dir", file).requireFailure(1))
                .contains(file + " exists, and is not a directory");
    }

    @Test
    void aDirectoryWithoutAClusterIsNamed() {
        assertThat(runEscrow("cluster", "status", "--dir", directory).requireFailure(1))
                .contains(directory + " holds no cluster", "escrow cluster up");
    }

    @Test
    void aMissingFileIsNamed() {
        Path file = directory.resolve("absent.csv");
        assertThat(runEscrow("import", "products", "--dry-run", file).requireFailure(1))
                .contains(file + " does not exist");
    }

    @Test
    void aPortInUseAndTheStoppedClusterSayWhatToDo() throws IOException {
        try (PortReservation ports = PortReservation.reservePorts(LocalNetwork.countPorts(1, 2));
                ServerSocket occupant = new ServerSocket(ports.getBasePort(), 0, InetAddress.getLoopbackAddress())) {
            int port = occupant.getLocalPort();
            assertThat(runEscrow("cluster", "up", "--dir", directory, "--stores", 1, "--base-port", port)
                            .requireFailure(1))
                    .contains("port " + port, "in use", "--base-port");

            Path file = Files.writeString(directory.resolve("products.csv"), "sku,name,unit,stock\nA,Pen,each,1\n");
            assertThat(runEscrow("import", "products", "--dir", directory, file).requireFailure(1))
                    .contains("stopped", "escrow cluster up");
            assertThat(runEscrow("cluster", "cut", "--dir", directory, "--stores", 1)
                            .requireFailure(1))
                    .contains("stopped", "escrow cluster up");
            assertThat(runEscrow("cluster", "heal", "--dir", directory, "--stores", 2)
                            .requireFailure(2))
                    .contains("has no store 2");
            assertThat(runEscrow("cluster", "stop", "--dir", directory, "store-2-1")
                            .requireFailure(2))
                    .contains("has no node store-2-1");
            assertThat(runEscrow("cluster", "up", "--dir", directory, "--shards", 3)
                            .requireFailure(1))
                    .contains("has 2 shards");
            assertThat(runEscrow("cluster", "status", "--dir", directory, "--json")
                            .parseJson()
                            .path("nodes"))
                    .hasSize(9)
                    .allMatch(node -> node.required("pid").isNull());
            runEscrow("cluster", "down", "--dir", directory).requireSuccess();
        }
    }

    private CommandResult runCommandLine(String commandLine) {
        return runEscrow(Stream.of(commandLine.split(" "))
                .map(argument -> argument.equals("DIR") ? directory : argument)
                .toArray());
    }

    private static Stream<CommandLine> listCommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command),
                command.getSubcommands().values().stream()
                        .filter(subcommand -> !subcommand.getCommandSpec().helpCommand())
                        .flatMap(CommandErrorTest::listCommands));
    }
}
