package com.valmere.escrow.node.move;

import com.valmere.escrow.node.wire.FileEntry;
import com.valmere.escrow.node.wire.MoveRequest;
import com.valmere.escrow.node.wire.MoveResponse;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The old process's end of a move: it serves its data directory to the standby, retires at its request, and returns on a cancellation. */
public final class MoveSource {
    private static final int MAX_PAGE_FILE_COUNT = 20_000;

    private final DataFiles files;
    private final boolean isRetired;
    private final Runnable roleListener;

    /** @param roleListener runs, on any thread, when the {@link ProcessRole} may have changed */
    public MoveSource(Path dataDirectory, ProcessRole role, Runnable roleListener) {
        this.files = new DataFiles(dataDirectory);
        this.isRetired = role == ProcessRole.RETIRED;
        this.roleListener = roleListener;
    }

    /** Call it on the event loop of {@code context}. */
    public void serveStandby(NodeContext context) {
        new Rpc<>(context, Channel.MOVE, MoveRequest.parser(), MoveResponse.parser())
                .serve((sender, request) -> sender.equals(context.id())
                        ? context.loop().runInBackground(() -> handleRequest(request))
                        : CompletableFuture.failedFuture(
                                new UnavailableException(sender + " does not replace " + context.id())));
    }

    public void registerRoutes(Routes routes, EventLoop httpLoop) {
        routes.add("POST", "/internal/move/cancel", Routes.Access.ADMIN, request -> {
            int generation =
                    MoveRequests.parseBody(request, MoveRequests.Cancel.class).generation();
            return httpLoop.runInBackground(() -> {
                advanceMarker(new MoveMarker(generation, MoveMarker.State.CANCELLED));
                return HttpResponse.ofJson(200, Map.of("status", "cancelled"));
            });
        });
    }

    MoveResponse handleRequest(MoveRequest request) throws IOException {
        if (isObsolete(request.getGeneration())) {
            throw new IOException("the move to generation " + request.getGeneration() + " was cancelled or replaced");
        }
        MoveResponse.Builder response = MoveResponse.newBuilder();
        switch (request.getKindCase()) {
            case RETIRE -> advanceMarker(new MoveMarker(request.getGeneration(), MoveMarker.State.RETIRED));
            case LIST_AFTER ->
                files.listStamps().tailMap(request.getListAfter(), false).entrySet().stream()
                        .limit(MAX_PAGE_FILE_COUNT)
                        .forEach(file -> response.addFiles(
                                FileEntry.newBuilder().setPath(file.getKey()).setStamp(file.getValue())));
            case READ_BLOCKS ->
                response.mergeFrom(
                        files.readChangedBlocks(request.getReadBlocks()).build());
            case GET_TRUST -> response.setIsTrusted(isRetired && isTrusted());
            case KIND_NOT_SET -> throw new IOException("the request has no known kind");
        }
        return response.setIsRetired(isRetired).build();
    }

    private synchronized boolean isTrusted() throws IOException {
        return RaftReplicaFactory.isTrustedMember(LocalDisk.open(files.directory()));
    }

    private synchronized void advanceMarker(MoveMarker marker) throws IOException {
        if (!isObsolete(marker.generation()) && !marker.equals(MoveMarker.read(files.directory()))) {
            marker.write(files.directory());
        }
        roleListener.run();
    }

    private synchronized boolean isObsolete(int generation) throws IOException {
        MoveMarker marker = MoveMarker.read(files.directory());
        return generation < marker.generation()
                || (generation == marker.generation() && marker.state() == MoveMarker.State.CANCELLED);
    }
}
