package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The store's side of the session protocol, in memory, for a ledger with one shard. */
final class ModelStore {
    final int number;
    final Map<Long, Long> slices = new TreeMap<>();
    final Map<Long, Long> balanceChanges = new TreeMap<>();
    final Map<Long, Long> waitingSales = new TreeMap<>();
    final Map<Long, Long> denials = new TreeMap<>();
    final Set<Long> soldOutKeys = new HashSet<>();
    final List<Decision.Result> decisions = new ArrayList<>();
    List<Long> blockedKeys = List.of();
    SessionMode mode = SessionMode.SESSION_MODE_PARTITIONED;

    private final List<BiConsumer<KeySumsBuilder, Report.Builder>> events = new ArrayList<>();
    private long epoch;
    private long appliedDirective;
    private int cursor;
    private int catalogSize;

    ModelStore(int number) {
        this.number = number;
    }

    long getSlice(long key) {
        return slices.getOrDefault(key, 0L);
    }

    boolean isPartitioned() {
        return mode == SessionMode.SESSION_MODE_PARTITIONED;
    }

    boolean knowsItem(long key) {
        return key < catalogSize;
    }

    boolean spend(long key, long quantity) {
        if (getSlice(key) < quantity) {
            return false;
        }
        slices.merge(key, -quantity, Long::sum);
        balanceChanges.merge(key, -quantity, Long::sum);
        events.add((sums, _) -> sums.addSpent(key, quantity));
        return true;
    }

    void spendOrBorrow(long key, long quantity) {
        if (!spend(key, quantity) && !isPartitioned() && !soldOutKeys.contains(key)) {
            waitingSales.put(key, quantity);
        }
    }

    void overdraw(long key, long quantity) {
        balanceChanges.merge(key, -quantity, Long::sum);
        events.add((sums, _) -> sums.addOverdraft(key, quantity));
    }

    void credit(long key, long quantity, boolean isStock) {
        balanceChanges.merge(key, quantity, Long::sum);
        events.add((sums, _) -> sums.addCredited(key, quantity));
        if (isStock && isPartitioned()) {
            slices.merge(key, quantity, Long::sum);
            events.set(events.size() - 1, events.getLast().andThen((sums, _) -> sums.addRetained(key, quantity)));
        }
    }

    void logIntent(long key, long amount) {
        Intent.Builder intent = Intent.newBuilder()
                .setPosition(events.size() + 1)
                .setEpoch(epoch)
                .setKey(key)
                .setAmount(amount);
        events.add((_, report) -> report.addIntents(intent));
    }

    void expireLease() {
        mode = SessionMode.SESSION_MODE_PARTITIONED;
        waitingSales.clear();
    }

    void beginRecovery() {
        if (isPartitioned()) {
            epoch++;
            mode = SessionMode.SESSION_MODE_RECOVERY;
            soldOutKeys.clear();
        }
    }

    /** Returns a report of at most {@code maxEventCount} events, which is partial if more remain. */
    Report createReport(int maxEventCount) {
        int end = (int) Math.min(events.size(), (long) cursor + maxEventCount);
        KeySumsBuilder sums = new KeySumsBuilder();
        Report.Builder report = Report.newBuilder()
                .setStore(number)
                .setShard(1)
                .setEpoch(epoch)
                .setStartPosition(cursor)
                .setEndPosition(end)
                .setIsPartial(end < events.size())
                .setAppliedDirective(appliedDirective)
                .setCatalogSize(catalogSize);
        events.subList(cursor, end).forEach(event -> event.accept(sums, report));
        waitingSales.forEach((key, quantity) ->
                report.addBorrows(Borrow.newBuilder().setKey(key).setQuantity(quantity)));
        return report.setSums(sums.build()).build();
    }

    void applyReply(Reply reply) {
        cursor = Math.max(cursor, (int) reply.getCursor());
        if (reply.getEpoch() != epoch || isPartitioned()) {
            return;
        }
        for (Directive directive : reply.getDirectivesList()) {
            if (directive.getNumber() == appliedDirective + 1) {
                appliedDirective++;
                applyDirective(directive);
            }
        }
        if (reply.getMode() == SessionMode.SESSION_MODE_PARTITIONED) {
            expireLease();
        } else if (reply.getMode() == SessionMode.SESSION_MODE_CONNECTED) {
            mode = reply.getMode();
        }
    }

    private void applyDirective(Directive directive) {
        for (int i = 0; i < directive.getGrant().getKeysCount(); i++) {
            long key = directive.getGrant().getKeys(i);
            slices.merge(key, directive.getGrant().getQuantities(i), Long::sum);
            soldOutKeys.remove(key);
        }
        waitingSales.entrySet().removeIf(sale -> spend(sale.getKey(), sale.getValue()));
        for (int i = 0; i < directive.getRecall().getKeysCount(); i++) {
            release(directive.getRecall().getKeys(i), directive.getRecall().getQuantities(i));
        }
        for (int i = 0; i < directive.getDenial().getKeysCount(); i++) {
            denials.put(directive.getDenial().getKeys(i), directive.getDenial().getQuantities(i));
            waitingSales.remove(directive.getDenial().getKeys(i));
        }
        soldOutKeys.addAll(directive.getSoldOut().getKeysList());
        directive.getSoldOut().getKeysList().forEach(waitingSales::remove);
        directive.getLiftSoldOut().getKeysList().forEach(soldOutKeys::remove);
        for (long slice : directive.getCatalogPage().getSlicesList()) {
            slices.put((long) catalogSize++, slice);
        }
        if (directive.hasBlockedItems()) {
            blockedKeys = directive.getBlockedItems().getKeysList();
        }
        if (directive.hasDecision()) {
            decisions.add(directive.getDecision().getResult());
        }
        if (directive.hasRetirement()) {
            List.copyOf(slices.keySet()).forEach(key -> release(key, 0));
        }
    }

    private void release(long key, long keptQuantity) {
        long quantity = getSlice(key) - keptQuantity;
        if (quantity > 0) {
            slices.put(key, keptQuantity);
            events.add((sums, _) -> sums.addReleased(key, quantity));
        }
    }
}
