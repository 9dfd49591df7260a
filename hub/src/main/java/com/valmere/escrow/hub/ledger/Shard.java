package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.accounts.BalanceBlocks;
import com.valmere.escrow.hub.ledger.accounts.Intents;
import com.valmere.escrow.hub.ledger.allocation.AllocationPolicy;
import com.valmere.escrow.hub.ledger.allocation.BalanceSlices;
import com.valmere.escrow.hub.ledger.allocation.Borrows;
import com.valmere.escrow.hub.ledger.allocation.Denials;
import com.valmere.escrow.hub.ledger.allocation.Grants;
import com.valmere.escrow.hub.ledger.allocation.OvercommittedItems;
import com.valmere.escrow.hub.ledger.allocation.PrefetchHolds;
import com.valmere.escrow.hub.ledger.allocation.RationingPolicy;
import com.valmere.escrow.hub.ledger.allocation.Rebalancer;
import com.valmere.escrow.hub.ledger.allocation.Recalls;
import com.valmere.escrow.hub.ledger.allocation.RecordAccuracy;
import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.SellOutDetector;
import com.valmere.escrow.hub.ledger.allocation.StandbyLoans;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.catalog.BlockedSales;
import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.catalog.DemandTokens;
import com.valmere.escrow.hub.ledger.catalog.FoundLimitPublisher;
import com.valmere.escrow.hub.ledger.catalog.ItemCommands;
import com.valmere.escrow.hub.ledger.common.BackupState;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.RecentResults;
import com.valmere.escrow.hub.ledger.common.RepositoryHistory;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.common.StormDetector;
import com.valmere.escrow.hub.ledger.common.WorkCounts;
import com.valmere.escrow.hub.ledger.records.Checkpoints;
import com.valmere.escrow.hub.ledger.records.ExternalActions;
import com.valmere.escrow.hub.ledger.records.RecordIds;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.recovery.BackupCommands;
import com.valmere.escrow.hub.ledger.recovery.Divergences;
import com.valmere.escrow.hub.ledger.recovery.Rebuilds;
import com.valmere.escrow.hub.ledger.recovery.Resets;
import com.valmere.escrow.hub.ledger.recovery.StagedCommands;
import com.valmere.escrow.hub.ledger.session.Reconnections;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.ShardQuota;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.settlement.ReportMerger;
import com.valmere.escrow.hub.ledger.settlement.SessionCommands;
import com.valmere.escrow.hub.ledger.settlement.Settlement;
import com.valmere.escrow.hub.ledger.settlement.SumApplier;
import com.valmere.escrow.hub.ledger.settlement.SumBatch;
import com.valmere.escrow.hub.ledger.stock.Stock;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Keys;

/** One shard's replicated state: its parts, how they are connected, and their image. */
final class Shard {
    final LedgerClock clock = new LedgerClock();
    final Settings settings = new Settings();
    final WorkCounts workCounts = new WorkCounts();
    final StormDetector stormDetector = new StormDetector();
    final Checkpoints checkpoints = new Checkpoints();
    final BackupState backup;
    final RecentResults requestResults = new RecentResults();
    final CommandDispatcher dispatcher = new CommandDispatcher(this);
    final KeyReviews reviews = new KeyReviews(this);
    final EscrowTable table;
    final Sessions sessions;
    final Restores restores;
    final WatchedKeys watchedKeys;
    final Records records;
    final Catalog catalog;
    final Grants grants;
    final Rebalancer rebalancer;
    final FoundLimitPublisher foundLimits;
    final OvercommittedItems overcommittedItems;
    final Accounts accounts;
    final ShardQuota shardQuota;
    final ReportMerger reportMerger;
    final Divergences divergences;
    final Rebuilds rebuilds;
    final Intents intents;
    final Resets resets;
    final StagedCommands stagedCommands;
    final BackupCommands backupCommands;

    final DemandTokens demandTokens = new DemandTokens();
    final SellOutDetector sellOutDetector = new SellOutDetector(clock);
    final PrefetchHolds prefetchHolds = new PrefetchHolds(clock);
    private final StandbyLoans standbyLoans;
    final Refills refills;
    final Denials denials;
    final Borrows borrows;
    final Settlement settlement;
    final BlockedSales blockedSales;
    final Stock stock;
    final ItemCommands itemCommands;
    final SessionCommands sessionCommands;

