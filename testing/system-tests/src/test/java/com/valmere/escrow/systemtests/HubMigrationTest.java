package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.migration.LogPosition;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.node.DataFormatFile;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.PreviousRelease;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The refusals and interruptions of the hubs' migration. {@link ReleaseUpgradeTest} checks the data of every release. */
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
@Execution(ExecutionMode.CONCURRENT)
@ParameterizedClass
@CsvSource({"VERSION_3, 3, before-migration", "VERSION_4, 4, before-migration-0.4.0"})
class HubMigrationTest {
    private static final List<NodeId> HUB_NODES = NodeId.ofHub(1, 1).getGroupMembers();
    private static final String HOST_OPTION = "--host=127.0.0.1";
    private static final int PORT_COUNT = 64;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(PORT_COUNT);

    @AutoClose
    private DeploymentClient client;

    @Parameter(0)
    private PreviousRelease release;

    @Parameter(1)
    private int formatVersion;

    @Parameter(2)
    private String oldDataDirectory;

    private LocalCluster cluster;
    private String oldLibraryOption;

    @BeforeAll
    @Timeout(value = PreviousRelease.BUILD_TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    static void prepareBuilds() throws IOException {
        PreviousRelease.buildAll();
    }

    /** Hub 1 lacks the item, which only hubs 2 and 3 have acknowledged. */
    @BeforeEach
    void runPreviousRelease() throws IOException {
        oldLibraryOption = "--old-lib=" + release.findLibraryDirectory();
        runPreviousEscrow("cluster", "up", "--stores=1", "--shards=1", "--base-port", ports.getBasePort());
        cluster = LocalCluster.open(directory);
        client = cluster.openClient();
        runPreviousEscrow("cluster", "stop", "hub-1-1");
        client.createHubClient().putItem("tea", Map.of("name", "Tea"));
        client.createHubClient().adjustItem("tea", Map.of("quantity", 70, "reason", "test"), "first");
        cluster.killNodes(HUB_NODES);
        runPreviousEscrow("cluster", "down");
    }

    @AfterEach
    void killChain() throws IOException {
        LocalCluster.open(directory).killAll();
    }

    @Test
    @StartsChain
    void refusalsLeaveDataThatThePreviousReleaseOpens() throws IOException {
        Map<Path, Integer> hashes = hashHubFiles();
        assertThat(runEscrow("cluster", "start", "hub-2-1").requireFailure(1)).contains("escrow host migrate");
        assertThat(hashHubFiles()).isEqualTo(hashes);
        cluster.killAll();

        assertThat(runEscrow("cluster", "up").requireFailure(1)).contains("--old-lib");
        assertThat(runEscrow(
                                "cluster",
                                "up",
                                "--old-lib",
                                Distribution.getHome().resolve("lib"))
                        .requireFailure(1))
                .contains("its format version is 5, expected " + formatVersion);
        assertThat(runEscrow("host", "migrate", HOST_OPTION, "--node=hub-1-1", oldLibraryOption)
                        .requireFailure(1))
                .contains("the log position of hub-2-1 is unknown");
        Path positionFile = directory.resolve("positions.json");
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption, "--save-positions", positionFile)
                .requireSuccess();

        runPreviousEscrow("cluster", "up");
        assertThat(client.createHubClient()
                        .api()
                        .getJson("/v1/items/tea")
                        .required("on_hand")
                        .asLong())
                .isEqualTo(70);
        assertThat(runEscrow("cluster", "up", oldLibraryOption).requireFailure(1))
                .contains("is in use");
        runPreviousEscrow("cluster", "down");
        assertThat(runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption, "--positions", positionFile)
                        .requireFailure(1))
                .contains("has changed since its position was saved");
        assertMigrationKeepsItem();
    }

    @Test
    @StartsChain
    void oneIntactDiskIsMigratedOnlyAfterItsPromotion() throws IOException {
        TestChain.deleteDirectory(directory.resolve("data/hub-1-1"));
        TestChain.deleteDirectory(directory.resolve("data/hub-2-1"));

        assertThat(runEscrow("cluster", "up", oldLibraryOption).requireFailure(1))
                .contains("has 1 intact data directories");

        runEscrow("host", "promote", HOST_OPTION, "--node=hub-3-1").requireSuccess();
        assertMigrationKeepsItem();
    }

    @Test
    @StartsChain
    void aSourceThatIsLostAfterItsPeersWereMigratedAndStartedIsReplaced() throws IOException {
        Path positionFile = directory.resolve("positions.json");
        NodeId source = savePositions(positionFile);
        List<NodeId> peers =
                HUB_NODES.stream().filter(node -> !node.equals(source)).toList();
        for (NodeId peer : peers) {
            runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption, "--node=" + peer, "--positions", positionFile)
                    .requireSuccess();
        }
        cluster.startNodes(peers);
        cluster.killAll();
        TestChain.deleteDirectory(directory.resolve("data/" + source));

        // The first run fails after it has copied the snapshot, at its trust record.
        for (NodeId peer : peers) {
            Files.createDirectories(directory.resolve("data/" + peer + "/raft-seal.tmp/obstacle"));
        }
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireFailure(1);
        peers.forEach(peer -> TestChain.deleteDirectory(directory.resolve("data/" + peer + "/raft-seal.tmp")));

        assertMigrationKeepsItem();
    }

    @Test
    @StartsChain
    void theOnlySurvivorOfAMigrationIsPromotedAlthoughItWasNotTheSource() throws IOException {
        NodeId source = savePositions(directory.resolve("positions.json"));
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireSuccess();
        TestChain.deleteDirectory(directory.resolve("data/hub-1-1"));
        TestChain.deleteDirectory(directory.resolve("data/" + source));

        runEscrow("host", "promote", HOST_OPTION, oldLibraryOption, "--node=" + findFollower(source))
                .requireSuccess();

        assertMigrationKeepsItem();
    }

    @Test
    @StartsChain
    void aNodeThatHasRunSinceItsPositionWasSavedRefusesAnotherSource() throws IOException {
        Path firstFile = directory.resolve("first.json");
        NodeId source = savePositions(firstFile);
        assertMigrationKeepsItem();
        String followerOption = "--node=" + findFollower(source);
        runEscrow("host", "migrate", HOST_OPTION, followerOption, "--positions", firstFile)
                .requireSuccess();
        cluster.killAll();
        TestChain.deleteDirectory(directory.resolve("data/" + source));
        LogPosition.writeFile(
                firstFile,
                LogPosition.readFile(firstFile).stream()
                        .filter(position -> !position.node().equals(source))
                        .toList());
        Path secondFile = directory.resolve("second.json");
        runEscrow("host", "migrate", HOST_OPTION, "--node=" + source, "--save-positions", secondFile)
                .requireSuccess();

        assertThat(runEscrow("host", "migrate", HOST_OPTION, followerOption, "--positions", firstFile, secondFile)
                        .requireFailure(1))
                .contains(findFollower(source) + " has changed since its position was saved");
    }

    @Test
    @StartsChain
    void aMigratedChainWithoutARepositoryIsReportedUnlessThatWasChosen() throws IOException {
        assumeTrue(release == PreviousRelease.VERSION_3, "0.4.0 has a repository");
        assertThat(runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireSuccess())
                .contains("escrow backup enable");
        runEscrow("cluster", "up", "--no-backup").requireSuccess();
        assertThat(runEscrow("audit").errorOutput()).doesNotContain("no backup");

        // The operator's directory of a chain on several hosts has no such file after the migration.
        Files.delete(directory.resolve("backup.json"));

        CommandResult audit = runEscrow("audit");
        audit.requireSuccess();
        assertThat(audit.errorOutput()).contains("the hubs have no backup");
        assertThat(runEscrow("backup", "status").requireFailure(1)).contains("the backup is not enabled");
    }

    @Test
    @StartsChain
    void hubsThatAreLostBeforeTheirFirstStartAreRestoredFromASealOfThePreviousRelease() throws IOException {
        assumeTrue(release == PreviousRelease.VERSION_4, "0.3.0 has no repository");
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireSuccess();
        runPreviousEscrow("backup", "restore");
        for (NodeId node : HUB_NODES) {
            TestChain.deleteDirectory(directory.resolve("data/" + node));
        }

        assertThat(runEscrow("host", "restore", HOST_OPTION).requireFailure(1)).contains("0.4.0", "--old-lib");
        runEscrow("host", "restore", HOST_OPTION, oldLibraryOption).requireSuccess();
        assertMigrationKeepsItem();
    }

    /** Each run fails at another write, because a file or a directory has its name. */
    @Test
    @StartsChain
    void anInterruptedMigrationIsRepeatable() throws IOException {
        for (NodeId node : HUB_NODES) {
            Files.createFile(directory.resolve("data/" + node + "/" + oldDataDirectory));
            Files.createDirectories(directory.resolve("data/" + node + "/snapshot/manifest.tmp/obstacle"));
        }
        for (NodeId node : HUB_NODES) {
            runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireFailure(1);
            Files.delete(directory.resolve("data/" + node + "/" + oldDataDirectory));
            TestChain.deleteDirectory(directory.resolve("data/" + node + "/snapshot/manifest.tmp"));
        }
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption).requireSuccess();
        // As after a crash before each node's last step.
        for (NodeId node : HUB_NODES) {
            Path formatFile = directory.resolve("data/" + node).resolve(DataFormatFile.FILE_NAME);
            Files.delete(formatFile);
            if (release == PreviousRelease.VERSION_4) {
                Files.writeString(formatFile, "4\n");
            }
        }

        assertMigrationKeepsItem();
    }

    /** Returns the node that a migration chooses as the source: hub 2, unless hub 3 has a longer log. */
    private NodeId savePositions(Path file) throws IOException {
        runEscrow("host", "migrate", HOST_OPTION, oldLibraryOption, "--save-positions", file)
                .requireSuccess();
        return LogPosition.readFile(file).stream()
                .max(Comparator.comparingInt(LogPosition::term).thenComparingLong(LogPosition::index))
                .orElseThrow()
                .node();
    }

    /** Returns the other node that has the item. */
    private static NodeId findFollower(NodeId source) {
        return NodeId.ofHub(source.replica() == 2 ? 3 : 2, 1);
    }

    private void assertMigrationKeepsItem() {
        runEscrow("cluster", "up", oldLibraryOption).requireSuccess();
        for (int hub : TestChain.HUBS) {
            assertThat(client.createHubClient(hub).getItem("tea").onHand()).isEqualTo(70);
        }
        assertThat(runEscrow("audit").requireSuccess()).contains("Audit passed");
    }

    private Map<Path, Integer> hashHubFiles() throws IOException {
        Map<Path, Integer> hashes = new HashMap<>();
        try (Stream<Path> files = Files.walk(directory.resolve("data/hub-2-1"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }

    private void runPreviousEscrow(Object... arguments) {
        release.runEscrow(appendDirectory(arguments)).requireSuccess();
    }

    private CommandResult runEscrow(Object... arguments) {
        return CommandResult.runEscrow(appendDirectory(arguments));
    }

    private Object[] appendDirectory(Object[] arguments) {
        return Stream.concat(Stream.of(arguments), Stream.of("--dir", directory))
                .toArray();
    }
}
