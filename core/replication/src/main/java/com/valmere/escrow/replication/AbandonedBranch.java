package com.valmere.escrow.replication;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The part of a preserved fork that the group's log lacks.
 *
 * @param path relative to the data directory
 * @param commands the selected commands, in log order
 * @param isComplete false if earlier commands of the branch are only in its snapshot, or if its log is unreadable
 */
public record AbandonedBranch(String path, List<ByteString> commands, boolean isComplete) {}
