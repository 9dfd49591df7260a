package com.valmere.escrow.hub.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.valmere.escrow.hub.wire.CommandFragment;
import com.valmere.escrow.protocol.Checksums;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Submits a command of any size, which the shard applies atomically. */
public final class CommandSplitter {
    private static final int MAX_WHOLE_SIZE_BYTES = 4 << 20;
    private static final int FRAGMENT_SIZE_BYTES = 1 << 20;

    private CommandSplitter() {}

    /**
     * Calls {@code wholeSubmitter} or, if {@code command} is too large, {@code fragmentSubmitter} for each fragment in turn.
     *
     * @param source identifies the caller, which must submit one command at a time
     */
    public static <T> CompletableFuture<T> submitCommand(
            String source,
            MessageLite command,
            Supplier<CompletableFuture<T>> wholeSubmitter,
            Function<CommandFragment, CompletableFuture<T>> fragmentSubmitter) {
        if (command.getSerializedSize() <= MAX_WHOLE_SIZE_BYTES) {
            return wholeSubmitter.get();
        }
        ByteString bytes = command.toByteString();
        CommandFragment.Builder builder = CommandFragment.newBuilder()
                .setSource(source)
                .setCount(Math.ceilDiv(bytes.size(), FRAGMENT_SIZE_BYTES))
                .setChecksum(Checksums.computeChecksum(bytes));
        CompletableFuture<T> result = CompletableFuture.completedFuture(null);
        for (int offset = 0; offset < bytes.size(); offset += FRAGMENT_SIZE_BYTES) {
            CommandFragment fragment = builder.setIndex(offset / FRAGMENT_SIZE_BYTES)
                    .setData(bytes.substring(offset, Math.min(bytes.size(), offset + FRAGMENT_SIZE_BYTES)))
                    .build();
            result = result.thenCompose(_ -> fragmentSubmitter.apply(fragment));
        }
        return result;
    }
}
