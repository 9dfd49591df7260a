package com.valmere.escrow.admin.process;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** The POSIX {@code execv}, which the JDK does not offer. */
public final class ProcessImage {
    private ProcessImage() {}

    /** Turns this process into {@code command}, whose first element is a path. Returns only by throwing. */
    @SuppressWarnings("restricted")
    public static void replaceWith(List<String> command) throws IOException {
        Linker linker = Linker.nativeLinker();
        MethodHandle execv = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("execv"),
                FunctionDescriptor.ofVoid(ValueLayout.ADDRESS, ValueLayout.ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            // The last element stays null, and ends the array.
            MemorySegment arguments = arena.allocate(ValueLayout.ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ValueLayout.ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            execv.invokeExact(arguments.getAtIndex(ValueLayout.ADDRESS, 0), arguments);
        } catch (Throwable e) {
            throw new IOException("cannot call execv", e);
        }
        throw new IOException("cannot execute " + command.getFirst());
    }
}
