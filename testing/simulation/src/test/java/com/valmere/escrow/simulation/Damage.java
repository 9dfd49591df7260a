package com.valmere.escrow.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What the operator knows about the disasters since the last repair. */
final class Damage {
    /** The stores whose nodes have no disk left. */
    final Set<Integer> lostStores = new TreeSet<>();

    /** The stores with a detached disk that has yet to be salvaged. */
    final Set<Integer> storesWithDetachedDisk = new TreeSet<>();

    /** An element for each disaster at a store. */
    final List<Integer> affectedStores = new ArrayList<>();

    boolean areHubsRestored;
}
