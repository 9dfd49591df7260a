package com.valmere.escrow.cluster.node;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory of jars from which nodes run. The launcher names it in a system property. */
public final class Installation {
    public static final String DIRECTORY_PROPERTY = "escrow.library.directory";

    private static @Nullable List<String> classOptions;
    private static boolean isShortRun;

    private Installation() {}

    /**
     * Declares that the nodes of this process will run for about a minute, which repays neither a training run nor the
     * optimizing compiler. Call it before the first node starts.
     */
    public static synchronized void declareShortRun() {
        isShortRun = true;
    }

    /** Returns the class path with every jar, or this process's if it was not started by the launcher. */
    public static String getClassPath() {
        String directory = System.getProperty(DIRECTORY_PROPERTY);
        return directory == null ? System.getProperty("java.class.path") : directory + "/*";
    }

    /**
     * Returns the JVM options that load a node's classes. The {@link AotCache} lies beside the jars, or in
     * {@code fallbackDirectory} if the installation is read-only.
     */
    static synchronized List<String> getClassOptions(List<String> javaCommand, Path fallbackDirectory) {
        if (classOptions == null) {
            classOptions = createClassOptions(javaCommand, fallbackDirectory);
        }
        return classOptions;
    }

    static String joinClassPath(List<Path> entries) {
        return entries.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    }

    private static List<String> createClassOptions(List<String> javaCommand, Path fallbackDirectory) {
        String directory = System.getProperty(DIRECTORY_PROPERTY);
        if (directory == null) {
            return List.of("-cp", getClassPath());
        }
        StartupChecks.checkJars(Path.of(directory));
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

    private static List<Path> listNodeJars(Path directory) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> isNodeJar(file.getFileName().toString()))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Bouncy Castle only issues certificates, and a lookup of any resource would load its large signed manifests. */
    private static boolean isNodeJar(String fileName) {
        return fileName.endsWith(".jar") && !fileName.matches("bc(prov|pkix|util)-.*");
    }
}
