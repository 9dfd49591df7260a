package com.valmere.escrow.node.move;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.node.config.MoveTable;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.peer.PeerNetwork;
import com.valmere.escrow.transport.security.Authenticator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Keeps a process's {@link MoveTable}, applies it to its connections, and exchanges it with its peers. Each side of a new connection
 * announces its number of moves, unless that is 0, and the side with more sends its table. Confined to the network's event loop.
 */
public final class MoveTableService {
    private static final Logger LOGGER = LoggerFactory.getLogger(MoveTableService.class);
    private static final long FILE_POLL_INTERVAL_MS = 1_000;

    private record Message(int moveCount, @Nullable MoveTable table) {}

    private final NodeId self;
    private final ProcessRole role;
    private final Map<NodeId, Address> configuredAddresses;
    private final Path credentialsFile;
    private final EventLoop loop;
    private final PeerNetwork network;
    private final Supplier<Authenticator> authenticator;
    private final Runnable changeListener;
    private MoveTable table;
    private long fileModificationTimeMs;

    /** @param changeListener runs once a newer table is on the disk */
    public MoveTableService(
            NodeConfig config,
            ProcessRole role,
            EventLoop loop,
            PeerNetwork network,
            Supplier<Authenticator> authenticator,
            Runnable changeListener)
            throws IOException {
        this.self = config.id();
        this.role = role;
        this.configuredAddresses = switch (role) {
            case STANDBY -> Map.of(self, ProcessRole.readPredecessor(config).address());
            case ACTIVE -> config.peers();
            case RETIRED -> Map.of();
        };
        this.credentialsFile = Path.of(config.credentialsFile());
        this.loop = loop;
        this.network = network;
        this.authenticator = authenticator;
        this.changeListener = changeListener;
        this.fileModificationTimeMs = readModificationTimeMs();
        this.table = MoveTable.readNewest(credentialsFile);
    }

    /** Call it on any thread, before the network's first use. */
    public void start() {
        CompletableFuture.runAsync(
                        () -> {
                            updateRouting();
                            network.subscribe(Channel.MOVE_TABLE, this::handleMessage);
                            network.setConnectListener(peer -> {
                                if (!table.moves().isEmpty()) {
                                    sendMoveCount(peer);
                                }
                            });
                            loop.scheduleRepeatedly(FILE_POLL_INTERVAL_MS, this::pollFile);
                        },
                        loop)
                .join();
    }

    /** Adds the endpoints at which the operator's command reads and delivers a table. A PUT answers once it is durable and in force. */
    public void registerRoutes(Routes routes, EventLoop httpLoop) {
        routes.add(
                "GET",
                "/internal/moves",
                Routes.Access.ADMIN,
                _ -> Futures.callOnLoop(
                        loop, httpLoop, () -> CompletableFuture.completedFuture(HttpResponse.ofJson(200, table))));
        routes.add("PUT", "/internal/moves", Routes.Access.ADMIN, request -> {
            MoveTable received = MoveRequests.parseBody(request, MoveTable.class);
            if (!isSigned(received)) {
                throw Problem.ofInvalidField(
                        "signature", "is not from a certificate authority that " + self + " trusts");
            }
            return Futures.callOnLoop(loop, httpLoop, () -> {
                int commonCount =
                        Math.min(received.moves().size(), table.moves().size());
                if (!received.moves()
                        .subList(0, commonCount)
                        .equals(table.moves().subList(0, commonCount))) {
                    throw new Problem(
                            409,
                            "move_conflict",
                            self + " knows other moves, so the deployment directory is an old copy");
                }
                return adoptTable(received).thenApply(_ -> HttpResponse.ofJson(200, Map.of("status", "saved")));
            });
        });
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        Message message;
        try {
            message = Json.MAPPER.readValue(payload.toByteArray(), Message.class);
        } catch (JacksonException e) {
            throw new InvalidProtocolBufferException(e);
        }
        MoveTable received = message.table();
        if (received != null) {
            if (received.moves().size() > table.moves().size()) {
                loop.runInBackground(() -> isSigned(received)).thenAccept(isSigned -> {
                    if (isSigned) {
                        adoptTable(received);
                    } else {
                        LOGGER.warn("ignoring a move table from {}: no trusted authority has signed it", sender);
                    }
                });
            }
        } else if (message.moveCount() < table.moves().size()) {
            network.send(sender, Channel.MOVE_TABLE, encodeMessage(table));
        } else if (message.moveCount() > table.moves().size()) {
            sendMoveCount(sender);
        }
    }

    private boolean isSigned(MoveTable received) {
        return received.signature() != null
                && authenticator
                        .get()
                        .isSignedByAuthority(MoveTable.formatSignedText(received.moves()), received.signature());
    }

    /** Applies {@code received} if it is newer, even if it cannot be saved. */
    private CompletableFuture<?> adoptTable(MoveTable received) {
        if (received.moves().size() > table.moves().size()) {
            table = received;
            LOGGER.info(
                    "learned of {} moves of hub nodes; the last is {}",
                    table.moves().size(),
                    table.moves().getLast());
            updateRouting();
            network.listConnectedNodes().forEach(this::sendMoveCount);
        }
        MoveTable current = table;
        return loop.runInBackground(() -> saveTable(current)).whenComplete((_, failure) -> {
            if (failure == null) {
                changeListener.run();
            } else {
                LOGGER.error("cannot save the move table: {}", failure.toString());
            }
        });
    }

    private synchronized boolean saveTable(MoveTable newTable) throws IOException {
        newTable.saveAsLearned(credentialsFile);
        return true;
    }

    /** A store that reaches no hub node at an old address gets the table from an operator, as a file. */
    private void pollFile() {
        long modificationTimeMs = readModificationTimeMs();
        if (modificationTimeMs == fileModificationTimeMs) {
            return;
        }
        loop.runInBackground(() -> MoveTable.readIfExists(MoveTable.getFile(credentialsFile)))
                .thenAccept(exported -> {
                    fileModificationTimeMs = modificationTimeMs;
                    if (exported.moves().equals(table.moves())) {
                        // Its signature may be that of a new authority.
                        table = exported;
                        updateRouting();
                    }
                    adoptTable(exported);
                });
    }

    private long readModificationTimeMs() {
        return MoveTable.getFile(credentialsFile).toFile().lastModified();
    }

    /** Until a retired process knows its successor's address, a refused connection is the faster signal to its peers. */
    private void updateRouting() {
        boolean isReplaced = table.findGeneration(self) > authenticator.get().getGeneration();
        network.setRouting(new PeerNetwork.Routing(
                role == ProcessRole.ACTIVE ? table.applyMoves(configuredAddresses) : configuredAddresses,
                table.computeMinGenerations(),
                table.moves().isEmpty() ? ByteString.EMPTY : encodeMessage(table),
                role == (isReplaced ? ProcessRole.RETIRED : ProcessRole.ACTIVE)));
    }

    private void sendMoveCount(NodeId peer) {
        network.send(peer, Channel.MOVE_TABLE, encodeMessage(null));
    }

    private ByteString encodeMessage(@Nullable MoveTable content) {
        return ByteString.copyFrom(
                Json.MAPPER.writeValueAsBytes(new Message(table.moves().size(), content)));
    }
}
