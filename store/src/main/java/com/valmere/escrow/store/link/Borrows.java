package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.StoreState;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** What waiting sales and prefetches need of each key, with one borrow in flight per key. Soft state of the leader. */
public final class Borrows {
    /** A sale that waits for one or more keys. It reserves nothing. */
    public interface Waiter {
        /** Returns whether an attempt is being committed, after which the sale may need nothing more. */
        boolean isRetrying();

        /** @param balance the chain's, if {@code cause} is {@code EXHAUSTED} */
        void recordDenial(long key, long obtainable, long balance, ShortageCause cause);

        void retryAttempt();
    }

    /** Covers nearly every redemption, and leaves a large balance to the other stores that share it. */
    public static final long PREFETCHED_POINTS = 5_000;

    private static final int MAX_PREFETCHED_KEY_COUNT = 4_096;

    /**
     * @param position the end of the log when the need arose. A denial that precedes its merge answers an earlier borrow.
     * @param isRequested whether a borrow was sent after the need arose
     */
    private record Need(long quantity, long position, boolean isRequested) {}

    private static final class Demand {
        final Map<Waiter, Need> needs = new LinkedHashMap<>();
        long prefetchQuantity;
        long prefetchExpiryTimeMs;
        /** The shard must learn of an account's prefetch even if it is covered, so that it does not demote the points. */
        boolean isPrefetchUnsent;

        boolean isInFlight;
        /** Whether a borrow that predates a need is unanswered, so that the next denial may be outdated. */
        boolean hasEarlierBorrow;

        long sendTimeMs;
        /** What the last denial said that the store could obtain. */
        long obtainable = Limits.MAX_BALANCE;

        void addCoveredWaiters(long exclusive, Set<Waiter> covered) {
            needs.forEach((waiter, need) -> {
                if (need.quantity() <= exclusive) {
                    covered.add(waiter);
                }
            });
        }
    }

    private final NodeContext context;
    private final StoreState state;
    private final IntConsumer reportRequester;
    private final List<Long2ObjectLinkedOpenHashMap<Demand>> demandsByShard;

    Borrows(NodeContext context, StoreState state, IntConsumer reportRequester) {
        this.context = context;
        this.state = state;
        this.reportRequester = reportRequester;
        this.demandsByShard = Stream.generate(Long2ObjectLinkedOpenHashMap<Demand>::new)
                .limit(context.shardCount())
                .toList();
    }

    /** Adds a need, or renews one without changing its queue position. */
    public void addNeed(long key, Waiter waiter, long quantity) {
        Demand demand = getDemands(key).computeIfAbsent(key, _ -> new Demand());
        if (demand.needs.isEmpty() && demand.prefetchQuantity > 0) {
            // A prefetch is neither urgent nor hedged, so the sale sends a borrow of its own.
            demand.hasEarlierBorrow |= demand.isInFlight;
            demand.isInFlight = false;
        }
        demand.needs.merge(
                waiter,
                new Need(quantity, state.getLog().getPosition(), false),
                (earlier, need) -> earlier.quantity() == quantity ? earlier : need);
        requestBorrow(key, demand);
    }

    public void removeNeed(long key, Waiter waiter) {
        Demand demand = getDemands(key).get(key);
        if (demand != null && demand.needs.remove(waiter) != null && !demand.needs.isEmpty()) {
            requestBorrow(key, demand);
        }
    }

    /**
     * Borrows up to {@code quantity} ahead of a sale. For an account, it accepts any smaller quantity that is
     * obtainable.
     * Returns whether a borrow is requested now. */
    boolean prefetchKey(long key, long quantity) {
        Session session = state.getSessionOfKey(key);
        long nowMs = context.loop().getMonotonicTimeMs();
        if (!session.isLive()) {
            // The session may be live again before the sale. Until then, no report removes the expired prefetches.
            getDemands(key).values().removeIf(demand -> demand.needs.isEmpty() && nowMs >= demand.prefetchExpiryTimeMs);
        } else if (!session.canBorrow(key)) {
            return false;
        }
        boolean isAlwaysSent = state.isUpgraded() && Keys.isAccount(key) && session.isLive();
        if ((state.getSlices().getExclusive(key) >= quantity && !isAlwaysSent)
                || getDemands(key).size() >= MAX_PREFETCHED_KEY_COUNT) {
            return false;
        }
        Demand demand = getDemands(key).computeIfAbsent(key, _ -> new Demand());
        demand.prefetchQuantity = Math.max(demand.prefetchQuantity, quantity);
        demand.isPrefetchUnsent = isAlwaysSent;
        demand.prefetchExpiryTimeMs = nowMs + 2 * context.timeouts().borrowTimeoutMs();
        if (session.isLive()) {
            requestBorrow(key, demand);
        }
        return session.isLive();
    }

