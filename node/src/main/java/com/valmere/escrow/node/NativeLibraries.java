package com.valmere.escrow.node;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Loads zstd, BoringSSL and epoll from the installation's {@code lib/native}. Their jars would extract them into
 * {@code java.io.tmpdir} at first use, which fails if that is mounted noexec, read-only or full.
 */
public final class NativeLibraries {
    private static final String ZSTD_PATH_PROPERTY = "ZstdNativePath";

    private NativeLibraries() {}

    /** Makes this process use the installed zstd library, if it comes to need one. */
    public static void selectInstalledZstd() {
        findZstdFile().ifPresent(file -> System.getProperties().putIfAbsent(ZSTD_PATH_PROPERTY, file.toString()));
    }

    /** Returns the JVM options with which a node uses the installed libraries. */
    static List<String> getJavaOptions() {
        return findZstdFile()
                .map(file -> List.of("-D" + ZSTD_PATH_PROPERTY + "=" + file, "-Djava.library.path=" + file.getParent()))
                .orElse(List.of());
    }

    /** Loads every library now. Only zstd has no replacement in the JDK. */
    static void loadLibraries() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            String location = System.getProperty(ZSTD_PATH_PROPERTY, System.getProperty("java.io.tmpdir"));
            throw new IOException(
                    "cannot load the zstd library from " + location + ", which must be intact and not mounted noexec: "
                            + e.getMessage(),
                    e);
        }
        Thread.ofPlatform().name("zstd-linker").daemon().start(NativeLibraries::linkZstdFunctions);
        if (!OpenSsl.isAvailable() || !Epoll.isAvailable()) {
            LoggerFactory.getLogger(NativeLibraries.class)
                    .warn(
                            "using slower JDK code in place of a native library: BoringSSL loaded: {}, epoll loaded: {}",
                            OpenSsl.isAvailable(),
                            Epoll.isAvailable());
        }
    }

    /** The first call of zstd generates its method handles for 200 ms. On a store leader's event loop, that causes an election. */
    private static void linkZstdFunctions() {
        byte[] content = new byte[1];
        Zstd.decompress(Zstd.compress(content), content.length);
    }

    /** Empty without the launcher, and on architectures other than x86-64 and AArch64. */
    private static Optional<Path> findZstdFile() {
        return Optional.ofNullable(System.getProperty(JvmOptions.LIBRARY_DIRECTORY_PROPERTY))
                .map(directory -> Path.of(directory, "native", "libzstd-jni-" + System.getProperty("os.arch") + ".so")
                        .toAbsolutePath())
                .filter(Files::exists);
    }
}
