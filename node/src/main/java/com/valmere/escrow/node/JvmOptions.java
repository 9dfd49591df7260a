package com.valmere.escrow.node;

import com.valmere.escrow.runtime.NodeId;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JVM options of node processes. journal/store-process-cost.md,
 * journal/store-heap.md, journal/leader-warm-up.md and
 * journal/real-rate-latency.md have what each option gains.
 */
public final class JvmOptions {
    /** The system property in which the launcher names the installation's directory of jars. */
    public static final String LIBRARY_DIRECTORY_PROPERTY = "escrow.library.directory";

    /** The system property in which the launcher names the replica that should lead a store on a dense host. */
    public static final String PREFERRED_LEADER_PROPERTY = "escrow.preferred.leader";

    private static final List<String> JAVA_COMMAND = List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            // The AOT cache needs one setting for all nodes. It limits a heap to 32 GiB.
            "-XX:+UseCompressedOops",
            // The memory-mapped counters file stalls safepoints while the disk is busy.
            "-XX:-UsePerfData",
            // A node that shares its cores wakes with a cold TLB.
            "-XX:+UseTransparentHugePages",
            "-XX:+UnlockDiagnosticVMOptions",
            // Relocating the AOT cache to a random address would give each process a private copy of it.
            "-XX:ArchiveRelocationMode=0");

    static final List<String> STORE_OPTIONS = List.of(
            // G1 collects the old generation concurrently. The full catalog and its slices take about 30 MiB of it.
            "-XX:+UseG1GC",
            "-Xms80m",
            // An array above half a region, such as a log segment's index of 1 MiB, can start a concurrent collection.
            "-XX:G1HeapRegionSize=4m",
            "-XX:ParallelGCThreads=2",
            // The young generation takes the free heap, which grows only under a load far above the usual rate.
            "-XX:GCTimeRatio=4",
            // HeapTrimmer returns that memory after the load ends.
            "-XX:+ExplicitGCInvokesConcurrent",
            "-XX:MinHeapFreeRatio=30",
            "-XX:MaxHeapFreeRatio=30",
            // The adaptive threshold falls below the live data of so small a heap, and marking then never stops.
            "-XX:-G1UseAdaptiveIHOP",
            "-XX:InitiatingHeapOccupancyPercent=70",
            // Scanning the compiled code for dead classes is four fifths of a remark pause, and a node has none.
            "-XX:-ClassUnloadingWithConcurrentMark",
            // No request outlives two collections, so a longer-lived object is not worth copying again.
            "-XX:MaxTenuringThreshold=2",
            "-XX:MaxRAMPercentage=50",
            "-XX:ErgoHeapSizeLimit=2560m",
            "-XX:TrimNativeHeapInterval=20000",
            // A code cache below 240 MiB is one segment, not three, and so fills fewer huge pages.
            "-XX:ReservedCodeCacheSize=64m",
            // Otherwise each 10 MiB of new code starts a concurrent collection, with its two pauses.
            "-XX:SweeperThreshold=60",
            "-XX:CICompilerCount=2",
            // A store wakes with cold caches, where optimized code halves the time of a sale. These thresholds compile
            // the sale path within a minute at the usual rate.
            "-XX:Tier3InvokeNotifyFreqLog=8",
            "-XX:Tier4InvocationThreshold=1000",
            // Less inlining and no unrolling save compilation time and memory. Still less would slow a saturated store.
            "-XX:FreqInlineSize=120",
            "-XX:InlineSmallCode=800",
            "-XX:LoopUnrollLimit=0",
            // Methods are compiled with profiling only once, and with little inlining, which saves 4 MiB.
            "-XX:Tier3DelayOn=100000",
            "-XX:C1MaxInlineSize=6",
            // A method that was deoptimized once keeps its untaken branches, so a change of leader discards less code.
            "-XX:PerMethodTrapLimit=1",
            "-XX:PerBytecodeTrapLimit=1",
            // On a busy machine, compilation and background work yield to the event loop. The values are nice values.
            "-XX:ThreadPriorityPolicy=1",
            "-XX:VMThreadPriority=0",
            "-XX:CompilerThreadPriority=12",
            "-XX:JavaPriority1_To_OSPriority=8",
            // Suppresses the priority policy's warning that it may need root. Lowering a priority does not.
            "-XX:-PrintWarnings",
            // Two JVM threads otherwise wake five times a second.
            "-XX:AsyncDeflationInterval=0",
            "-XX:ServiceThreadCleanupInterval=0");

    /** Follow {@link #STORE_OPTIONS} on a host with too many store nodes for the optimizing compiler. */
    public static final List<String> DENSE_HOST_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1",
            // Inlined code touches fewer cache lines.
            "-XX:C1MaxInlineSize=50",
            "-XX:C1InlineStackLimit=40",
            // No profile is needed, so a method is compiled after 32 calls, and a short warm-up suffices.
            "-XX:Tier3InvocationThreshold=30",
            "-XX:Tier3MinInvocationThreshold=15",
            "-XX:Tier0InvokeNotifyFreqLog=5",
            // These threads wake about 20 times a second in a store, to spare a young collection a fraction of a
            // millisecond.
            "-XX:-G1UseConcRefinement",
            // A safepoint waits for every thread that is in the JVM. On busy cores, lower priorities delay it by up to
            // 0.4 s.
            "-XX:CompilerThreadPriority=3",
            "-XX:JavaPriority1_To_OSPriority=3");

    private static final List<String> HUB_OPTIONS = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:ParallelGCThreads=4",
            "-Xms192m",
            "-XX:MaxRAMPercentage=50",
            // A pause copies the survivors, which during a snapshot are the whole young generation, and may be
            // the first to touch the memory that it copies them to. journal/hub-pauses.md has the measurements.
            "-Xmn128m",
            // What outlives one collection is ledger pages and history, which are not worth copying again.
            "-XX:MaxTenuringThreshold=1",
            // Memory that the heap released, or took only to collect less often, would fault inside a later pause.
            "-XX:MaxHeapFreeRatio=100",
            "-XX:GCTimeRatio=3",
            // For HeapGrowthLimiter.
            "-XX:+ExplicitGCInvokesConcurrent",
            // A storm takes branches that calm traffic never does, so the merge is compiled again when the cores
            // are busiest. Less inlining makes that a third of the work. journal/storm-merge.md has the measurements.
            "-XX:FreqInlineSize=120",
            "-XX:InlineSmallCode=800",
            // A storm's history and snapshots can fill every core, so background threads yield to the event loops.
            "-XX:ThreadPriorityPolicy=1",
            "-XX:VMThreadPriority=0",
            "-XX:CompilerThreadPriority=0",
            "-XX:JavaPriority1_To_OSPriority=8",
            "-XX:-PrintWarnings");

    /** These follow the hub's options in a process with several nodes, which may have a host to itself. */
    public static final List<String> SHARED_PROCESS_OPTIONS = List.of("-XX:MaxRAMPercentage=75");

    private JvmOptions() {}

    /** Returns this process's {@code java}, with the options that all nodes and their ahead-of-time cache share. */
    public static List<String> getJavaCommand() {
        return Stream.concat(JAVA_COMMAND.stream(), NativeLibraries.getJavaOptions().stream())
                .toList();
    }

    public static List<String> getRoleOptions(NodeId.Role role) {
        return role == NodeId.Role.STORE ? STORE_OPTIONS : HUB_OPTIONS;
    }

    /** Reads ESCROW_STORE_JAVA_OPTIONS or ESCROW_HUB_JAVA_OPTIONS. They come last, and so override the defaults. */
    public static List<String> readUserOptions(NodeId.Role role) {
        String options = System.getenv()
                .getOrDefault("ESCROW_" + role + "_JAVA_OPTIONS", "")
                .strip();
        return options.isEmpty() ? List.of() : List.of(options.split("\\s+"));
    }
}
