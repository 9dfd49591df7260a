package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.bench.baskets.BasketCounts.Event;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents.ShortLine;
import com.valmere.escrow.bench.load.Endpoint;
import com.valmere.escrow.bench.load.Outcome;
import com.valmere.escrow.bench.load.StoreEndpoint;
import com.valmere.escrow.bench.load.Till;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import com.valmere.escrow.traffic.Members;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Shelf;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Sells one store's baskets of one period, at even intervals. A shopper takes only what is on the shelf, and a refused
 * basket is sold again without its short units. Confined to the thread of the context's client.
 */
final class StoreReplay {
    private static final int TILL_COUNT = 8;
    private static final int SALES_PER_REPEATED_REQUEST = 100;

    /** What the replays of all stores and periods share. */
    record Context(
            ChainClient client,
            List<Product> products,
            Members members,
            boolean hasGoodsInHand,
            ExpectedLedger ledger,
            Errors errors) {}

    private final Context context;
    private final int store;
    private final Shelf shelf;
    private final List<Basket> baskets;
    private final boolean isCut;
    private final Endpoint endpoint;
    private final BasketCounts counts = new BasketCounts();
    private int nextBasketIndex;
    private int saleCount;

    StoreReplay(Context context, int store, Shelf shelf, List<Basket> baskets, boolean isCut) {
        this.context = context;
        this.store = store;
        this.shelf = shelf;
        this.baskets = baskets;
        this.isCut = isCut;
        this.endpoint = StoreEndpoint.createFactory(context.products())
                .createEndpoint(context.client(), store, context.errors()::add);
    }

    /** The future completes when every basket has its answer, which may be after the end of {@code window}. */
    CompletableFuture<BasketCounts> start(Window window) {
        CompletableFuture<?>[] tills = new CompletableFuture<?>[TILL_COUNT];
        for (int index = 0; index < TILL_COUNT; index++) {
            Till till = new Till(window.startNs(), 0, index);
            CompletableFuture<Void> done = new CompletableFuture<>();
            context.client().schedule(0, () -> scheduleNextBasket(till, window, done));
            tills[index] = done;
        }
        return CompletableFuture.allOf(tills)
                .whenComplete((_, _) -> endpoint.close())
                .thenApply(_ -> counts);
    }

    private void scheduleNextBasket(Till till, Window window, CompletableFuture<Void> done) {
        if (nextBasketIndex == baskets.size()) {
            done.complete(null);
            return;
        }
        long dueNs = window.startNs() + (window.endNs() - window.startNs()) / baskets.size() * nextBasketIndex;
        Basket basket = baskets.get(nextBasketIndex++);
        context.client()
                .schedule(
                        dueNs - context.client().getTimeNs(),
                        () -> sellBasket(till, basket).whenComplete((_, failure) -> {
                            if (failure == null) {
                                scheduleNextBasket(till, window, done);
                            } else {
                                context.errors().add("a till of store " + store + " stopped: " + failure.getMessage());
                                done.complete(null);
                            }
                        }));
    }

    private CompletableFuture<Void> sellBasket(Till till, Basket basket) {
        List<Line> taken = shelf.takeLines(basket.lines());
        long accountKey = basket.accountIndex() == Basket.NO_ACCOUNT
                ? Operation.NO_ACCOUNT
                : Keys.ofAccount(context.members().getAccount(basket.accountIndex()));
        Set<Event> events = EnumSet.noneOf(Event.class);
        return sellLines(till, accountKey, taken, events).thenAccept(sold -> {
            shelf.restoreUnsold(taken, sold);
            events.forEach(counts::addEvent);
        });
    }

    /** Returns the lines that were sold in the end, and adds the events of every attempt to {@code events}. */
    private CompletableFuture<List<Line>> sellLines(Till till, long accountKey, List<Line> lines, Set<Event> events) {
        if (lines.isEmpty()) {
            return CompletableFuture.completedFuture(lines);
        }
        events.add(Event.OFFERED);
        long earnPoints = accountKey == Operation.NO_ACCOUNT ? 0 : lines.size();
        Operation.Sale sale = new Operation.Sale(lines, accountKey, earnPoints, 0, null, context.hasGoodsInHand());
        TillRequest request = till.createRequest(sale);
        return endpoint.submitWithTimeout(request, context.client()).thenCompose(outcome -> {
            recordAnswer(lines, outcome, events);
            if (outcome.isAccepted()) {
                context.ledger().recordSale(store, request, outcome);
                return repeatSampledRequest(request, outcome).thenApply(_ -> lines);
            }
            List<Line> availableLines = recordRefusal(sale, outcome, events);
            return repeatSampledRequest(request, outcome)
                    .thenCompose(_ -> sellLines(till, accountKey, availableLines, events));
        });
    }

    private void recordAnswer(List<Line> lines, Outcome outcome, Set<Event> events) {
        if (isCut && !outcome.isPartitioned()) {
            context.errors().add("store " + store + " is cut off, but answered " + outcome.body());
        }
        if (outcome.hasWaitedForBorrow()) {
            events.add(Event.BORROWED);
            if (lines.stream().allMatch(line -> context.ledger().hasUnits((int) line.itemKey(), line.quantity()))) {
                events.add(Event.BORROWED_IN_STOCK);
            }
        }
    }

    /** Returns the lines of {@code sale} without their short units. */
    private List<Line> recordRefusal(Operation.Sale sale, Outcome refusal, Set<Event> events) {
        List<ShortLine> shortLines = refusal.parseShortLines(sale, context.products());
        boolean hasWrongCause =
                isCut && !refusal.body().path("cause").asString("").equals("partitioned");
        if (shortLines.isEmpty() || hasWrongCause) {
            throw new IllegalStateException("a valid sale was refused with " + refusal.body());
        }
        events.add(Event.REFUSED);
        List<Line> lines = new ArrayList<>(sale.lines());
        for (ShortLine shortLine : shortLines) {
            if (context.ledger().hasUnits(shortLine.product(), shortLine.requested())) {
                events.add(Event.FALSELY_REFUSED);
            }
            lines.replaceAll(line -> line.itemKey() == shortLine.product()
                    ? new Line(line.itemKey(), shortLine.available(), line.unitPrice())
                    : line);
        }
        lines.removeIf(line -> line.quantity() == 0);
        return lines;
    }

    private CompletableFuture<Void> repeatSampledRequest(TillRequest request, Outcome outcome) {
        return ++saleCount % SALES_PER_REPEATED_REQUEST == 0
                ? endpoint.resubmit(request)
                        .thenAccept(replay -> replay.checkReplayOf(outcome, store, context.errors()))
                : CompletableFuture.completedFuture(null);
    }
}
