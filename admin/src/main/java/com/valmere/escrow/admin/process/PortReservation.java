package com.valmere.escrow.admin.process;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.transport.Address;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * A range of loopback ports for a temporary cluster, which stay free for its servers even while they are stopped.
 *
 * <p>Each port is held by a TCP socket that is bound with {@code SO_REUSEADDR} and does not listen. A server can bind
 * that port too, but the kernel never gives it to an outgoing connection. Each block of ports is marked by a bound UDP
 * socket, which excludes the reservations of all processes. Both disappear with this process.
 */
public final class PortReservation implements AutoCloseable {
    private static final int BLOCK_SIZE = 64;
    private static final int MIN_PORT = 1_024;
    private static final int PORT_LIMIT = 65_536;
    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;

    private final List<Closeable> sockets = new ArrayList<>();
    private int basePort;

    private PortReservation() {}

    public static PortReservation reservePorts(int portCount) {
        return reservePorts(portCount, readFirstEphemeralPort());
    }

    /** Searches below {@code firstEphemeralPort} first, where closed connections do not fragment the free ports. */
    static PortReservation reservePorts(int portCount, int firstEphemeralPort) {
        return IntStream.of(firstEphemeralPort, PORT_LIMIT)
                .mapToObj(limit -> reserveBelow(limit, portCount))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new CommandException("no " + portCount + " consecutive loopback ports are free"));
    }

    public int getBasePort() {
        return basePort;
    }

    private static Optional<PortReservation> reserveBelow(int limit, int portCount) {
        PortReservation reservation = new PortReservation();
        int reservedCount = 0;
        for (int port = (limit / BLOCK_SIZE - 1) * BLOCK_SIZE; port >= MIN_PORT; port -= BLOCK_SIZE) {
            try {
                reservation.addBlock(port);
                reservedCount += BLOCK_SIZE;
            } catch (IOException _) {
                reservation.close();
                reservedCount = 0;
            }
            if (reservedCount >= portCount) {
                return Optional.of(reservation);
            }
        }
        reservation.close();
        return Optional.empty();
    }

    private static int readFirstEphemeralPort() {
        try (Scanner range = new Scanner(EPHEMERAL_RANGE_FILE, StandardCharsets.US_ASCII)) {
            return range.nextInt();
        } catch (IOException _) {
            return DEFAULT_FIRST_EPHEMERAL_PORT;
        }
    }

    private void addBlock(int firstPort) throws IOException {
        sockets.add(new DatagramSocket(Address.ofLoopback(firstPort).resolve()));
        for (int port = firstPort; port < firstPort + BLOCK_SIZE; port++) {
            Socket holder = new Socket();
            sockets.add(holder);
            holder.setReuseAddress(true);
            holder.bind(Address.ofLoopback(port).resolve());
        }
        basePort = firstPort;
    }

    @Override
    public void close() {
        try {
            for (Closeable socket : sockets) {
                socket.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        sockets.clear();
    }
}
