package com.valmere.escrow.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Hosts on one bridge, each a network namespace with a firewall of its own. Hosts are numbered from 1. The bridge is in
 * a namespace too, so the machine's own interfaces, routes and rules stay as they are.
 */
public final class NamespaceNetwork implements AutoCloseable {
    private static final int SWITCH = 0;

    private final String namePrefix =
            "escrow-" + ProcessHandle.current().pid() + "-" + TestChain.createUniqueNumber() + "-";
    private final List<String> namespaces = new ArrayList<>();
    private final Thread shutdownHook = new Thread(this::deleteNamespaces);
    private final int hostCount;

    /** Skips the test if this user or this machine cannot create the network. */
    public NamespaceNetwork(int hostCount) {
        this.hostCount = hostCount;
        CommandResult probe = CommandResult.runProcess(new ProcessBuilder(
                "sh",
                "-c",
                "command -v curl && unshare --net --mount sh -c 'ip link add type bridge && nft add table ip t'"));
        assumeTrue(
                probe.exitCode() == 0,
                "firewall cuts need root, and the packages iproute2, nftables and curl: " + probe.errorOutput());
        Runtime.getRuntime().addShutdownHook(shutdownHook);

        addNamespace(SWITCH);
        runIp(SWITCH, "link add name bridge0 up type bridge");
        for (int host = 1; host <= hostCount; host++) {
            addNamespace(host);
            runIp(
                    SWITCH,
                    "link add name port%d up master bridge0 type veth peer name eth0 netns %s"
                            .formatted(host, getName(host)));
            runIp(host, "address add " + getAddress(host) + "/24 dev eth0");
            runIp(host, "link set eth0 up");
            runIp(host, "link set lo up");
            runNft(host, "add table ip cuts; add chain ip cuts input { type filter hook input priority 0; }");
        }
    }

    /** Returns an address of the range that RFC 5737 reserves for documentation. */
    public static String getAddress(int host) {
        return "192.0.2." + host;
    }

    /** Runs {@code builder}'s command on {@code host}. */
    public CommandResult runOnHost(int host, ProcessBuilder builder) {
        builder.command().addAll(0, List.of("ip", "netns", "exec", getName(host)));
        return CommandResult.runProcess(builder);
    }

    /** Silently drops every packet from {@code senders} to {@code receivers}. */
    public void dropPackets(List<Integer> senders, List<Integer> receivers) {
        String addresses = senders.stream().map(NamespaceNetwork::getAddress).collect(Collectors.joining(", "));
        receivers.forEach(host -> runNft(host, "add rule ip cuts input ip saddr { " + addresses + " } drop"));
    }

    public void cutBetween(List<Integer> firstSide, List<Integer> secondSide) {
        dropPackets(firstSide, secondSide);
        dropPackets(secondSide, firstSide);
    }

    public void healAll() {
        IntStream.rangeClosed(1, hostCount).forEach(host -> runNft(host, "flush chain ip cuts input"));
    }

    /** Kills the processes in the namespaces, and deletes them. */
    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        deleteNamespaces();
    }

    private void deleteNamespaces() {
        for (String namespace : namespaces) {
            runCommand("ip", "netns", "pids", namespace)
                    .lines()
                    .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                    .forEach(ProcessHandle::destroyForcibly);
            runCommand("ip", "netns", "delete", namespace);
        }
    }

    private void addNamespace(int host) {
        runCommand("ip", "netns", "add", getName(host));
        namespaces.add(getName(host));
    }

    private void runIp(int host, String arguments) {
        runCommand(("ip -netns " + getName(host) + " " + arguments).split(" "));
    }

    private void runNft(int host, String script) {
        runOnHost(host, new ProcessBuilder("nft", script)).requireSuccess();
    }

    private String getName(int host) {
        return namePrefix + host;
    }

    private static String runCommand(String... command) {
        return CommandResult.runProcess(new ProcessBuilder(command)).requireSuccess();
    }
}
