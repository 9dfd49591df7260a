package com.valmere.escrow.localcluster.proxy;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The cuts and shapes that are in force. A link with no shape at either end has its route's default delay. */
public record LinkConditions(List<Cut> cuts, Map<LinkEnd, LinkShape> shapes) {
    public static final LinkConditions NONE = new LinkConditions(List.of(), Map.of());

    public LinkConditions withCuts(Collection<Cut> addedCuts) {
        return new LinkConditions(
                Stream.concat(cuts.stream(), addedCuts.stream()).distinct().toList(), shapes);
    }

    /** Removes each cut whose whole side is among {@code ends}. */
    public LinkConditions withoutCutsOf(Set<LinkEnd> ends) {
        return new LinkConditions(
                cuts.stream().filter(cut -> !ends.containsAll(cut.side())).toList(), shapes);
    }

    public LinkConditions withoutCuts() {
        return new LinkConditions(List.of(), shapes);
    }

    public LinkConditions withShape(Collection<LinkEnd> ends, LinkShape shape) {
        Map<LinkEnd, LinkShape> allShapes = new HashMap<>(shapes);
        ends.forEach(end -> allShapes.put(end, shape));
        return new LinkConditions(cuts, allShapes);
    }

    public LinkConditions withoutShapesOf(Set<LinkEnd> ends) {
        Map<LinkEnd, LinkShape> remainingShapes = new HashMap<>(shapes);
        remainingShapes.keySet().removeAll(ends);
        return new LinkConditions(cuts, remainingShapes);
    }

    public boolean blocksTraffic(LinkEnd sender, LinkEnd receiver) {
        return cuts.stream().anyMatch(cut -> cut.blocksTraffic(sender, receiver));
    }
}
