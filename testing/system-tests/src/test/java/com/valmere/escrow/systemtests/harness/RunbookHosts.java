package com.valmere.escrow.systemtests.harness;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.admin.process.PortReservation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Runs the commands of the runbooks without root. Each of their hosts is a loopback address and a directory, which
 * replaces {@code /var/lib/escrow}. A second directory, its system root, holds {@code /opt/escrow} and
 * {@code /etc/systemd}. {@code host start|stop} replaces {@code systemctl}, {@code escrow} runs in this JVM and starts
 * nodes from the shared {@link Distribution}, the current user owns the files, and {@code useradd} is skipped.
 */
public final class RunbookHosts implements AutoCloseable {
    public static final String OPERATOR_HOST = "operator";

    private static final List<String> HOSTS =
            List.of("hub1", "hub2", "hub3", "s1a", "s1b", "s1c", "s2a", "s2b", "s2c", "hub4", "hub5", "hub6");
    private static final Pattern HOST_NAME = Pattern.compile("\\b(" + String.join("|", HOSTS) + ")\\b");
    private static final Pattern OPERATOR_PATH =
            Pattern.compile("(?<= )(?<!^escrow )(chain|files|backup|found|\\w+\\.csv)\\b");
    private static final Pattern SYSTEM_PATH = Pattern.compile("/opt/escrow|/etc/systemd");
    private static final int PORTS_PER_HOST = 4;

    private final Path root;
    private final URI supplierUrl;
    private final PortReservation ports = PortReservation.reservePorts(PORTS_PER_HOST);

    public RunbookHosts(Path root, URI supplierUrl) throws IOException {
        this.root = root;
        this.supplierUrl = supplierUrl;
        Files.createDirectories(root.resolve("backup"));
        Files.createDirectories(root.resolve("mnt"));
    }

    /** Returns the commands of {@code block}, without comments and line continuations. */
    public static List<String> splitCommands(String block) {
        return block.replace("\\\n", "")
                .lines()
                .map(line -> line.replaceFirst(" #.*", "").strip())
                .toList();
    }

    public DeploymentDirectory getOperatorDirectory() {
        return new DeploymentDirectory(root.resolve("chain"));
    }

    public Path getHostDirectory(String host) {
        return root.resolve("hosts", host);
    }

    public Path getSystemRoot(String host) {
        return root.resolve("systems", host);
    }

    /** Runs step 4 of the deployment runbook in a new system root of each of {@code hosts}. */
    public void installProgram(List<String> hosts) {
        runOnHosts(
                hosts,
                "mkdir -p /etc/systemd/system\n"
                        + CodeBlocks.readSection("docs/operations.md", "Deploy").get(3));
    }

    /** Runs {@code block} on the operator's machine, and returns its standard output. */
    public String runAsOperator(String block) {
        StringBuilder output = new StringBuilder();
        for (String command : splitCommands(block)) {
            output.append(runCommand(command.replace("https://erp.example/charges", supplierUrl.toString())
                            .replace("escrow init", "escrow init --base-port " + ports.getBasePort()))
                    .requireSuccess());
        }
        return output.toString();
    }

    /** Runs each command of {@code block} on all of {@code hosts} at once, before the next command. */
    public void runOnHosts(List<String> hosts, String block) {
        for (String command : splitCommands(block)) {
            ParallelTasks.runAll(
                    hosts, hosts.size(), host -> runOnHost(host, command).requireSuccess());
        }
    }

    public CommandResult runOnHost(String host, String command) {
        String hostOptions = " --dir /var/lib/escrow --host $HOST";
        return runCommand(
                command.replace("\"", "")
                        .replaceFirst("^(runuser -u escrow -- )?/opt/escrow/bin/", "")
                        .replaceFirst(" \\| xargs .*", "")
                        .replace("systemctl enable --now", "systemctl start")
                        .replace("systemctl start escrow.target", "escrow host start" + hostOptions)
                        .replace("systemctl stop escrow.target", "escrow host stop" + hostOptions)
                        .replace("chown -R escrow:", "chown -R $(id -u):$(id -g)")
                        .replace(" /backup/", " backup/")
                        .replace("$HOST", host)
                        .replace("/var/lib/escrow", "@directory"),
                getHostDirectory(host),
                getSystemRoot(host));
    }

    /** Kills the nodes of {@code host}, and deletes its {@code /var/lib/escrow}. */
    public void destroyHost(String host) throws IOException {
        killNodes(host);
        TestChain.deleteDirectory(getHostDirectory(host));
    }

    /** Runs one command on the operator's machine. */
    public CommandResult runCommand(String command) {
        return runCommand(command, root, getSystemRoot(OPERATOR_HOST));
    }

    private CommandResult runCommand(String command, Path hostDirectory, Path systemRoot) {
        if (command.contains("systemctl") || command.contains("/opt/escrow/bin")) {
            throw new IllegalArgumentException("runOnHost has no replacement for this command: " + command);
        }
        if (command.startsWith("useradd ")) {
            return new CommandResult(0, "", "");
        }
        String withAddresses =
                HOST_NAME.matcher(command).replaceAll(name -> "127.0.0." + (2 + HOSTS.indexOf(name.group())));
        String localCommand = OPERATOR_PATH
                .matcher(SYSTEM_PATH.matcher(withAddresses).replaceAll("@system$0"))
                .replaceAll(Matcher.quoteReplacement(root + "/") + "$1")
                .replace("/mnt/backup", root + "/mnt")
                .replace("@directory", hostDirectory.toString())
                .replace("@system", systemRoot.toString())
                .replace("escrow-*.tar.gz", Distribution.getArchive().toString());
        return localCommand.startsWith("escrow ")
                ? CommandResult.runEscrow(
                        (Object[]) localCommand.substring("escrow ".length()).split(" +"))
                : CommandResult.runProcess(new ProcessBuilder("bash", "-c", localCommand));
    }

    /** Sends SIGKILL to the nodes of {@code host}. */
    public void killNodes(String host) throws IOException {
        DeploymentDirectory directory = new DeploymentDirectory(getHostDirectory(host));
        if (directory.exists()) {
            new NodeProcesses(directory).killNodes(directory.readDeployment().nodes());
        }
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            for (String host : HOSTS) {
                killNodes(host);
            }
        }
    }
}
