package com.valmere.escrow.store.link;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.wire.RelayedMessage;
import org.jspecify.annotations.Nullable;

/**
 * Passes a leader's hedged reports and their replies through a follower, so that a leader without an uplink can borrow until
 * {@link UplinkMonitor} has replaced it. To both ends these are duplicated messages. Confined to the event loop.
 */
public final class FollowerRelay {
    private final NodeContext context;
    private final Gateways gateways;
    private long relayStartTimeMs = Long.MIN_VALUE;
    private int followerIndex;
    private @Nullable NodeId requester;
    private long requestExpiryTimeMs;

    public FollowerRelay(NodeContext context, Gateways gateways) {
        this.context = context;
        this.gateways = gateways;
    }

    /** @param replyHandler gets each relayed reply, with the gateway that sent it */
    public void start(Network.MessageHandler replyHandler) {
        context.network().subscribe(Channel.UPLINK_RELAY, (peer, payload) -> {
            RelayedMessage message = RelayedMessage.parseFrom(payload);
            NodeId gateway =
                    NodeId.ofHub(message.getGatewayHub(), gateways.getGateway().group());
            if (message.hasHubMessage()) {
                replyHandler.handleMessage(gateway, message.getHubMessage());
            } else {
                requester = peer;
                requestExpiryTimeMs =
                        context.loop().getMonotonicTimeMs() + context.timeouts().borrowTimeoutMs();
                context.network().send(gateway, Channel.SESSION, message.getStoreMessage());
            }
        });
    }

    /** Call it for each message that arrives over this node's own uplink. */
    public void handleHubMessage(NodeId gateway, ByteString payload) {
        long nowMs = context.loop().getMonotonicTimeMs();
        relayStartTimeMs = nowMs + ReportHedger.HEDGE_DELAY_MS;
        if (requester != null && nowMs < requestExpiryTimeMs) {
            sendMessage(requester, gateway, RelayedMessage.newBuilder().setHubMessage(payload));
        }
    }

    /** Sends {@code storeMessage} through the next follower, unless this node's uplink has just delivered a message. */
    void relayReports(ByteString storeMessage) {
        if (context.loop().getMonotonicTimeMs() >= relayStartTimeMs) {
            followerIndex = 1 - followerIndex;
            sendMessage(
                    context.id().getPeers().get(followerIndex),
                    gateways.getGateway(),
                    RelayedMessage.newBuilder().setStoreMessage(storeMessage));
        }
    }

    private void sendMessage(NodeId peer, NodeId gateway, RelayedMessage.Builder message) {
        context.network()
                .send(
                        peer,
                        Channel.UPLINK_RELAY,
                        message.setGatewayHub(gateway.replica()).build().toByteString());
    }
}