    /** Returns the borrows for the next report: the new ones, and those that have gone unanswered for too long. */
    List<Borrow> takeBorrows(int shard) {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Borrow> borrows = new ArrayList<>();
        demandsByShard.get(shard - 1).long2ObjectEntrySet().removeIf(entry -> {
            Demand demand = entry.getValue();
            boolean awaitsAnswer = demand.isInFlight
                    && nowMs - demand.sendTimeMs < context.timeouts().reportIntervalMs() / 2;
            if (awaitsAnswer || demand.needs.keySet().stream().anyMatch(Waiter::isRetrying)) {
                return false;
            }
            long quantity = getBorrowQuantity(demand, nowMs);
            boolean isPrefetchDue = demand.isPrefetchUnsent && demand.needs.isEmpty() && quantity > 0;
            demand.isPrefetchUnsent = false;
            if (!isPrefetchDue && quantity <= state.getSlices().getExclusive(entry.getLongKey())) {
                return demand.needs.isEmpty();
            }
            demand.isInFlight = true;
            demand.sendTimeMs = nowMs;
            demand.needs.replaceAll((_, need) -> new Need(need.quantity(), need.position(), true));
            borrows.add(Borrow.newBuilder()
                    .setKey(entry.getLongKey())
                    .setQuantity(quantity)
                    .setTimeoutMs(state.isUpgraded() ? (int) context.timeouts().borrowTimeoutMs() : 0)
                    .setIsPrefetch(state.isUpgraded() && demand.needs.isEmpty() && Keys.isAccount(entry.getLongKey()))
                    .build());
            return false;
        });
        return borrows;
    }

    /** Returns whether a sale or a prefetch still lacks units after the answer to its borrow. */
    boolean hasUnsentBorrow(int shard) {
        long nowMs = context.loop().getMonotonicTimeMs();
        return demandsByShard.get(shard - 1).long2ObjectEntrySet().stream()
                .anyMatch(entry -> !entry.getValue().isInFlight
                        && getBorrowQuantity(entry.getValue(), nowMs)
                                > state.getSlices().getExclusive(entry.getLongKey()));
    }

    boolean hasWaitingSale(int shard) {
        return demandsByShard.get(shard - 1).values().stream().anyMatch(demand -> !demand.needs.isEmpty());
    }

    /** Ignores prefetches. */
    boolean hasBorrowInFlight(int shard) {
        return demandsByShard.get(shard - 1).values().stream()
                .anyMatch(demand -> demand.isInFlight && !demand.needs.isEmpty());
    }

    void markLost(int shard) {
        demandsByShard.get(shard - 1).values().forEach(demand -> demand.isInFlight = false);
    }

    /** Retries every sale that waits for {@code shard}, whose session has been partitioned. */
    void abandonBorrows(int shard) {
        Set<Waiter> waiters = new LinkedHashSet<>();
        demandsByShard.get(shard - 1).values().forEach(demand -> waiters.addAll(demand.needs.keySet()));
        demandsByShard.get(shard - 1).clear();
        waiters.forEach(Waiter::retryAttempt);
    }

    /** Retries the sales that the submitted {@code directives} will cover, without waiting for their commit. */
    void anticipateGrants(int shard, List<Directive> directives) {
        Long2ObjectLinkedOpenHashMap<Demand> demands = demandsByShard.get(shard - 1);
        if (demands.isEmpty()) {
            return;
        }
        Long2LongLinkedOpenHashMap increases = new Long2LongLinkedOpenHashMap();
        for (Directive directive : directives) {
            KeyQuantities grant = getExclusiveIncreases(directive);
            for (int i = 0; i < grant.getKeysCount(); i++) {
                if (demands.containsKey(grant.getKeys(i))) {
                    increases.addTo(grant.getKeys(i), grant.getQuantities(i));
                }
            }
        }
        Set<Waiter> covered = new LinkedHashSet<>();
        for (long key : increases.keySet()) {
            demands.get(key).addCoveredWaiters(state.getSlices().getExclusive(key) + increases.get(key), covered);
        }
        covered.forEach(Waiter::retryAttempt);
    }

    /** Retries the sales for which the applied {@code directives} have changed something. */
    void handleDirectives(int shard, List<Directive> directives) {
        if (demandsByShard.get(shard - 1).isEmpty()) {
            return;
        }
        Set<Waiter> affected = new LinkedHashSet<>();
        for (Directive directive : directives) {
            getExclusiveIncreases(directive).getKeysList().forEach(key -> handleGrant(key, affected));
            // A shard below version 3 names no position.
            long mergedPosition = directive.hasMergedPosition() ? directive.getMergedPosition() : Long.MAX_VALUE;
            directive
                    .getSoldOut()
                    .getKeysList()
                    .forEach(key -> handleDenial(
                            key, 0, 0, mergedPosition, quantity -> getMarkerCause(directive, quantity), affected));
            KeyQuantities denial = directive.getDenial();
            for (int i = 0; i < denial.getKeysCount(); i++) {
                handleDenial(
                        denial.getKeys(i),
                        denial.getQuantities(i),
                        i < directive.getDenialBalancesCount()
                                ? directive.getDenialBalances(i)
                                : denial.getQuantities(i),
                        mergedPosition,
                        getDenialCauses(directive, i),
                        affected);
            }
        }
        affected.forEach(Waiter::retryAttempt);
    }

