package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** Sends writes, and holds what the clients of one run share: the writes so far and their results. Thread-safe. */
final class Workload {
    /** A write to a store, or an adjustment if the store is 0. The body is never modified. */
    record Write(int store, String path, ObjectNode body) {}

    private static final int RECENT_COUNT = 12;
    private static final Pattern DESK_PATH = Pattern.compile("/v1/(point-adjustments|account-blocks|gift-card-.+)");
    private static final Duration TOKEN_TIMEOUT = Duration.ofSeconds(60);

    final Deployment deployment;
    final RecordingClient client;
    final Catalog catalog;
    final boolean hasDisasters;

    private final List<Write> writes = new ArrayList<>();
    private final List<String> giftCardCodes = new ArrayList<>();
    private final Set<Integer> retiredStores = ConcurrentHashMap.newKeySet();
    private final Set<Write> answeredWrites = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> acknowledgedPositions = new ConcurrentHashMap<>();

    Workload(Deployment deployment, RecordingClient client, Catalog catalog, boolean hasDisasters) {
        this.deployment = deployment;
        this.client = client;
        this.catalog = catalog;
        this.hasDisasters = hasDisasters;
    }

    void markRetired(int store) {
        retiredStores.add(store);
    }

    List<Integer> listOpenStores() {
        return deployment.listStores().stream()
                .filter(store -> !retiredStores.contains(store))
                .toList();
    }

    synchronized Write createWrite(int store, String path, ObjectNode body) {
        var write = new Write(store, path, body);
        writes.add(write);
        return write;
    }

    /** Sends the write once, to a random node of its store, or through a hub. */
    Event sendWrite(Write write, RandomGenerator random) {
        Kind kind = write.store() == 0 ? Kind.ADJUSTMENT : Kind.WRITE;
        boolean isRelayed = write.store() > 0
                && (write.path().equals("/v1/voids")
                        || write.body().has("order")
                        || write.body().has("replaces"))
                && random.nextBoolean();
        Event event = isRelayed
                ? client.recordRelayedWrite(pickNode(0, random), write.store(), write.path(), write.body())
                : client.recordPost(kind, pickWriteNode(write, random), write.path(), write.body());
        if (!event.needsRetry()) {
            answeredWrites.add(write);
        }
        if (kind == Kind.WRITE && event.isSuccess()) {
            acknowledgedPositions.merge(write.store(), Json.getLong(event.response(), "position"), Math::max);
            if (event.response().has("code")) {
                addGiftCardCode(Json.getText(event.response(), "code"));
            }
        }
        return event;
    }

    private Node pickWriteNode(Write write, RandomGenerator random) {
        Node node = pickNode(write.store(), random);
        return DESK_PATH.matcher(write.path()).matches() ? deployment.withDeskToken(node) : node;
    }

    /** A node loads a new token within about a second. */
    void waitForDeskTokens() {
        for (int store : deployment.deskTokens().keySet()) {
            for (Node node : deployment.listNodes(store)) {
                Node deskNode = deployment.withDeskToken(node);
                if (!Tasks.waitUntil(
                        TOKEN_TIMEOUT,
                        () -> client.sendRequest(deskNode, "GET", "/v1/rules", Json.createObject())
                                .isSuccess())) {
                    throw new IllegalStateException(node + " does not accept its named token");
                }
            }
        }
    }

    Node pickNode(int store, RandomGenerator random) {
        return Tasks.pickElement(random, deployment.listNodes(store));
    }

    private synchronized void addGiftCardCode(String code) {
        if (!giftCardCodes.contains(code)) {
            giftCardCodes.add(code);
        }
    }

    synchronized List<String> listGiftCardCodes() {
        return List.copyOf(giftCardCodes);
    }

    /** Prefers recent cards, so that stores compete for them. */
    synchronized Optional<String> pickGiftCardCode(RandomGenerator random) {
        return pickRecentElement(giftCardCodes, random);
    }

    synchronized Optional<Write> pickStoreWrite(RandomGenerator random) {
        return pickRecentElement(writes, random).filter(write -> write.store() > 0);
    }

    static <T> Optional<T> pickRecentElement(List<T> elements, RandomGenerator random) {
        int candidateCount = random.nextInt(4) == 0 ? elements.size() : Math.min(elements.size(), RECENT_COUNT);
        return elements.isEmpty()
                ? Optional.empty()
                : Optional.of(elements.get(elements.size() - 1 - random.nextInt(candidateCount)));
    }

    synchronized List<Write> listWrites() {
        return List.copyOf(writes);
    }

    boolean isAnswered(Write write) {
        return answeredWrites.contains(write);
    }

    Map<Integer, Long> getAcknowledgedPositions() {
        return Map.copyOf(acknowledgedPositions);
    }
}
