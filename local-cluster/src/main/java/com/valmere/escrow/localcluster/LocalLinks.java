package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.launch.Installation;
import com.valmere.escrow.admin.process.BackgroundProcesses;
import com.valmere.escrow.admin.process.ProcessSpec;
import com.valmere.escrow.admin.process.ProcessTable;
import com.valmere.escrow.localcluster.proxy.Cut;
import com.valmere.escrow.localcluster.proxy.LinkConditions;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkProxy;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import com.valmere.escrow.localcluster.proxy.ProxyConfig;
import com.valmere.escrow.node.config.ConfigFiles;
import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The proxied links of a local cluster. A change is saved, and is in force when its method returns. Safe to use from
 * several threads and processes.
 */
public final class LocalLinks {
    private static final List<String> PROXY_JVM_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseSerialGC",
            // The proxy spends its time in system calls, which the optimizing compiler cannot shorten.
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-Xms32m");

    private final Path directory;
    private final Path configFile;
    /** Separate from the nodes' lock, so that a cut does not wait for a node to start or to stop. */
    private final LockFile lock;

    LocalLinks(Path directory) throws IOException {
        this.directory = directory;
        this.configFile = directory.resolve("proxy.json");
        this.lock = new LockFile(directory, "proxy.lock");
    }

    public void cutStores(Collection<Integer> stores) throws IOException {
        addCuts(stores.stream().map(LinkEnd::ofStore).map(Cut::ofEnd).toList());
    }

    public void healStores(Collection<Integer> stores) throws IOException {
        healEnds(stores.stream().map(LinkEnd::ofStore).collect(Collectors.toSet()));
    }

    public void cutHub(int hub) throws IOException {
        addCuts(List.of(Cut.ofEnd(LinkEnd.ofHub(hub))));
    }

    public void healHub(int hub) throws IOException {
        healEnds(Set.of(LinkEnd.ofHub(hub)));
    }

    public void addCuts(Collection<Cut> cuts) throws IOException {
        changeConditions(conditions -> conditions.withCuts(cuts));
    }

    /** Removes each cut whose whole side is among {@code ends}. */
    public void healEnds(Set<LinkEnd> ends) throws IOException {
        changeConditions(conditions -> conditions.withoutCutsOf(ends));
    }

    public void healAll() throws IOException {
        changeConditions(LinkConditions::withoutCuts);
    }

    public void setShape(Collection<LinkEnd> ends, LinkShape shape) throws IOException {
        changeConditions(conditions -> conditions.withShape(ends, shape));
    }

    public void resetShapes(Set<LinkEnd> ends) throws IOException {
        changeConditions(conditions -> conditions.withoutShapesOf(ends));
    }

    public LinkConditions getConditions() throws IOException {
        return Files.exists(configFile) ? readConfig().conditions() : LinkConditions.NONE;
    }

    public boolean isProxyRunning() throws IOException {
        return Files.exists(configFile)
                && ProcessTable.scanProcesses().findProcess(createSpec()).isPresent();
    }

    void setRoutes(int controlPort, List<ProxyConfig.Route> routes) throws IOException {
        lock.runLocked(() -> applyConfig(new ProxyConfig(controlPort, routes, getConditions())));
    }

    void startProxy() throws IOException {
        lock.runLocked(() -> BackgroundProcesses.startAll(List.of(createSpec())));
    }

    void stopProxy() throws IOException {
        lock.runLocked(() -> BackgroundProcesses.killAll(List.of(createSpec())));
    }

    private void changeConditions(UnaryOperator<LinkConditions> change) throws IOException {
        lock.runLocked(() -> {
            ProxyConfig config = readConfig();
            applyConfig(new ProxyConfig(config.controlPort(), config.routes(), change.apply(config.conditions())));
        });
    }

    private void applyConfig(ProxyConfig config) throws IOException {
        boolean isRunning = isProxyRunning();
        ConfigFiles.writeJson(configFile, config);
        if (isRunning) {
            LinkProxy.requestReload(config.controlPort());
        }
    }

    private ProxyConfig readConfig() throws IOException {
        return ConfigFiles.readJson(configFile, ProxyConfig.class);
    }

    private ProcessSpec createSpec() throws IOException {
        ProxyConfig config = readConfig();
        Stream<Integer> ports = Stream.concat(
                config.routes().stream().map(ProxyConfig.Route::listenPort), Stream.of(config.controlPort()));
        return new ProcessSpec(
                "the link proxy",
                LinkProxy.class,
                configFile,
                this::buildCommand,
                directory.resolve("logs", "proxy.log"),
                ports.map(Address::ofLoopback).toList(),
                List.of(Address.ofLoopback(config.controlPort())));
    }

    private List<String> buildCommand() {
        return Stream.of(
                        List.of(Path.of(System.getProperty("java.home"), "bin", "java")
                                .toString()),
                        PROXY_JVM_OPTIONS,
                        List.of("-cp", Installation.getClassPath()),
                        List.of(LinkProxy.class.getName(), configFile.toString()))
                .flatMap(List::stream)
                .toList();
    }
}
