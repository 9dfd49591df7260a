package com.valmere.escrow.admin.process;

import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;

/** Probes TCP ports of this machine. */
public final class Ports {
    private static final int PROBE_TIMEOUT_MS = 1_000;

    private Ports() {}

    public static boolean canBind(Address address) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(address.resolve());
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** The kernel completes a connection as soon as the port is bound. Only a server that runs also closes it. */
    static boolean acceptsConnections(Address address) {
        try (Socket socket = new Socket()) {
            boolean isWildcard = address.resolve().getAddress().isAnyLocalAddress();
            socket.connect((isWildcard ? Address.ofLoopback(address.port()) : address).resolve(), PROBE_TIMEOUT_MS);
            socket.setSoTimeout(PROBE_TIMEOUT_MS);
            socket.shutdownOutput();
            socket.getInputStream().readAllBytes();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
