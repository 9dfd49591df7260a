package com.valmere.escrow.node.warmup;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.PrometheusMetrics;
import com.valmere.escrow.transport.http.HttpLimits;
import com.valmere.escrow.transport.http.HttpServer;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.TokenRole;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Sells through an HTTP server of its own, whose loopback port is open only until the till has connected, and which
 * accepts only the till's random token. Its methods block, so call them on another thread than the loop's.
 */
final class WarmUpTill {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(1);
    private static final String STATUS_PREFIX = "HTTP/1.1 ";
    private static final int STATUS_LENGTH = 3;
    private static final int MEAN_LINE_COUNT = 10;
    private static final int REDEMPTION_INTERVAL = 10;

    private final SecureRandom random = new SecureRandom();
    private final String token = UUID.randomUUID().toString();
    private final OperationWriter writer = new OperationWriter(StubShard::formatSku);
    private final BlockingQueue<Integer> statuses = new LinkedBlockingQueue<>();
    private final Channel connection;

    WarmUpTill(NettyEventLoop loop, Router router, Authenticator nodeAuthenticator, boolean isTls)
            throws IOException, InterruptedException {
        Authenticator authenticator = nodeAuthenticator.withOnlyToken(TokenRole.TILL, token);
        HttpServer server =
                new HttpServer(loop, router, HttpLimits.STORE, () -> authenticator, new PrometheusMetrics());
        Channel listener = loop.getSockets().bindFreeLoopbackPort(channel -> server.acceptConnection(channel, isTls));
        listener.config().setAutoRead(true);
        connection = loop.getSockets()
                .connect((InetSocketAddress) listener.localAddress(), channel -> {
                    if (isTls) {
                        channel.pipeline().addLast(authenticator.createHttpsClientHandler(channel.alloc()));
                    }
                    channel.pipeline().addLast(new StatusReader());
                })
                .sync()
                .channel();
        sendRequest("GET /v1/status", new byte[0]);
        listener.close();
    }

    /** Returns the HTTP status. The baskets vary, because compiled code omits the branches that never ran. */
    int sellBasket(int sequence) throws IOException, InterruptedException {
        List<Line> lines = random.ints(1 + (int) (MEAN_LINE_COUNT * random.nextExponential()), 0, StubShard.ITEM_COUNT)
                .mapToObj(key -> new Line(key, 1 + key % 2, key * 10L))
                .toList();
        boolean isMember = sequence % 2 == 0;
        boolean isRedemption = sequence % REDEMPTION_INTERVAL == 0;
        if (isRedemption) {
            sendRequest(
                    "POST /v1/prefetch",
                    OperationWriter.encodeObject(
                            json -> json.writeStringProperty("account", Keys.formatAccount(StubShard.ACCOUNT_KEY))));
        }
        Operation sale = new Operation.Sale(
                lines,
                isMember ? StubShard.ACCOUNT_KEY : Operation.NO_ACCOUNT,
                isMember ? lines.size() : 0,
                isRedemption ? 1 : 0,
                null);
        return sendRequest(
                "POST /v1/sales",
                writer.encodeRequest(new TillRequest(new Identity("warm-up", sequence), sale, null, null)));
    }

    private int sendRequest(String methodAndPath, byte[] body) throws IOException, InterruptedException {
        String head = methodAndPath + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token
                + "\r\nContent-Type: application/json\r\ncontent-length: " + body.length + "\r\n\r\n";
        connection
                .eventLoop()
                .execute(() -> connection.writeAndFlush(
                        connection
                                .alloc()
                                .ioBuffer()
                                .writeBytes(head.getBytes(StandardCharsets.US_ASCII))
                                .writeBytes(body),
                        connection.voidPromise()));
        Integer status = statuses.poll(RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        if (status == null) {
            throw new IOException(methodAndPath + " got no response within " + RESPONSE_TIMEOUT.toSeconds() + " s");
        }
        return status;
    }

    /** Netty's response decoder shares its code with the server's request decoder, and would distort its profile. */
    private final class StatusReader extends SimpleChannelInboundHandler<ByteBuf> {
        private final StringBuilder text = new StringBuilder();

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
            int statusStart =
                    text.append(input.toString(StandardCharsets.US_ASCII)).indexOf(STATUS_PREFIX)
                            + STATUS_PREFIX.length();
            if (statusStart >= STATUS_PREFIX.length() && statusStart + STATUS_LENGTH <= text.length()) {
                statuses.add(Integer.parseInt(text, statusStart, statusStart + STATUS_LENGTH, 10));
                text.setLength(0);
            }
        }
    }
}
