package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.RecentVoid;
import com.valmere.escrow.store.wire.Refusal;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a delivery or a write-off is a {@link Rebooking}. Without {@code replaces}, the evidence is the count that has absorbed
 * a recent void: its difference shows whether the request's goods had moved by then. Changes nothing. Used once.
 */
final class Rebookings {
    /** Both fields are null for a new operation. */
    record Match(@Nullable Rebooking rebooking, Refusal.@Nullable Builder refusal) {
        static final Match NONE = new Match(null, null);
    }

    /** The sums of the absolute differences of the counts of {@code skus}, if the request is new and if it is a rebooking. */
    private record Evidence(long newResidual, long rebookedResidual, List<String> skus) {}

    /** The counts decide if one reading leaves at most 1 in this many of the units that the other leaves unexplained. */
    private static final int MIN_RESIDUAL_RATIO = 3;

    private final StoreState state;
    private final EncodedRequest request;
    private final Long2LongMap quantities;
    private final int sign;
    private final Long2ObjectMap<StockHistory> historyByKey = new Long2ObjectOpenHashMap<>();

    Rebookings(StoreState state, EncodedRequest request) {
        this.state = state;
        this.request = request;
        this.quantities = Coverage.sumDebits(request);
        this.sign = request.getType() == EncodedRequest.Type.TYPE_DELIVERY ? 1 : -1;
    }

    Match findMatch() {
        if (request.hasReplacedMovement()) {
            return matchNamedMovement(RequestCodec.decodeIdentity(request.getReplacedMovement()));
        }
        List<RecentVoid> voids =
                state.getRecentVoids().listVoids(sign > 0, state.getAppender().getCountTime());
        return request.getIsNewMovement() || voids.isEmpty() ? Match.NONE : inferMatch(voids);
    }

    private Match matchNamedMovement(Identity identity) {
        LogRecord original = state.getLog().findOutcome(identity);
        if (original == null && state.getLog().isExpired(identity)) {
            return createRefusal(Refusal.Code.CODE_ORIGINAL_EXPIRED);
        }
        if (original == null
                || original.getOutcome().hasRefusal()
                || original.getOutcome().getRequest().getType() != request.getType()) {
            return createRefusal(Refusal.Code.CODE_ORIGINAL_NOT_FOUND);
        }
        MovementVoids movement = new MovementVoids(state, original);
        if (!movement.canUndo()) {
            return createRefusal(Refusal.Code.CODE_ORIGINAL_EXPIRED);
        }
        Rebooking rebooking =
                new Rebooking(state, movement.getReplacedMovement(), new Reversals(state, identity).findMovement());
        boolean isRepeated = rebooking.pendingVoid() == null
                && quantities
                        .keySet()
                        .longStream()
                        .anyMatch(key -> isRebooked(key, rebooking.replaced().getPosition()));
        return isRepeated ? createRefusal(Refusal.Code.CODE_ALREADY_VOIDED) : new Match(rebooking, null);
    }

    private Match inferMatch(List<RecentVoid> voids) {
        Map<Long, List<Long>> keysByVoidedPosition = new HashMap<>();
        quantities
                .keySet()
                .forEach(key -> getHistory(key).listMovements().stream()
                        .filter(movement -> movement.change() == 0)
                        .forEach(movement -> keysByVoidedPosition
                                .computeIfAbsent(movement.position(), _ -> new ArrayList<>())
                                .add(key)));
        Match match = Match.NONE;
        for (RecentVoid recent : voids) {
            if (keysByVoidedPosition.getOrDefault(recent.getMovement().getPosition(), List.of()).stream()
                    .allMatch(key -> isBookedAgain(key, recent))) {
                continue;
            }
            Evidence evidence = sumResiduals(recent);
            if (evidence.newResidual() <= evidence.rebookedResidual() / MIN_RESIDUAL_RATIO) {
                continue;
            }
            if (evidence.rebookedResidual() <= evidence.newResidual() / MIN_RESIDUAL_RATIO) {
                return new Match(new Rebooking(state, recent.getMovement(), null), null);
            }
            match = new Match(
                    null, Refusals.of(Refusal.Code.CODE_AMBIGUOUS_REBOOKING).addAllSkus(evidence.skus()));
        }
        return match;
    }

    private Evidence sumResiduals(RecentVoid recent) {
        long position = recent.getMovement().getPosition();
        long newResidual = 0;
        long rebookedResidual = 0;
        List<String> skus = new ArrayList<>();
        for (Long2LongMap.Entry line : quantities.long2LongEntrySet()) {
            long key = line.getLongKey();
            StockHistory.ReplacedBook count = getHistory(key).findNextCount(position);
            if (count != null && !isRebooked(key, position) && !isBookedAgain(key, recent)) {
                newResidual += Math.abs(count.getDifference());
                rebookedResidual += Math.abs(count.getDifference() - sign * line.getLongValue());
                skus.add(state.getCatalog().getSku(key));
            }
        }
        return new Evidence(newResidual, rebookedResidual, skus);
    }

    private boolean isRebooked(long key, long position) {
        return getHistory(key).listMovements().stream()
                .anyMatch(movement -> movement.position() == position && movement.change() != 0);
    }

    /** A rebooking that precedes the item's count needs no earlier position, so it is a movement of its own. */
    private boolean isBookedAgain(long key, RecentVoid recent) {
        StockHistory.ReplacedBook count =
                getHistory(key).findNextCount(recent.getMovement().getPosition());
        long afterPosition = recent.getVoidPosition();
        long beforePosition = count == null ? Long.MAX_VALUE : count.count().position();
        return getHistory(key).listMovements().stream()
                .anyMatch(movement -> movement.position() > afterPosition
                        && movement.position() < beforePosition
                        && Long.signum(movement.change()) == sign);
    }

    private StockHistory getHistory(long key) {
        return historyByKey.computeIfAbsent(
                key, _ -> state.getStockRecords().loadRecord(key).getHistory());
    }

    private static Match createRefusal(Refusal.Code code) {
        return new Match(null, Refusals.of(code));
    }
}
