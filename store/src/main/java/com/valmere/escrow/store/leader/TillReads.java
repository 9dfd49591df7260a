package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.GiftCardCodes;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.json.OperationParser;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.allowances.AllowanceTable;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.Catalog;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.Session;
import com.valmere.escrow.store.state.Slices;
import com.valmere.escrow.store.state.StockRecords;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.LogRecord;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves a till's reads on the leader. Each passes a read barrier first, so it is linearizable. */
public final class TillReads {
    private record TillView(String till, @Nullable Long lastSequence) {}

    private record OrderView(String till, long sequence, String recordedAt, int lineCount) {}

    private record ItemView(
            String sku,
            long slice,
            long sliceIfCut,
            @Nullable Long stock,
            long ordered,
            boolean blocked,
            boolean blockedLocally,
            String mode) {}

    private record PendingLineView(String till, long sequence, String sku, long quantity) {}

    private record StatusView(int store, String node, boolean isLeader, String mode, long position, boolean isSealed) {}

    private final NodeId id;
    private final StoreState state;
    private final Committer committer;
    private final HubLink link;
    private final AllowanceTable allowances;
    private final Responses responses;
    private final OperationParser parser;
    private final BalanceChecks balanceChecks;

    TillReads(
            NodeId id,
            StoreState state,
            Committer committer,
            HubLink link,
            AllowanceTable allowances,
            Responses responses,
            OperationParser parser,
            BalanceChecks balanceChecks) {
        this.id = id;
        this.state = state;
        this.committer = committer;
        this.link = link;
        this.allowances = allowances;
        this.responses = responses;
        this.parser = parser;
        this.balanceChecks = balanceChecks;
    }

    public CompletableFuture<HttpResponse> getOutcome(String till, String sequence) {
        Identity identity = new Identity(till, HttpRequest.parseInteger("sequence", sequence, 0, Long.MAX_VALUE));
        return committer.readState(() -> readOutcome(identity)).thenCompose(Function.identity());
    }

    private CompletableFuture<HttpResponse> readOutcome(Identity identity) {
        LogRecord record = state.getLog().findOutcome(identity);
        if (record != null && state.isRestarting()) {
            throw new UnavailableException("this store has restarted, and may lack the items of that outcome");
        }
        if (record != null) {
            HttpResponse response =
                    new HttpResponse(200, HttpResponse.JSON, responses.encodeOutcomeForRead(record), Map.of());
            return RequestCodec.isAcceptedBlock(record.getOutcome())
                    ? balanceChecks.awaitBlock(record).thenApply(_ -> response)
                    : CompletableFuture.completedFuture(response);
        }
        if (state.getIntents().findIntent(identity) != null) {
            throw WaitingIntents.createUndecidedProblem();
        }
        if (state.getLog().isExpired(identity)) {
            return CompletableFuture.completedFuture(Responses.describeRejection(Result.Rejected.IDENTITY_EXPIRED));
        }
        throw new Problem(
                404, "not_found", "till " + identity.till() + " has no outcome with sequence " + identity.sequence());
    }

    public CompletableFuture<HttpResponse> getTill(String till) {
        return readView(() -> {
            long lastSequence = state.getLog().getLastSequence(till);
            return new TillView(till, lastSequence < 0 ? null : lastSequence);
        });
    }

    public CompletableFuture<HttpResponse> listBlockedItems() {
        return readView(() -> Map.of(
                "skus",
                IntStream.rangeClosed(1, state.getShardCount())
                        .mapToObj(state::getSession)
                        .flatMapToLong(Session::streamBlockedKeys)
                        .mapToObj(state.getCatalog()::getSku)
                        .sorted()
                        .toList(),
                "local_skus",
                // After a restart point, a block precedes its item.
                state.getLocalItemBlocks().listKeys().stream()
                        .filter(key -> Keys.getItemIndex(key, state.getShardCount())
                                < state.getCatalog().getItemCount(state.getShard(key)))
                        .map(state.getCatalog()::getSku)
                        .sorted()
                        .toList()));
    }

    public CompletableFuture<HttpResponse> getItem(String sku) {
        return readView(() -> {
            long key = state.getCatalog().findKey(sku);
            if (key == Catalog.UNKNOWN_ITEM) {
                throw new Problem(
                        404, "unknown_item", "the store has no item with sku " + Identifiers.describeIdentifier(sku));
            }
            Mode mode = link.getMode();
            Slices slices = state.getSlices();
            StockRecords records = state.getStockRecords();
            return new ItemView(
                    state.getCatalog().getSku(key),
                    link.mayBePartitioned(state.getShard(key)) ? slices.getSlice(key) : slices.getExclusive(key),
                    slices.getSlice(key),
                    records.isCarried(key) ? records.getStock(key) : null,
                    state.getOpenOrders().getQuantity(key),
                    state.isBlocked(key),
                    state.getLocalItemBlocks().containsKey(key),
                    mode.getApiName());
        });
    }

