package com.valmere.escrow.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Opens the sockets of one event loop, with epoll where it is available. Thread-safe. */
public final class Sockets {
    private final EventLoopGroup group;

    /** @param group a result of {@link #createGroup} */
    Sockets(EventLoopGroup group) {
        this.group = group;
    }

    /**
     * Binds {@code address}. The returned channel accepts connections once its auto-read option is set. Blocks, so call
     * it on another thread than the loop's.
     */
    public Channel bind(Address address, Consumer<SocketChannel> initializer) throws IOException {
        InetSocketAddress socketAddress = address.resolve();
        if (socketAddress.isUnresolved()) {
            throw new IOException("cannot listen on " + address + ": the host name does not resolve");
        }
        ChannelFuture binding = bindSocket(socketAddress, initializer);
        if (!binding.isSuccess()) {
            String reason = String.valueOf(binding.cause().getMessage());
            throw new IOException(
                    reason.contains("already in use")
                            ? "port " + address.port() + " on " + address.host()
                                    + " is already in use. Stop the process that listens there, or configure another port."
                            : "cannot listen on " + address + ": " + reason,
                    binding.cause());
        }
        return binding.channel();
    }

    /** Like {@link #bind}, on a port that the kernel chooses. */
    public Channel bindFreeLoopbackPort(Consumer<SocketChannel> initializer) throws IOException {
        ChannelFuture binding = bindSocket(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), initializer);
        if (!binding.isSuccess()) {
            throw new IOException("cannot listen on " + Address.LOOPBACK_HOST, binding.cause());
        }
        return binding.channel();
    }

    public ChannelFuture connect(InetSocketAddress address, Consumer<SocketChannel> initializer) {
        return new Bootstrap()
                .group(group)
                .channelFactory(Epoll.isAvailable() ? EpollSocketChannel::new : NioSocketChannel::new)
                .handler(createInitializer(initializer))
                .connect(address);
    }

    static EventLoopGroup createGroup(int threadCount, String name) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    private ChannelFuture bindSocket(InetSocketAddress socketAddress, Consumer<SocketChannel> initializer) {
        return new ServerBootstrap()
                .group(group)
                .channelFactory(Epoll.isAvailable() ? EpollServerSocketChannel::new : NioServerSocketChannel::new)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.AUTO_READ, false)
                .childHandler(createInitializer(initializer))
                .bind(socketAddress)
                .awaitUninterruptibly();
    }

    private static ChannelInitializer<SocketChannel> createInitializer(Consumer<SocketChannel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(SocketChannel channel) {
                initializer.accept(channel);
            }
        };
    }
}
