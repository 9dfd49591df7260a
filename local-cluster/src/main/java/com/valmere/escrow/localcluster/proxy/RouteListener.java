package com.valmere.escrow.localcluster.proxy;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accepts the connections of one route. The listener and all its connections share one event loop. */
final class RouteListener extends ChannelInitializer<Channel> {
    /** The two directions of a route; {@code outbound} leads from the dialer to the target. */
    record Directions(LinkDirection outbound, LinkDirection inbound) {}

    private final Set<ProxiedConnection> connections = new HashSet<>();
    private InetSocketAddress targetAddress;
    private final EventLoop loop;
    private Directions directions;

    private RouteListener(InetSocketAddress targetAddress, EventLoop loop, Directions directions) {
        this.targetAddress = targetAddress;
        this.loop = loop;
        this.directions = directions;
    }

    /** Returns once the route's port is bound. */
    static RouteListener start(ProxyConfig.Route route, EventLoop loop, Directions directions) {
        RouteListener listener = new RouteListener(route.resolveTarget(), loop, directions);
        new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(listener)
                .bind(InetAddress.getLoopbackAddress(), route.listenPort())
                .syncUninterruptibly();
        return listener;
    }

    /** Thread-safe. The future completes when every connection uses {@code newDirections}. */
    Future<?> updateRoute(ProxyConfig.Route route, Directions newDirections) {
        return loop.submit(() -> {
            targetAddress = route.resolveTarget();
            directions = newDirections;
            List.copyOf(connections).forEach(connection -> connection.setDirections(newDirections));
        });
    }

    @Override
    protected void initChannel(Channel dialer) {
        ProxiedConnection connection = new ProxiedConnection(dialer, targetAddress, directions);
        connections.add(connection);
        connection.addCloseListener(() -> connections.remove(connection));
        connection.setDirections(directions);
    }
}
