package com.valmere.escrow.bench.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.Timeouts;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HostsTest {
    private static final List<String> STORE_HOSTS = List.of("a", "b", "c", "d", "e", "f");

    private final Hosts hosts = new Hosts(new HostLayout(7_000, List.of())
            .placeChain(new ChainSettings(1, 12, Timeouts.DEFAULT, null, null), List.of("hub"), STORE_HOSTS));

    @Test
    void eachStoreIsLoadedFromOneOfItsHosts() {
        assertThat(STORE_HOSTS.stream().map(hosts::listLoadedStores))
                .containsExactly(
                        List.of(1, 7), List.of(3, 9), List.of(5, 11), List.of(2, 8), List.of(4, 10), List.of(6, 12));
        assertThat(hosts.listLoadedStores("hub")).isEmpty();
    }

    @Test
    void onlyWholeStoresCanBeCutOff() {
        assertThat(hosts.listStoresOn(Set.of("d", "e", "f"))).containsExactly(2, 4, 6, 8, 10, 12);
        assertThatThrownBy(() -> hosts.listStoresOn(Set.of("d", "e"))).hasMessageContaining("store 2 is on [d, e, f]");
        assertThatThrownBy(() -> hosts.listStoresOn(Set.of("typo"))).hasMessageContaining("no store");
    }
}