    public CompletableFuture<HttpResponse> listOpenOrders() {
        return readView(() -> Map.of(
                "orders",
                state.getOpenOrders().listOrders().stream()
                        .map(order -> new OrderView(
                                order.getTill(),
                                order.getSequence(),
                                Instant.ofEpochMilli(order.getRecordedAtMs()).toString(),
                                order.getItemKeysCount()))
                        .toList()));
    }

    public CompletableFuture<HttpResponse> listPendingDeliveries() {
        return readView(() -> Map.of(
                "pending_lines",
                state.getPendingDeliveries().getLines().stream()
                        .map(TillReads::describePendingLine)
                        .toList()));
    }

    public CompletableFuture<HttpResponse> getStatus(NodeId origin) {
        return readView(() -> new StatusView(
                id.group(),
                origin.toString(),
                origin.equals(id),
                link.getMode().getApiName(),
                state.getLog().getPosition(),
                state.isLogFinal()));
    }

    public CompletableFuture<HttpResponse> getAccount(String account) {
        if (!Keys.isValidAccount(account)) {
            throw Problem.ofInvalidField("account", "must be 1 to " + Keys.MAX_ACCOUNT_LENGTH + " digits");
        }
        return readBalance(Keys.ofAccount(account));
    }

    public CompletableFuture<HttpResponse> lookUpGiftCard(byte[] body) {
        BalanceOperation.Party card = parser.parseGiftCardLookup(body);
        if (!card.isNamedByPublicKey()) {
            return readBalance(card.key());
        }
        return link.getBalances()
                .readKey(card.key(), true)
                .exceptionally(_ -> {
                    throw Responses.createHubUnavailableProblem();
                })
                .thenCompose(response -> {
                    if (!response.getExists()) {
                        throw new Problem(404, "unknown_gift_card", "no gift card has this gift_card_key");
                    }
                    return readBalance(response.getKey());
                });
    }

    private static PendingLineView describePendingLine(PendingDeliveryLine pending) {
        return new PendingLineView(pending.getTill(), pending.getSequence(), pending.getSku(), pending.getQuantity());
    }

    private CompletableFuture<HttpResponse> readView(Supplier<Object> view) {
        return committer.readState(() -> HttpResponse.ofJson(200, view.get()));
    }

    private CompletableFuture<HttpResponse> readBalance(long key) {
        return committer
                .readState(link::getMode)
                .thenCompose(mode -> mode == Mode.PARTITIONED
                        ? CompletableFuture.completedFuture(describeBalance(key, null))
                        : link.getBalances().readBalance(key).handle((balance, _) -> describeBalance(key, balance)));
    }

    private HttpResponse describeBalance(long key, @Nullable BalanceResponse balance) {
        if (committer.isStopped()) {
            throw Committer.createStoppedException();
        }
        Mode mode = link.getMode();
        boolean isAccount = Keys.isAccount(key);
        Map<String, @Nullable Object> view = new LinkedHashMap<>();
        if (isAccount) {
            view.put("account", Keys.formatAccount(key));
        }
        if (mode == Mode.PARTITIONED) {
            view.put("balance", null);
        } else if (balance == null) {
            throw Responses.createHubUnavailableProblem();
        } else if (!balance.getExists()) {
            throw isAccount
                    ? new Problem(404, "unknown_account", "there is no such account; its leading zeros count")
                    : new Problem(
                            404,
                            "unknown_gift_card",
                            "no gift card has this code; unless it is preprinted, a code has "
                                    + GiftCardCodes.CODE_LENGTH + " letters and digits");
        } else {
            view.put("balance", Math.max(0, balance.getBalance()));
            view.put("debt", Math.max(0, -balance.getBalance()));
        }
        boolean isBlocked = state.getBlockedBalances().isBlocked(key) || (balance != null && balance.getIsBlocked());
        long slice = isAccount ? getPartitionedPoints(key) : state.getSlices().getSlice(key);
        view.put("slice", isBlocked ? 0 : slice);
        view.put("blocked", isBlocked);
        view.put("mode", mode.getApiName());
        return HttpResponse.ofJson(200, view);
    }

    private long getPartitionedPoints(long accountKey) {
        long allowance = allowances.getAllowance(accountKey);
        return state.getPartitionedPoints(accountKey, allowance, allowances.getLedgerIndex(state.getShard(accountKey)));
    }
}
