package com.valmere.escrow.admin.migration;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.replication.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The ledger of an {@link EarlierRelease}, called by reflection. */
final class EarlierLedger implements StateMachine<Object> {
    private final Object ledger;
    private final Method applyMethod;
    private final Class<?> snapshotClass;
    private final Message.Builder commandBuilder;

    /** @param dataDirectory contains the directory of the state files */
    EarlierLedger(EarlierLibrary library, NodeConfig config, Path dataDirectory) throws IOException {
        try {
            Object stateDirectory = library.loadClass("transport.LocalDisk")
                    .getMethod("open", Path.class)
                    .invoke(null, dataDirectory.resolve(Replica.STATE_DIRECTORY));
            Consumer<Object> corruptionListener = _ -> {};
            Object recordFile = library.loadClass("hub.recordfile.RecordFile")
                    .getConstructors()[0]
                    .newInstance(stateDirectory, corruptionListener);
            ledger = library.loadClass("hub.ledger.Ledger")
                    .getConstructors()[0]
                    .newInstance(
                            config.id().group(),
                            config.settings().shardCount(),
                            config.settings().initialStoreCount(),
                            recordFile);
            applyMethod = ledger.getClass().getMethod("apply", long.class, ByteString.class);
            snapshotClass = library.loadClass("replication.Snapshot");
            commandBuilder = (Message.Builder) library.loadClass("hub.wire.LedgerCommand")
                    .getMethod("newBuilder")
                    .invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new IOException("cannot load the ledger of release " + library.release.number + ": " + e, e);
        }
    }

    @Override
    public Object apply(long index, ByteString command) {
        return Objects.requireNonNull(invokeMethod(applyMethod, ledger, index, command));
    }

    /**
     * Raises the ledger of 0.3.0 to format version 3, and expires every session. The stores are cut off from stopped hubs anyway,
     * and no decrease waits for a partitioned store.
     */
    void expireSessions(long index, long wallTimeMs) throws IOException {
        applyText(index, wallTimeMs, "tick {}");
        for (int store : (int[]) callMethod(ledger.getClass(), ledger, "getStores")) {
            Object session = Objects.requireNonNull(
                    invokeMethod(findMethod(ledger.getClass(), "getSession", int.class), ledger, store));
            Object epoch = callMethod(session.getClass(), session, "getEpoch");
            applyText(index, wallTimeMs, "expire_session { store: " + store + " epoch: " + epoch + " }");
        }
        applyText(index, wallTimeMs, "tick {}");
    }

    @Override
    public Snapshot captureSnapshot() {
        Object snapshot = callMethod(ledger.getClass(), ledger, "captureSnapshot");
        return new Snapshot() {
            @Override
            public void writeTo(OutputStream output) {
                invokeMethod(findMethod(snapshotClass, "writeTo", OutputStream.class), snapshot, output);
            }

            @Override
            public List<FilePrefix> getFiles() {
                return ((List<?>) callMethod(snapshotClass, snapshot, "getFiles"))
                        .stream()
                                .map(file -> new FilePrefix((String) callMethod(file.getClass(), file, "name"), (Long)
                                        callMethod(file.getClass(), file, "sizeBytes")))
                                .toList();
            }
        };
    }

    @Override
    public void restoreSnapshot(InputStream input) {
        invokeMethod(findMethod(ledger.getClass(), "restoreSnapshot", InputStream.class), ledger, input);
    }

    @Override
    public void reset() {
        invokeMethod(findMethod(ledger.getClass(), "reset"), ledger);
    }

    /** The text format keeps these commands independent of this release's schema. */
    private void applyText(long index, long wallTimeMs, String kind) throws IOException {
        TextFormat.merge("format_version: 3 time_ms: " + wallTimeMs + " " + kind, commandBuilder.clear());
        apply(index, commandBuilder.build().toByteString());
    }

    private static Object callMethod(Class<?> type, Object target, String name) {
        return Objects.requireNonNull(invokeMethod(findMethod(type, name), target));
    }

    private static Method findMethod(Class<?> type, String name, Class<?>... parameterTypes) {
        try {
            return type.getMethod(name, parameterTypes);
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException("the earlier release has no method " + name + " in " + type.getName(), e);
        }
    }

    private static @Nullable Object invokeMethod(Method method, Object target, Object... arguments) {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException | IllegalAccessException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            throw new UncheckedIOException(
                    new IOException("the ledger of the earlier release failed: " + cause, cause));
        }
    }
}
