package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.protocol.FormatVersion;
import java.io.Closeable;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The jars of an earlier release. Its own classes are loaded from them, and third-party classes are shared with this release. */
final class EarlierLibrary implements Closeable {
    private static final String ROOT_PACKAGE = "com.valmere.escrow.";

    final EarlierRelease release;
    private final URLClassLoader loader;

    /** @param directory the release's {@code lib}, or the directory that contains it */
    EarlierLibrary(EarlierRelease release, Path directory) throws IOException {
        this.release = release;
        Path libraryDirectory = Files.isDirectory(directory.resolve("lib")) ? directory.resolve("lib") : directory;
        loader = new URLClassLoader(listJars(libraryDirectory), new ThirdPartyClassLoader());
        int version = readFormatVersion();
        if (version != release.formatVersion) {
            loader.close();
            throw new CommandException(directory + " does not hold the jars of release " + release.number
                    + (version == FormatVersion.NONE
                            ? ""
                            : ": its format version is " + version + ", expected " + release.formatVersion)
                    + ". The hubs' log needs that release, so give its lib directory as --old-lib.");
        }
    }

    /** @param name relative to the project's root package */
    Class<?> loadClass(String name) throws ClassNotFoundException {
        return loader.loadClass(ROOT_PACKAGE + name);
    }

    @Override
    public void close() throws IOException {
        loader.close();
    }

    private int readFormatVersion() {
        try {
            return loadClass("protocol.FormatVersion").getField("CURRENT").getInt(null);
        } catch (ReflectiveOperationException _) {
            return FormatVersion.NONE;
        }
    }

    private static URL[] listJars(Path libraryDirectory) throws IOException {
        List<URL> urls = new ArrayList<>();
        if (Files.isDirectory(libraryDirectory)) {
            try (DirectoryStream<Path> jars = Files.newDirectoryStream(libraryDirectory, "*.jar")) {
                for (Path jar : jars) {
                    urls.add(jar.toUri().toURL());
                }
            }
        }
        return urls.toArray(URL[]::new);
    }

    private static final class ThirdPartyClassLoader extends ClassLoader {
        ThirdPartyClassLoader() {
            super(EarlierLibrary.class.getClassLoader());
        }

        @Override
        protected Class<?> loadClass(String name, boolean shouldResolve) throws ClassNotFoundException {
            if (name.startsWith(ROOT_PACKAGE)) {
                throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, shouldResolve);
        }
    }
}
