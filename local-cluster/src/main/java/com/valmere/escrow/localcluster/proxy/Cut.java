package com.valmere.escrow.localcluster.proxy;

import java.util.Set;

/**
 * Blocks the traffic between {@code side} and {@code peers}. Ends inside {@code side} still reach each other.
 *
 * @param peers if empty, every end outside {@code side}
 */
public record Cut(Set<LinkEnd> side, Set<LinkEnd> peers, Direction direction) {
    /** The blocked traffic, as seen from {@code side}. */
    public enum Direction {
        BOTH,
        OUTBOUND,
        INBOUND
    }

    /** Returns the cut of every link of {@code end}, in both directions. */
    public static Cut ofEnd(LinkEnd end) {
        return new Cut(Set.of(end), Set.of(), Direction.BOTH);
    }

    boolean blocksTraffic(LinkEnd sender, LinkEnd receiver) {
        return (direction != Direction.INBOUND && isAcross(sender, receiver))
                || (direction != Direction.OUTBOUND && isAcross(receiver, sender));
    }

    private boolean isAcross(LinkEnd inner, LinkEnd outer) {
        return side.contains(inner) && !side.contains(outer) && (peers.isEmpty() || peers.contains(outer));
    }
}
