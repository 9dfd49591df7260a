package com.valmere.escrow.runtime;

import java.io.IOException;
import java.util.List;

/**
 * One directory of a node's data. Thread-safe.
 *
 * <p>A power loss may drop or tear anything that was not synced: a file's bytes until {@link DiskFile#sync}, and a
 * create, rename or delete until {@link #syncDirectory}.
 */
public interface Disk {
    /** Returns the subdirectory {@code name}, which is created durably if it is absent. */
    Disk openDirectory(String name) throws IOException;

    /** Opens {@code name} for reading and writing, and creates it if it is absent. */
    DiskFile openFile(String name) throws IOException;

    /** Returns whether {@code name} is a file or a subdirectory. An empty subdirectory may count as absent. */
    boolean exists(String name);

    /** Returns the names of the files, without subdirectories, in sorted order. */
    List<String> listFiles() throws IOException;

    /** Deletes {@code name} if it exists. Open handles stay readable. */
    void delete(String name) throws IOException;

    /** Atomically moves {@code name} to {@code targetName} in {@code targetDirectory}, replacing any file there. */
    void move(String name, Disk targetDirectory, String targetName) throws IOException;

    void syncDirectory() throws IOException;

    /** Returns a value that survives writes and restarts, but that a copy of the file does not carry. */
    String getFileIdentity(String name) throws IOException;

    /** Like {@link #getFileIdentity}, but also changes with the modification time. Ownership and mode do not count. */
    String getChangeStamp(String name) throws IOException;
}
