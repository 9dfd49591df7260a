package com.valmere.escrow.bench.storm;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * The faults that a storm injects. Links are not shaped on a chain that uses link commands.
 *
 * @param link the shape of the cut-off stores' links
 * @param cutsHub whether the stores are those of one region, and its hub is cut off with them
 * @param killDelay the time from the heal to the kill of a shard leader and a store leader; zero kills nothing
 */
public record StormFaults(int cutStoreCount, LinkShape link, boolean cutsHub, Duration killDelay) {
    /** Not hub 1, from which the checks read. */
    private static final int CUT_HUB = 3;

    public List<Integer> selectStores(ProcessChain chain) {
        List<Integer> stores = CheckedRun.listStores(chain).stream()
                .filter(store -> !cutsHub || chain.getRegion(store) == CUT_HUB)
                .limit(cutStoreCount)
                .toList();
        if (stores.size() < cutStoreCount || cutStoreCount == chain.getStoreCount()) {
            throw new CommandException("cannot cut " + cutStoreCount + " of " + chain.getStoreCount()
                    + " stores: one must stay connected, and with a hub they must all be in its region");
        }
        return stores;
    }

    void cutLinks(ProcessChain chain, List<Integer> stores) throws IOException {
        chain.setCut(stores, true);
        if (chain.hasLinkCommands()) {
            return;
        }
        chain.getLocalCluster()
                .getLinks()
                .setShape(stores.stream().map(LinkEnd::ofStore).toList(), link);
    }

    void cutHub(ProcessChain chain) throws IOException {
        if (cutsHub) {
            chain.getLocalCluster().getLinks().cutHub(CUT_HUB);
        }
    }

    void healLinks(ProcessChain chain, List<Integer> stores) throws IOException {
        if (chain.hasLinkCommands()) {
            chain.setCut(stores, false);
        } else {
            chain.getLocalCluster().getLinks().healAll();
        }
    }
}
