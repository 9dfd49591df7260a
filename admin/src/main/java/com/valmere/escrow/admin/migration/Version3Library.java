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

/** The jars of release 0.3.0. Its own classes are loaded from them, and third-party classes are shared with this release. */
final class Version3Library implements Closeable {
    private static final String ROOT_PACKAGE = "com.valmere.escrow.";

    private final URLClassLoader loader;

    /** @param directory the release's {@code lib}, or the directory that contains it */
    Version3Library(Path directory) throws IOException {
        Path libraryDirectory = Files.isDirectory(directory.resolve("lib")) ? directory.resolve("lib") : directory;
        loader = new URLClassLoader(listJars(libraryDirectory), new ThirdPartyClassLoader());
        int version = readFormatVersion();
        if (version != FormatVersion.V3) {
            loader.close();
            throw new CommandException(directory + " does not hold the jars of release 0.3.0"
                    + (version == FormatVersion.NONE ? "" : ": its format version is " + version + ", expected 3")
                    + ". Give that release's lib directory as --old-lib, also for the data of 0.1.0 or 0.2.0.");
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
            super(Version3Library.class.getClassLoader());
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
