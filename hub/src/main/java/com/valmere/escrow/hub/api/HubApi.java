package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.backup.BackupControl;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.routing.LedgerRouter;
import com.valmere.escrow.hub.statistics.StatisticsService;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The ledger's HTTP endpoints. Any hub node serves them all, through a {@link LedgerRouter}, on its event loop. */
public final class HubApi {
    private HubApi() {}

    public static void registerRoutes(
            Routes nodeRoutes,
            NodeContext context,
            LedgerRouter router,
            Supplier<CompletableFuture<Map<Integer, HistoryClient.Positions>>> historyPositions,
            BackupControl backup,
            PublicGiftCardKeys giftCardKeys) {

        Routes routes = new PageAdmission(context.loop(), nodeRoutes);
        Shards shards = new Shards(router, context.shardCount());
        Propagation propagation = new Propagation(context, shards, router);
        propagation.registerRoutes(routes);
        new ItemEndpoints(context, shards, propagation).registerRoutes(routes);
        new BalanceEndpoints(shards, giftCardKeys).registerRoutes(routes);

        new StoreEndpoints(context.loop(), shards, router, historyPositions).registerRoutes(routes);
        new ImportEndpoints(context.loop(), shards, propagation).registerRoutes(routes);
        new CompensationEndpoint(shards, context.loop()::getWallTimeMs).registerRoutes(routes);
        new RecountEndpoint(new Pages(shards)).registerRoutes(routes);
        new RefusalEndpoint(context.loop(), shards, StatisticsService.start(context)).registerRoutes(routes);
        new ActionEndpoints(shards).registerRoutes(routes);
        new ChainEndpoints(shards).registerRoutes(routes);
        new BackupEndpoints(context.loop(), shards, router, backup).registerRoutes(routes);
        ConsoleEndpoints.registerRoutes(routes);
    }
}
