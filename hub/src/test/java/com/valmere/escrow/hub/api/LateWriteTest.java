package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.hub.SimulatedHubs.Response;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Simulator;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A PUT whose outcome the client never learned must not overwrite the client's next PUT. */
class LateWriteTest {
    private static final String ITEM = "/v1/items/milk";
    private static final long DELAY_MS = 15_000;

    private final SimulatedHubs hubs = new SimulatedHubs(2, 1);
    private final Simulator simulator = hubs.simulator;
    private final NodeId leader = hubs.awaitLeader(Skus.getShard("milk", SimulatedHubs.SHARD_COUNT));
    /** A node of another shard, whose link to {@link #leader} carries no Raft traffic. */
    private final NodeId remoteNode = NodeId.ofHub(leader.replica() % 3 + 1, leader.group() % 2 + 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/items/milk | blocked               | false | true  | 2
            /v1/items/milk | oversell_limit        | 9     | 0     | 2
            /v1/settings   | roaming_allowance_cap | 900   | 0     | 1
            """)
    void commandThatArrivesAfterItsTimeoutLosesToALaterPut(
            String path, String field, String stale, String expected, int responseCountBeforeWrite) {
        String laterBody = "{'%s':%s}".formatted(field, expected);
        hubs.importProduct("milk", 0);
        hubs.send("PUT", path, laterBody);
        int[] responseCount = {0};
        simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            responseCount[0] +=
                    channel == Channel.LEDGER && sender.equals(leader) && recipient.equals(remoteNode) ? 1 : 0;
            return true;
        });
        // The item's lookup and the fencing token are answered at once, and the write that follows is delayed.
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> responseCount[0] >= responseCountBeforeWrite
                                && sender.equals(remoteNode)
                                && recipient.equals(leader)
                        ? LinkConditions.LOCAL.withRoundTripMs(2 * DELAY_MS)
                        : SimulatedHubs.getLinkConditions(sender, recipient));

        assertThat(hubs.send(remoteNode, "PUT", path, "{'%s':%s}".formatted(field, stale))
                        .status())
                .isEqualTo(503);
        assertThat(hubs.send(leader, "PUT", path, laterBody).status()).isEqualTo(200);
        simulator.runFor(2 * DELAY_MS);

        Response current = hubs.send(leader, "GET", path, "");
        assertThat(current.getText(field)).isEqualTo(expected);
    }

    @Test
    void requestThatAPausedNodeReadsAfterTheClientGaveUpIsDropped() {
        hubs.importProduct("milk", 10);
        simulator.getHost(remoteNode).pause();
        CompletableFuture<HttpResponse> unblock = hubs.sendAsync(remoteNode, "PUT", ITEM, "{'blocked':false}");
        simulator.runFor(100);
        unblock.cancel(false);

        hubs.send(leader, "PUT", ITEM, "{'blocked':true}");
        simulator.getHost(remoteNode).resume();
        simulator.runFor(DELAY_MS);

        assertThat(hubs.get(ITEM).getText("blocked")).isEqualTo("true");
    }

    @Test
    void unblockThatAProxyDeliversLateLosesToALaterBlock() {
        hubs.importProduct("milk", 10);
        String tag = hubs.get(ITEM).headers().get("ETag");
        simulator.getHost(remoteNode).pause();
        // A proxy keeps its upstream connection open after the client's timeout, so the request is not cancelled.
        CompletableFuture<HttpResponse> unblock =
                hubs.sendAsync(remoteNode, "PUT", ITEM, "{'blocked':false}", "If-Match", tag);
        simulator.runFor(100);

        hubs.send(leader, "PUT", ITEM, "{'blocked':true}");
        simulator.getHost(remoteNode).resume();
        simulator.await(unblock);

        assertThat(hubs.get(ITEM).getText("blocked")).isEqualTo("true");
    }

    @Test
    void demandImportThatAPausedNodeReadsAfterTheClientGaveUpIsDropped() {
        SimulatedHubs chain = new SimulatedHubs(2, 10);
        ScriptedStore store = ScriptedStore.connectStores(chain.simulator, 10).getFirst();
        chain.importProduct("milk", 1_000_000);
        long initialSlice = store.getSlice("milk");
        String body = "{'rows':[{'store':1,'sku':'milk','units_per_day':100000}]}";
        NodeId node = NodeId.ofHub(3, 2);
        chain.simulator.getHost(node).pause();
        CompletableFuture<HttpResponse> abandoned = chain.sendAsync(node, "POST", "/v1/imports/demand", body);
        chain.simulator.runFor(100);
        abandoned.cancel(false);

        chain.simulator.getHost(node).resume();
        chain.simulator.runFor(DELAY_MS);

        assertThat(store.getSlice("milk")).isEqualTo(initialSlice);
        chain.send(node, "POST", "/v1/imports/demand", body);
        chain.simulator.runUntil(() -> store.getSlice("milk") > initialSlice);
    }

    @Test
    void concurrentPutsOfDifferentFieldsBothApply() {
        hubs.importProduct("milk", 0);
        CompletableFuture<HttpResponse> rename = hubs.sendAsync(remoteNode, "PUT", ITEM, "{'name':'Milk'}");
        CompletableFuture<HttpResponse> block = hubs.sendAsync(leader, "PUT", ITEM, "{'blocked':true}");

        assertThat(simulator.await(rename).status() + simulator.await(block).status())
                .isEqualTo(200 + 200);
        assertThat(hubs.get(ITEM).getText("name")).isEqualTo("Milk");
        assertThat(hubs.get(ITEM).getText("blocked")).isEqualTo("true");
    }

    @Test
    void putWithAnOutdatedTagIsRefused() {
        assertThat(hubs.send(leader, "PUT", ITEM, "{}", "If-Match", "\"0\"").status())
                .isEqualTo(412);
        String firstTag = hubs.send("PUT", ITEM, "{'name':'Milk'}").headers().get("ETag");

        assertThat(hubs.send(leader, "PUT", ITEM, "{'blocked':true}", "If-Match", firstTag)
                        .status())
                .isEqualTo(200);
        assertThat(hubs.send(leader, "PUT", ITEM, "{'blocked':false}", "If-Match", firstTag)
                        .getText("code"))
                .isEqualTo("version_mismatch");
        assertThat(hubs.send(leader, "PUT", ITEM, "{'blocked':false}", "If-Match", "2")
                        .getText("field"))
                .isEqualTo("If-Match");
        assertThat(hubs.get(ITEM).getText("blocked")).isEqualTo("true");
    }
}
