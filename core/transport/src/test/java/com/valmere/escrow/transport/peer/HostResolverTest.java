package com.valmere.escrow.transport.peer;

import static com.valmere.escrow.transport.TestLoop.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.transport.Address;
import com.valmere.escrow.transport.TestLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final InetSocketAddress OLD_ADDRESS =
            Address.ofLoopback(7_101).resolve();
    private static final InetSocketAddress NEW_ADDRESS =
            Address.ofLoopback(7_102).resolve();

    private final List<InetSocketAddress> addresses = new CopyOnWriteArrayList<>();
    private volatile CompletableFuture<InetSocketAddress> answer = CompletableFuture.completedFuture(OLD_ADDRESS);

    @Test
    void keepsTheLastAddressWhileLookupsHangOrFail() throws InterruptedException {
        try (TestLoop testLoop = new TestLoop()) {
            HostResolver resolver = new HostResolver(testLoop.loop, () -> answer.join());
            Runnable resolve = () -> resolver.resolveAddress(addresses::add);
            testLoop.run(resolve);
            waitUntil(() -> !addresses.isEmpty());

            answer = new CompletableFuture<>();
            testLoop.run(resolve);
            testLoop.run(resolve);
            assertThat(addresses).containsExactly(OLD_ADDRESS, OLD_ADDRESS, OLD_ADDRESS);

            CompletableFuture<InetSocketAddress> hangingAnswer = answer;
            waitUntil(() -> hangingAnswer.getNumberOfDependents() == 1);
            answer = CompletableFuture.completedFuture(NEW_ADDRESS);
            hangingAnswer.complete(InetSocketAddress.createUnresolved("peer", 7_101));
            waitUntil(() -> {
                testLoop.run(resolve);
                return addresses.contains(NEW_ADDRESS);
            });
            assertThat(addresses).containsOnly(OLD_ADDRESS, NEW_ADDRESS);
        }
    }
}