    Shard(int shard, int shardCount, RecordFile recordFile) {
        backup = new BackupState(new RepositoryHistory(shard, clock));
        table = new EscrowTable(shard, shardCount);
        sessions = new Sessions(table, clock);
        restores = new Restores(sessions, new Reconnections(sessions, backup, clock), clock);
        watchedKeys = new WatchedKeys(table);
        RecordIds recordIds = new RecordIds(shard, shardCount);
        ExternalActions actions = new ExternalActions(recordFile, recordIds, sessions, restores, clock);
        records = new Records(recordFile, recordIds, actions, clock, settings);
        RationingPolicy rationing = new RationingPolicy(sessions, sellOutDetector, clock);
        AllocationPolicy policy = new AllocationPolicy(sessions, rationing, new RecordAccuracy(), settings, clock);
        Recalls recalls = new Recalls(sessions, policy, clock, workCounts);
        grants = new Grants(
                sessions,
                policy,
                recalls,
                settings,
                workCounts,
                escrow -> Keys.isGiftCard(escrow.getKey())
                        && restores.mayLackCardGrant(table.getBalanceIndex(escrow.getKey())),
                restores.getReconnections());
        rebalancer = new Rebalancer(table, sessions, grants, watchedKeys, clock);
        standbyLoans = new StandbyLoans(sessions, grants, prefetchHolds);
        refills = new Refills(
                sessions,
                policy,
                grants,
                rebalancer,
                new BalanceSlices(sessions, grants, recalls, watchedKeys, prefetchHolds, standbyLoans, shardCount));
        foundLimits = new FoundLimitPublisher(table, sessions, settings);
        overcommittedItems = new OvercommittedItems(table, sessions);
        catalog = new Catalog(table, sessions, grants, foundLimits);
        accounts = new Accounts(table, sessions, refills, watchedKeys, records, clock, settings);
        BalanceBlocks balanceBlocks = new BalanceBlocks(
                sessions, accounts, refills.balanceSlices(), watchedKeys, restores.getReconnections());
        intents = new Intents(table, sessions, accounts, balanceBlocks, refills, records, restores, backup, clock);
        denials = new Denials(sessions, grants);
        borrows = new Borrows(sessions, grants, recalls, policy, denials, refills, clock);
        stock = new Stock(table, catalog, refills, foundLimits, watchedKeys, records, clock, restores::defersClaims);
        settlement = new Settlement(table, sessions, recalls, catalog, records, stock, restores);
        itemCommands = new ItemCommands(
                table,
                catalog,
                sessions,
                refills,
                foundLimits,
                watchedKeys,
                records,
                demandTokens,
                clock,
                restores,
                stock::importProduct);
        sessionCommands = new SessionCommands(table, sessions, restores, catalog, watchedKeys, clock);
        StoreQuotas storeQuotas = new StoreQuotas(table, settings);
        shardQuota = new ShardQuota(sessions, settings, storeQuotas);
        reportMerger = new ReportMerger(
                table,
                sessions,
                sessionCommands,
                restores,
                intents,
                new SumApplier.Parts(
                        accounts,
                        balanceBlocks,
                        refills,
                        stock,
                        settlement,
                        sellOutDetector,
                        watchedKeys,
                        clock,
                        new SumBatch(table, accounts)),
                borrows,
                denials,
                settlement,
                foundLimits,
                watchedKeys,
                records,
                storeQuotas,
                shardQuota,
                clock,
                stormDetector,
                workCounts);
        blockedSales = new BlockedSales(sessions, catalog, records);
        divergences = new Divergences(sessions, clock);
        rebuilds = new Rebuilds(reportMerger, divergences, blockedSales);
        resets = new Resets(reportMerger, accounts, catalog, itemCommands);
        stagedCommands = new StagedCommands(catalog, backup, clock);
        backupCommands = new BackupCommands(
                backup,
                stagedCommands,
                dispatcher::executeStagedCommand,
                intents,
                restores,
                resets,
                sessionCommands,
                records,
                clock);
    }

    /** Returns all state but the table. It shares only immutable messages with this shard. */
    LedgerImage toImage() {
        LedgerImage.Builder image = LedgerImage.newBuilder().setClock(clock.toImage());
        settings.saveTo(image);
        workCounts.saveTo(image);
        stormDetector.saveTo(image);
        sessions.saveTo(image);
        restores.saveTo(image);
        resets.saveTo(image);
        backup.saveTo(image);
        stagedCommands.saveTo(image);
        intents.saveTo(image);
        accounts.getRepaidDebts().saveTo(image);

        catalog.saveTo(image);
        watchedKeys.saveTo(image);
        records.saveTo(image);
        denials.saveTo(image);
        stock.saveTo(image);
        borrows.saveTo(image);
        prefetchHolds.saveTo(image);
        standbyLoans.saveTo(image);
        settlement.saveTo(image);
        return image.addAllRequestResults(requestResults.getResults())
                .setDemandTokens(demandTokens.toImage())
                .setRebuilds(rebuilds.getImage())
                .setRebalancer(rebalancer.toImage())
                .setSellOut(sellOutDetector.toImage())
                .setCheckpoints(checkpoints.getImage())
                .build();
    }

    /** Restores a new shard, after its table. */
    void restoreFrom(LedgerImage image) {
        clock.restore(image.getClock());
        settings.restoreFrom(image);
        workCounts.restoreFrom(image);
        stormDetector.restoreFrom(image);
        sessions.restoreFrom(image);
        restores.restoreFrom(image);
        resets.restoreFrom(image);
        backup.restoreFrom(image);
        stagedCommands.restoreFrom(image);
        intents.restoreFrom(image);
        accounts.getRepaidDebts().restoreFrom(image);

        catalog.restoreFrom(image);
        watchedKeys.restoreFrom(image);
        records.restoreFrom(image);
        denials.restoreFrom(image);
        stock.restoreFrom(image);
        rebalancer.restore(image.getRebalancer());
        sellOutDetector.restore(image.getSellOut());
        borrows.restoreFrom(image);
        prefetchHolds.restoreFrom(image);
        standbyLoans.restoreFrom(image);
        settlement.restoreFrom(image);
        demandTokens.restore(image.getDemandTokens());
        checkpoints.restore(image.getCheckpoints());
        rebuilds.restore(image.getRebuilds());
        requestResults.restoreResults(image.getRequestResultsList());
        accounts.indexFlags();
    }
}
