# Native libraries on a hardened host

With `java.io.tmpdir` mounted `noexec`, a store sold 18,000 baskets, and then all three nodes crashed at their first snapshot.
zstd-jni extracts its library into that directory at first use. Netty does the same, but fell back silently to the JDK's TLS and NIO.

| Option | Verdict |
|---|---|
| Only load at the start, and fail there | The failure is clear, but the host still cannot run a node. |
| Extract into the data directory | Hosts that mount `/tmp` noexec often mount `/var` so too. |
| A zstd in pure Java | A second implementation of the snapshot and archive formats' compression. Not measured. |
| Unpack at build time into `lib/native` | Chosen. The launcher lies on the same file system, so it permits execution. It adds 7.6 MB for two architectures. |

The other needs that a JVM finds late are jars, which it skips if they are missing or truncated, and the modules of a reduced
runtime. The launcher opens each jar of `lib/classpath.txt`, and the node looks the modules up.
