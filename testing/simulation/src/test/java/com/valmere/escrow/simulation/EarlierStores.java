package com.valmere.escrow.simulation;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;

/** Keeps stores at the format version of an earlier release. */
final class EarlierStores {
    private EarlierStores() {}

    /** Returns {@code factory} itself for a hub node. */
    static Replica.Factory limitFactory(Replica.Factory factory, NodeContext context, int formatVersion) {
        return context.id().role() == NodeId.Role.HUB
                ? factory
                : new Replica.Factory() {
                    @Override
                    public <R> Replica<R> startReplica(StateMachine<R> stateMachine) {
                        return factory.startReplica(limitStore(stateMachine, formatVersion));
                    }
                };
    }

    /** A new store would start at the current version, so each reset also applies a command of {@code formatVersion}. */
    private static <R> StateMachine<R> limitStore(StateMachine<R> store, int formatVersion) {
        return new ForwardingStateMachine<>(store) {
            @Override
            public R apply(long index, ByteString command) {
                return delegate.apply(index, command);
            }

            @Override
            public int getMaxFormatVersion() {
                return formatVersion;
            }

            @Override
            public void reset() throws IOException {
                super.reset();
                apply(
                        0,
                        StoreCommand.newBuilder()
                                .setFormatVersion(formatVersion)
                                .setUpgrade(true)
                                .build()
                                .toByteString());
            }
        };
    }
}
