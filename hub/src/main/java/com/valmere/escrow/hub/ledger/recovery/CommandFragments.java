package com.valmere.escrow.hub.ledger.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.wire.CommandFragment;
import com.valmere.escrow.hub.wire.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Reassembles commands that exceed one Raft entry. It keeps at most one incomplete command for each source. */
final class CommandFragments {
    private final Map<String, List<CommandFragment>> fragmentsBySource = new TreeMap<>();

    /** Stores {@code fragment}. If it is the last one, passes the whole command to {@code handler} instead. */
    <T> CommandResult.Builder addFragment(
            CommandFragment fragment, Parser<T> parser, Function<T, CommandResult.Builder> handler) {
        List<CommandFragment> staged = fragmentsBySource.getOrDefault(fragment.getSource(), List.of());
        int stagedCount =
                staged.isEmpty() || staged.getFirst().getChecksum() != fragment.getChecksum() ? 0 : staged.size();
        if (fragment.getIndex() < stagedCount) {
            return Results.ofOk();
        }
        if (fragment.getIndex() > stagedCount) {
            return Results.ofConflict("fragment " + fragment.getIndex() + " of " + fragment.getSource()
                    + " is out of order, expected " + stagedCount);
        }
        List<CommandFragment> fragments = new ArrayList<>(staged.subList(0, stagedCount));
        fragments.add(fragment);
        if (fragments.size() < fragment.getCount()) {
            fragmentsBySource.put(fragment.getSource(), fragments);
            return Results.ofOk();
        }
        fragmentsBySource.remove(fragment.getSource());
        try {
            return handler.apply(parser.parseFrom(ByteString.copyFrom(
                    fragments.stream().map(CommandFragment::getData).toList())));
        } catch (InvalidProtocolBufferException _) {
            return Results.ofConflict("the fragments of " + fragment.getSource() + " are not a valid command");
        }
    }

    List<CommandFragment> listFragments() {
        return fragmentsBySource.values().stream().flatMap(List::stream).toList();
    }

    void restoreFragments(List<CommandFragment> fragments) {
        fragments.forEach(fragment -> fragmentsBySource
                .computeIfAbsent(fragment.getSource(), _ -> new ArrayList<>())
                .add(fragment));
    }
}
