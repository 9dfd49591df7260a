package com.valmere.escrow.bench.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.chain.Reply;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.scenario.PeakScenario.Prefetch;
import com.valmere.escrow.bench.scenario.TamperingChain.Interceptor;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/** A benchmark's figures count only if its checks would have noticed a wrong answer. All times here are virtual. */
class AnswerCheckTest {
    private final SimulatedChain chain = new SimulatedChain(1, 1, 1);

    static Stream<Arguments> listPlantedBugs() {
        return Stream.of(
                Arguments.of("hub 3 has", changeHistory(operations -> operations.remove(5))),
                Arguments.of("hub 3 has", changeHistory(operations -> operations.add(operations.get(5)))),
                Arguments.of(
                        "hub 3 has",
                        changeHistory(operations ->
                                operations.at("/5/lines/0").asObject().put("quantity", 999))),
                Arguments.of(
                        "the acknowledged operations give",
                        changeBody(
                                "/v1/items?",
                                body -> body.get("items")
                                        .forEach(item -> item.asObject().put("sold", 0)))),
                Arguments.of(
                        "was answered with",
                        changeBody("/v1/sales", body -> body.asObject().put("till", "other"))),
                Arguments.of("a repeated request", (Interceptor) (_, _, reply) -> completedFuture(
                        reply.isReplayed()
                                ? changeReply(reply, body -> body.asObject().put("position", 1))
                                : reply)),
                Arguments.of("a repeated request", (Interceptor)
                        (_, _, reply) -> completedFuture(new Reply(reply.status(), reply.body(), false, false))));
    }

    @ParameterizedTest
    @MethodSource("listPlantedBugs")
    void plantedBugIsReported(String expectedError, Interceptor bug) throws IOException {
        assertThat(runPeak(bug).getErrors().getDescriptions()).anyMatch(error -> error.contains(expectedError));
    }

    @Test
    void lostRepliesAreRetriedWithoutAnError() throws IOException {
        SplittableRandom random = new SplittableRandom(1);

        Figures figures =
                runPeak((node, _, reply) -> switch (node.role() == NodeId.Role.STORE ? random.nextInt(10) : -1) {
                    case 0 -> new CompletableFuture<>();
                    case 1 -> CompletableFuture.failedFuture(new IOException("connection reset"));
                    case 2 -> completedFuture(new Reply(503, new byte[0], false, false));
                    default -> completedFuture(reply);
                });

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("checked_operations")).isBetween(900.0, 1_100.0);
    }

    /** A closed loop would send only one sale for each till during the stall, and report a low median. */
    @Test
    void stallCountsAgainstEverySaleThatWasDue() throws IOException {
        CompletableFuture<Boolean> stall = new CompletableFuture<>();

        Figures figures = runPeak((_, call, reply) -> {
            if (!call.target().equals("/v1/sales")) {
                return completedFuture(reply);
            }
            chain.schedule(Duration.ofSeconds(5).toNanos(), () -> stall.complete(true));
            return stall.thenApply(_ -> reply);
        });

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("p50_ms")).isBetween(3_800.0, 4_200.0);
    }

    private Figures runPeak(Interceptor interceptor) throws IOException {
        TrafficSettings settings = new TrafficSettings(1, 1, 500, 100, 200, null, TrafficSettings.Stocking.SHELVES);
        return new PeakScenario(settings, Duration.ZERO, Duration.ofSeconds(2), Prefetch.OFF, List.of())
                .run(new TamperingChain(chain, interceptor), _ -> {});
    }

    private static Interceptor changeHistory(Consumer<ArrayNode> change) {
        Interceptor bug = changeBody(
                "/v1/stores/1/operations",
                body -> change.accept(body.get("operations").asArray()));
        return (node, call, reply) ->
                node.replica() == 3 ? bug.interceptReply(node, call, reply) : completedFuture(reply);
    }

    static Interceptor changeBody(String targetPrefix, Consumer<JsonNode> change) {
        return (_, call, reply) -> completedFuture(
                call.target().startsWith(targetPrefix) && reply.isSuccess() ? changeReply(reply, change) : reply);
    }

    private static Reply changeReply(Reply reply, Consumer<JsonNode> change) {
        JsonNode body = reply.parseBody();
        change.accept(body);
        return new Reply(
                reply.status(), Json.MAPPER.writeValueAsBytes(body), reply.isReplayed(), reply.hasWaitedForBorrow());
    }
}
