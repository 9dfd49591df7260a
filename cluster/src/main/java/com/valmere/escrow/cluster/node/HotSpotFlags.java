package com.valmere.escrow.cluster.node;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.management.ManagementFactory;
import java.util.stream.LongStream;

/**
 * Changes numeric flags of the running JVM. {@link HotSpotDiagnosticMXBean} cannot set the compilers' thresholds, so this
 * class finds a flag's variable through the tables that HotSpot exports for debuggers and profilers.
 *
 * <p>Use it only for a 64-bit flag that the JVM reads anew for each decision.
 */
@SuppressWarnings("restricted")
final class HotSpotFlags {
    private final SymbolLookup jvm = SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), Arena.global());

    /**
     * Sets the flag {@code name} to {@code value}, a {@link Long} or a {@link Double}, and returns its previous value.
     *
     * @throws IllegalArgumentException without writing, unless the variable holds the value that the JVM reports
     */
    Number replaceValue(String name, Number value) {
        String reportedValue = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
        MemorySegment variable = MemorySegment.ofAddress(findVariable(name)).reinterpret(Long.BYTES);
        long bits = variable.get(JAVA_LONG, 0);
        Number previousValue = value instanceof Double ? (Number) Double.longBitsToDouble(bits) : (Number) bits;
        if (!previousValue.toString().equals(reportedValue)) {
            throw new IllegalArgumentException(
                    "the flag " + name + " is " + reportedValue + ", but its variable reads as " + previousValue);
        }
        variable.set(JAVA_LONG, 0, value instanceof Double real ? Double.doubleToLongBits(real) : value.longValue());
        return previousValue;
    }

    private long findVariable(String name) {
        long nameOffset = readFlagField("_name", "Offset");
        long flag = streamEntries(readLong(readFlagField("flags", "Address")), readFlagSizeBytes(), nameOffset)
                .filter(entry -> readText(entry + nameOffset).equals(name))
                .findFirst()
                .orElseThrow();
        return readLong(flag + readFlagField("_addr", "Offset"));
    }

    private long readFlagSizeBytes() {
        return readLong(streamFlagEntries("Type").findFirst().orElseThrow() + readSymbol("TypeEntrySizeOffset"));
    }

    /** Returns the "Offset" of a field of the structure JVMFlag, or the "Address" of a static one. */
    private long readFlagField(String fieldName, String column) {
        long fieldNameOffset = readSymbol("StructEntryFieldNameOffset");
        long field = streamFlagEntries("Struct")
                .filter(entry -> readText(entry + fieldNameOffset).equals(fieldName))
                .findFirst()
                .orElseThrow();
        return readLong(field + readSymbol("StructEntry" + column + "Offset"));
    }

    /** Returns the entries that describe JVMFlag in the table "Type" or "Struct". */
    private LongStream streamFlagEntries(String table) {
        long typeNameOffset = readSymbol(table + "EntryTypeNameOffset");
        return streamEntries(readSymbol(table + "s"), readSymbol(table + "EntryArrayStride"), typeNameOffset)
                .filter(entry -> readText(entry + typeNameOffset).equals("JVMFlag"));
    }

    /** Returns the addresses of an array's entries. One with a null name ends the array. */
    private static LongStream streamEntries(long firstEntry, long strideBytes, long nameOffset) {
        return LongStream.iterate(firstEntry, entry -> readLong(entry + nameOffset) != 0, entry -> entry + strideBytes);
    }

    private long readSymbol(String suffix) {
        return readLong(jvm.findOrThrow("gHotSpotVM" + suffix).address());
    }

    private static String readText(long pointerAddress) {
        return MemorySegment.ofAddress(readLong(pointerAddress))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    private static long readLong(long address) {
        return MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(JAVA_LONG, 0);
    }
}
