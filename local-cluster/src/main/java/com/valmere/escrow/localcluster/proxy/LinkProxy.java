package com.valmere.escrow.localcluster.proxy;

import com.valmere.escrow.node.config.ConfigFiles;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A TCP proxy that cuts, delays and rate-limits the links of a local cluster. Use it from one thread.
 *
 * <p>As a process it follows a {@link ProxyConfig} file. A connection to the control port makes it read the file again,
 * and is answered once the file is in force. So the port accepts no input, and cuts survive a restart of the proxy.
 */
public final class LinkProxy implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkProxy.class);
    private static final int RELOAD_ACKNOWLEDGEMENT = 1;
    private static final int RELOAD_TIMEOUT_MS = 60_000;
    private static final int CORES_PER_THREAD = 4;

    /** The capacity of one direction of an end. It is kept across reloads, with the bytes queued in it. */
    private record LimiterKey(LinkEnd end, boolean isOutbound, double rateMbitPerSecond) {}

    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD), NioIoHandler.newFactory());
    private final Map<Integer, RouteListener> listenersByPort = new HashMap<>();
    private final Map<LimiterKey, RateLimiter> limiters = new HashMap<>();

    /** Takes the path of the {@link ProxyConfig} file. */
    public static void main(String[] arguments) throws IOException {
        Path configFile = Path.of(arguments[0]);
        try (LinkProxy proxy = new LinkProxy()) {
            ProxyConfig config = ConfigFiles.readJson(configFile, ProxyConfig.class);
            proxy.applyConfig(config);
            try (ServerSocket control = new ServerSocket(config.controlPort(), 0, InetAddress.getLoopbackAddress())) {
                while (true) {
                    proxy.handleReload(control.accept(), configFile);
                }
            }
        }
    }

    /** Returns once the proxy process at {@code controlPort} has applied the current content of its file. */
    public static void requestReload(int controlPort) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), controlPort)) {
            socket.setSoTimeout(RELOAD_TIMEOUT_MS);
            if (socket.getInputStream().read() != RELOAD_ACKNOWLEDGEMENT) {
                throw new IOException(
                        "the link proxy at port " + controlPort + " did not apply the change; see logs/proxy.log");
            }
        }
    }

    /** A failure, such as a port in use or a caller that was killed, must not end the links that work. */
    private void handleReload(Socket request, Path configFile) {
        try (request) {
            applyConfig(ConfigFiles.readJson(configFile, ProxyConfig.class));
            request.getOutputStream().write(RELOAD_ACKNOWLEDGEMENT);
        } catch (IOException e) {
            LOGGER.warn("cannot reload {}", configFile, e);
        }
    }

    /** Opens the routes that are new, and returns once every connection obeys the conditions of {@code config}. */
    void applyConfig(ProxyConfig config) {
        List<Future<?>> updates = new ArrayList<>();
        for (ProxyConfig.Route route : config.routes()) {
            RouteListener.Directions directions = createDirections(route, config.conditions());
            updates.add(listenersByPort
                    .computeIfAbsent(route.listenPort(), _ -> RouteListener.start(route, loops.next(), directions))
                    .updateRoute(route, directions));
        }
        updates.forEach(Future::syncUninterruptibly);
    }

    private RouteListener.Directions createDirections(ProxyConfig.Route route, LinkConditions conditions) {
        boolean isShapedByDialer = conditions.shapes().containsKey(route.dialer());
        LinkEnd shapedEnd = isShapedByDialer ? route.dialer() : route.acceptor();
        LinkShape shape = conditions.shapes().getOrDefault(shapedEnd, new LinkShape(route.defaultRttMs(), 0));
        long delayNanos = (long) (shape.rttMs() * 1e6 / 2);
        return new RouteListener.Directions(
                new LinkDirection(
                        conditions.blocksTraffic(route.dialer(), route.acceptor()),
                        delayNanos,
                        getLimiter(new LimiterKey(shapedEnd, isShapedByDialer, shape.rateMbitPerSecond()))),
                new LinkDirection(
                        conditions.blocksTraffic(route.acceptor(), route.dialer()),
                        delayNanos,
                        getLimiter(new LimiterKey(shapedEnd, !isShapedByDialer, shape.rateMbitPerSecond()))));
    }

    private @Nullable RateLimiter getLimiter(LimiterKey key) {
        return key.rateMbitPerSecond() == 0
                ? null
                : limiters.computeIfAbsent(key, _ -> new RateLimiter(key.rateMbitPerSecond()));
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
