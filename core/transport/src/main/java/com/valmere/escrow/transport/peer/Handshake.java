package com.valmere.escrow.transport.peer;

import com.valmere.escrow.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Runs a channel's TLS handshake, and closes the channel unless it is in use within the timeout. */
final class Handshake extends ChannelInboundHandlerAdapter {
    /** Covers TCP, TLS and HELLO: three round trips of a satellite link, with lost packets. */
    private static final long TIMEOUT_MS = 6_000;

    interface Listener {
        /** Receives a certificate that a trusted authority signed. Throws to reject it. */
        void handleCertificate(X509Certificate certificate) throws CertificateException;
    }

    private final SslHandler sslHandler;
    private final Listener listener;
    private final Consumer<Throwable> failureListener;
    private final EventLoop.Timer timeout;

    Handshake(
            EventLoop loop,
            Channel channel,
            SslHandler sslHandler,
            Listener listener,
            Consumer<Throwable> failureListener) {
        this.sslHandler = sslHandler;
        this.listener = listener;
        this.failureListener = failureListener;
        this.timeout = loop.schedule(TIMEOUT_MS, channel::close);
        sslHandler.setHandshakeTimeoutMillis(0);
        channel.pipeline().addLast(sslHandler, this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
            try {
                listener.handleCertificate(
                        (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0]);
            } catch (CertificateException | SSLPeerUnverifiedException e) {
                exceptionCaught(context, e);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failureListener.accept(cause);
        context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        timeout.cancel();
    }
}
