package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.node.JvmOptions;
import com.valmere.escrow.node.NodeMain;
import com.valmere.escrow.runtime.NodeId;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The directory of jars from which nodes run. The launcher names it in a system property. */
public final class Installation {

    private static @Nullable List<String> classOptions;
    private static boolean isShortRun;

    private Installation() {}

    /**
     * Declares that the nodes of this process will run for about a minute, which is too short to amortize a training
     * run or the optimizing compiler. Call it before the first node starts.
     */
    public static synchronized void declareShortRun() {
        isShortRun = true;
    }

    /** Returns the class path with every jar, or this process's if it was not started by the launcher. */
    public static String getClassPath() {
        String directory = System.getProperty(JvmOptions.LIBRARY_DIRECTORY_PROPERTY);
        return directory == null ? System.getProperty("java.class.path") : directory + "/*";
    }

    /**
     * Returns a command that runs {@code nodes} in one process, on this process's JDK and jars. The first call after an
     * installation takes some seconds, to create the {@link AotCache}.
     *
     * @param nodes one node, or distinct nodes of one hub
     */
    public static List<String> buildNodeCommand(DeploymentDirectory directory, List<NodeId> nodes) {
        return buildNodeCommand(
                directory,
                nodes.getFirst(),
                nodes.stream().map(directory::getConfigFile).toList());
    }

    /** {@code node} is that of the first of {@code configFiles}. */
    static List<String> buildNodeCommand(DeploymentDirectory directory, NodeId node, List<Path> configFiles) {
        List<String> command = new ArrayList<>(JvmOptions.getJavaCommand());
        command.addAll(JvmOptions.getRoleOptions(node.role()));
        if (configFiles.size() > 1) {
            command.addAll(JvmOptions.SHARED_PROCESS_OPTIONS);
        }
        if (node.role() == NodeId.Role.HUB) {
            command.add(HubHeapLimit.createJavaOption(directory, node, configFiles.size()));
        } else {
            command.addAll(DenseHostOptions.createJavaOptions(
                    directory, node, Runtime.getRuntime().availableProcessors()));
        }
        command.addAll(getClassOptions(
                JvmOptions.getJavaCommand(), directory.root().toAbsolutePath().normalize()));
        command.addAll(JvmOptions.readUserOptions(node.role()));
        command.add(NodeMain.class.getName());
        configFiles.forEach(file -> command.add(file.toAbsolutePath().toString()));
        return command;
    }

    /**
     * Returns the JVM options that load a node's classes. The {@link AotCache} lies beside the jars, or in
     * {@code fallbackDirectory} if the installation is read-only.
     */
    private static synchronized List<String> getClassOptions(List<String> javaCommand, Path fallbackDirectory) {
        if (classOptions == null) {
            classOptions = createClassOptions(javaCommand, fallbackDirectory);
        }
        return classOptions;
    }

    static String joinClassPath(List<Path> entries) {
        return entries.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    }

    private static List<String> createClassOptions(List<String> javaCommand, Path fallbackDirectory) {
        String directory = System.getProperty(JvmOptions.LIBRARY_DIRECTORY_PROPERTY);
        if (directory == null) {
            return List.of("-cp", getClassPath());
        }

        List<Path> jars = listNodeJars(Path.of(directory));
        AotCache cache = new AotCache(javaCommand, jars);
        List<Path> cacheDirectories = List.of(Path.of(directory), fallbackDirectory);
        List<String> options = new ArrayList<>(List.of("-cp", joinClassPath(jars)));
        (isShortRun ? cache.findFile(cacheDirectories) : cache.findOrCreate(cacheDirectories))
                .ifPresent(file -> options.add("-XX:AOTCache=" + file));
        if (isShortRun) {
            options.add("-XX:TieredStopAtLevel=1");
        }
        return options;
    }

    /** Opens every jar of {@code classpath.txt}, because the JVM silently skips one that is missing or unreadable. */
    static List<Path> listNodeJars(Path libraryDirectory) {
        List<Path> jars = new ArrayList<>();
        Path file = libraryDirectory.resolve("classpath.txt");
        try {
            for (String entry : Files.readString(file).strip().split(File.pathSeparator, -1)) {
                file = libraryDirectory.resolve(entry).normalize();
                new ZipFile(file.toFile()).close();
                jars.add(file);
            }
        } catch (IOException e) {
            throw new CommandException("cannot read " + file + " (" + e + "). Unpack the distribution again.", e);
        }
        return jars.stream().filter(Installation::isNodeJar).sorted().toList();
    }

    /** Bouncy Castle only issues certificates, and a lookup of any resource would load its large signed manifests. */
    private static boolean isNodeJar(Path jar) {
        return !jar.getFileName().toString().matches("bc(prov|pkix|util)-.*");
    }
}