    private void handleGrant(long key, Set<Waiter> affected) {
        Demand demand = getDemands(key).get(key);
        if (demand == null) {
            return;
        }
        long slice = state.getSlices().getExclusive(key);
        demand.isInFlight = false;
        demand.hasEarlierBorrow = false;
        demand.obtainable = Limits.MAX_BALANCE;
        if (slice >= demand.prefetchQuantity || Keys.isAccount(key)) {
            demand.prefetchQuantity = 0;
        }
        demand.addCoveredWaiters(slice, affected);
    }

    private static KeyQuantities getExclusiveIncreases(Directive directive) {
        return directive.hasPromotion() ? directive.getPromotion() : directive.getGrant();
    }

    /** A shard of version 1 gives no cause. */
    private static ShortageCause getCause(Directive directive) {
        return directive.getCause() == ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED
                ? ShortageCause.SHORTAGE_CAUSE_EXHAUSTED
                : directive.getCause();
    }

    /** Returns {@code UNSPECIFIED} if the marker shows only that the chain has one unit, so that the sale must borrow again. */
    private ShortageCause getMarkerCause(Directive marker, long quantity) {
        boolean isUndecided = state.isAtLeast(FormatVersion.V3)
                && quantity > 1
                && marker.getCause() == ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
        return isUndecided ? ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED : getCause(marker);
    }

    /** Returns the cause for each sale's quantity. The directive's own cause holds for the sum that was borrowed. */
    private static LongFunction<ShortageCause> getDenialCauses(Directive directive, int index) {
        if (index >= directive.getDenialBalancesCount()
                || directive.getCause() == ShortageCause.SHORTAGE_CAUSE_BORROW_TIMEOUT) {
            return _ -> getCause(directive);
        }
        return quantity -> quantity > directive.getDenialBalances(index)
                ? ShortageCause.SHORTAGE_CAUSE_EXHAUSTED
                : ShortageCause.SHORTAGE_CAUSE_HELD_ELSEWHERE;
    }

    private void handleDenial(
            long key,
            long obtainable,
            long balance,
            long mergedPosition,
            LongFunction<ShortageCause> causeOfQuantity,
            Set<Waiter> affected) {
        Demand demand = getDemands(key).get(key);
        if (demand == null) {
            return;
        }
        demand.isInFlight = false;
        demand.obtainable = obtainable;
        // The denial of an obtainable quantity means that the shard declines the prefetch.
        demand.prefetchQuantity = Keys.isAccount(key) && obtainable < demand.prefetchQuantity ? obtainable : 0;
        boolean isSoldOut = !state.getSessionOfKey(key).canBorrow(key);
        boolean isCurrent = !demand.hasEarlierBorrow;
        demand.hasEarlierBorrow = false;
        demand.needs.forEach((waiter, need) -> {
            ShortageCause cause = causeOfQuantity.apply(need.quantity());
            if (isCurrent
                    && need.isRequested()
                    && need.position() <= mergedPosition
                    && need.quantity() > obtainable
                    && cause != ShortageCause.SHORTAGE_CAUSE_UNSPECIFIED) {
                waiter.recordDenial(key, obtainable, balance, cause);
                affected.add(waiter);
            } else if (isSoldOut) {
                // The attempt decides whether the marker refuses this need.
                affected.add(waiter);
            }
        });
    }

    /** Sums the needs in order of arrival, as far as they are obtainable. */
    private static long getBorrowQuantity(Demand demand, long nowMs) {
        long quantity = 0;
        for (Need need : demand.needs.values()) {
            if (quantity > 0 && need.quantity() > demand.obtainable - quantity) {
                break;
            }
            quantity += need.quantity();
        }
        // A waiting sale must not depend on a larger prefetch.
        return quantity == 0 && nowMs < demand.prefetchExpiryTimeMs ? demand.prefetchQuantity : quantity;
    }

    private void requestBorrow(long key, Demand demand) {
        if (!demand.isInFlight) {
            reportRequester.accept(state.getShard(key));
        }
    }

    private Long2ObjectLinkedOpenHashMap<Demand> getDemands(long key) {
        return demandsByShard.get(state.getShard(key) - 1);
    }
}
