package com.valmere.escrow.admin.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortReservationTest {
    private static final int PORT_COUNT = 100;

    @Test
    void reservationsLieBelowTheEphemeralPortsAndDoNotOverlap() {
        try (PortReservation first = PortReservation.reservePorts(PORT_COUNT, 25_000);
                PortReservation second = PortReservation.reservePorts(PORT_COUNT, 25_000)) {
            assertThat(Math.max(first.getBasePort(), second.getBasePort()) + PORT_COUNT)
                    .isLessThanOrEqualTo(25_000);
            assertThat(Math.abs(first.getBasePort() - second.getBasePort())).isGreaterThanOrEqualTo(PORT_COUNT);
        }
    }

    /** With 1,024, every port is ephemeral. */
    @ParameterizedTest
    @ValueSource(ints = {1_024, 32_768})
    void aReservedPortIsFreeForAServerButNotForAClient(int firstEphemeralPort) throws IOException {
        try (PortReservation ports = PortReservation.reservePorts(PORT_COUNT, firstEphemeralPort);
                Socket client = new Socket()) {
            Address lastAddress = Address.ofLoopback(ports.getBasePort() + PORT_COUNT - 1);

            assertThat(Ports.canBind(lastAddress)).isTrue();
            assertThatThrownBy(() -> client.bind(lastAddress.resolve())).isInstanceOf(BindException.class);
        }
    }
}
