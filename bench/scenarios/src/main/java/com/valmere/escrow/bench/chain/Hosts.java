package com.valmere.escrow.bench.chain;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Divides a deployment's nodes and stores by host, so that every machine can be given the same command. */
public record Hosts(Deployment deployment) {
    /** Returns the nodes on {@code host}: none for a machine that is not part of the chain. */
    public List<NodePlacement> listNodes(String host) {
        return deployment.nodes().stream()
                .filter(node -> node.advertisedHost().equals(host))
                .toList();
    }

    /** Returns the stores that are cut off when {@code hosts} are. Throws if a store is only partly on them. */
    public List<Integer> listStoresOn(Set<String> hosts) {
        List<Integer> stores = new ArrayList<>();
        getHostsByStore().forEach((store, storeHosts) -> {
            if (hosts.containsAll(storeHosts)) {
                stores.add(store);
            } else if (!Collections.disjoint(hosts, storeHosts)) {
                throw new CommandException("store " + store + " is on " + storeHosts + ": list all of them, or none");
            }
        });
        if (stores.isEmpty()) {
            throw new CommandException("no store is on the hosts " + hosts);
        }
        return stores;
    }

    /** Returns the stores whose tills run on {@code host}. A store's run on the least loaded of its own hosts. */
    public List<Integer> listLoadedStores(String host) {
        Map<String, List<Integer>> storesByHost = new HashMap<>();
        getHostsByStore()
                .forEach((store, storeHosts) -> storeHosts.stream()
                        .map(storeHost -> storesByHost.computeIfAbsent(storeHost, _ -> new ArrayList<>()))
                        .min(Comparator.comparingInt(List::size))
                        .orElseThrow()
                        .add(store));
        return storesByHost.getOrDefault(host, List.of());
    }

    private Map<Integer, List<String>> getHostsByStore() {
        return deployment.getNodes(NodeId.Role.STORE).stream()
                .collect(Collectors.groupingBy(
                        node -> node.id().group(),
                        TreeMap::new,
                        Collectors.mapping(NodePlacement::advertisedHost, Collectors.toList())));
    }
}
