package com.valmere.escrow.cluster.local;

import com.valmere.escrow.cluster.CommandException;
import com.valmere.escrow.cluster.process.Ports;
import com.valmere.escrow.transport.Address;
import java.net.DatagramSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A range of free loopback ports for a temporary cluster, below the kernel's ephemeral ports.
 *
 * <p>A stopped node's ports look free. So each block of the range is marked by a bound UDP socket, which excludes the
 * reservations of all processes and disappears with its own.
 */
public final class PortReservation implements AutoCloseable {
    private static final int BLOCK_SIZE = 64;
    private static final int MIN_PORT = 1_024;
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    private final List<DatagramSocket> markers = new ArrayList<>();
    private int basePort;

    private PortReservation() {}

    public static PortReservation reservePorts(int portCount) {
        PortReservation reservation = new PortReservation();
        for (int port = FIRST_EPHEMERAL_PORT - BLOCK_SIZE; port >= MIN_PORT; port -= BLOCK_SIZE) {
            if (!reservation.addBlock(port)) {
                reservation.close();
            } else if (reservation.markers.size() * BLOCK_SIZE >= portCount) {
                return reservation;
            }
        }
        reservation.close();
        throw new CommandException("no " + portCount + " consecutive ports are free below " + FIRST_EPHEMERAL_PORT);
    }

    public int getBasePort() {
        return basePort;
    }

    private boolean addBlock(int firstPort) {
        try {
            markers.add(new DatagramSocket(Address.ofLoopback(firstPort).resolve()));
        } catch (SocketException _) {
            return false;
        }
        basePort = firstPort;
        return IntStream.range(firstPort, firstPort + BLOCK_SIZE)
                .allMatch(port -> Ports.canBind(Address.ofLoopback(port)));
    }

    @Override
    public void close() {
        markers.forEach(DatagramSocket::close);
        markers.clear();
    }
}
