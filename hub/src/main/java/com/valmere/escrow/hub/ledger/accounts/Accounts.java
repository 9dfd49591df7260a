package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportAccounts;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Keys;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.util.BitSet;
import java.util.stream.Stream;

/** Creates accounts and gift cards, and announces changes of roaming allowances. */
public final class Accounts {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Refills refills;
    private final WatchedKeys watchedKeys;
    private final Records records;
    private final LedgerClock clock;
    private final Settings settings;

    private final BitSet parkedIndexes = new BitSet();
    private final BitSet blockedIndexes = new BitSet();
    private final RepaidDebts repaidDebts = new RepaidDebts();

    /** The keys that exist for signups, issues and imports, but not yet for stores and readers. */
    private final Long2LongSortedMap openingBalanceByReservedKey = new Long2LongAVLTreeMap();

    private AllowanceListener allowanceListener = AllowanceListener.NONE;

    public Accounts(
            EscrowTable table,
            Sessions sessions,
            Refills refills,
            WatchedKeys watchedKeys,
            Records records,
            LedgerClock clock,
            Settings settings) {
        this.table = table;
        this.sessions = sessions;
        this.refills = refills;
        this.watchedKeys = watchedKeys;
        this.records = records;
        this.clock = clock;
        this.settings = settings;
    }

    public void setAllowanceListener(AllowanceListener listener) {
        allowanceListener = listener;
    }

    public RepaidDebts getRepaidDebts() {
        return repaidDebts;
    }

    /** Returns the table indexes of the parked accounts. */
    public BitSet getParkedIndexes() {
        return parkedIndexes;
    }

    /** Returns the key's row. An unknown account gets a parked one, so that its points are never dropped. */
    public Escrow getOrCreateUnregistered(long key) {
        Escrow escrow = table.find(key);
        if (escrow == null) {
            escrow = table.addBalance(key);
            setParked(escrow, true);
        }
        return escrow;
    }

    /** Changes the balance of any key. */
    public void addBalance(Escrow escrow, long quantity) {
        long oldAllowance = getAllowance(escrow);
        escrow.addBalance(quantity, clock.getElapsedMs());
        announceAllowance(escrow, oldAllowance);
    }

    /** Creates the accounts or gift cards that do not exist. A parked account does not exist yet, and keeps its points. */
    public CommandResult.Builder importAccounts(ImportAccounts command) {
        int appliedCount = 0;
        long totalPoints = 0;
        Fingerprint rowHash = new Fingerprint();
        for (int row = 0; row < command.getKeysCount(); row++) {
            if (isRegistered(command.getKeys(row)) || isReserved(command.getKeys(row))) {
                continue;
            }
            Escrow account = registerKey(command.getKeys(row));
            account.setImported(command.getPoints(row));
            addBalance(account, command.getPoints(row));
            watchedKeys.touchIfNeeded(account);
            Session homeStore = sessions.find(command.getHomeStores(row));
            if (homeStore != null) {
                refills.refillSlice(account, homeStore);
                refills.deferRefill(account.getKey(), homeStore);
            }
            appliedCount++;
            rowHash.addLong(command.getKeys(row)).addLong(command.getPoints(row));
            totalPoints = Quantities.add(totalPoints, command.getPoints(row));
        }
        records.addImport(
                hasGiftCards(command)
                        ? FeedEntry.AppliedImport.Subject.SUBJECT_GIFT_CARDS
                        : FeedEntry.AppliedImport.Subject.SUBJECT_ACCOUNTS,
                appliedCount,
                totalPoints,
                rowHash.getValue());
        return Results.ofImport(command.getKeysCount(), appliedCount);
    }

    private static boolean hasGiftCards(ImportAccounts command) {
        return command.getKeysCount() > 0 && Keys.isGiftCard(command.getKeys(0));
    }

    boolean isRegistered(long key) {
        Escrow existing = table.find(key);
        return existing != null && !existing.hasFlag(Escrow.Flag.PARKED);
    }

    boolean isReserved(long key) {
        return openingBalanceByReservedKey.containsKey(key);
    }

    /** Requires a key that is neither registered nor reserved. */
    void reserveKey(long key, long openingBalance) {
        openingBalanceByReservedKey.put(key, openingBalance);
    }

    void registerIfReserved(long key) {
        if (isReserved(key)) {
            addBalance(registerKey(key), openingBalanceByReservedKey.remove(key));
        }
    }

    /** Requires a registered or reserved gift card. */
    long getCardBalance(long key) {
        return isReserved(key)
                ? openingBalanceByReservedKey.get(key)
                : table.get(key).getBalance();
    }

    void saveReservedKeys(LedgerImage.Builder image) {
        openingBalanceByReservedKey.forEach(
                (key, balance) -> image.addReservedKeysBuilder().setKey(key).setOpeningBalance(balance));
    }

    void restoreReservedKeys(LedgerImage image) {
        image.getReservedKeysList().forEach(reserved -> reserveKey(reserved.getKey(), reserved.getOpeningBalance()));
    }

    /** Rebuilds what the restored table implies. */
    public void indexFlags() {
        for (int index = 0; index < table.getBalanceCount(); index++) {
            if (table.getBalance(index).hasFlag(Escrow.Flag.PARKED)) {
                parkedIndexes.set(index);
            }
            if (BalanceBlocks.wasEverBlocked(table.getBalance(index))) {
                blockedIndexes.set(index);
            }
        }
    }

    /** Returns the key's row, which is created, or adopts the points that were parked. */
    private Escrow registerKey(long key) {
        Escrow escrow = table.find(key);
        if (escrow == null) {
            return table.addBalance(key);
        }
        if (escrow.hasFlag(Escrow.Flag.PARKED)) {
            setParked(escrow, false);
            announceAllowance(escrow, 0);
        }
        return escrow;
    }

    boolean isBlocked(long key) {
        return hasFlag(key, Escrow.Flag.BLOCKED);
    }

    boolean wasUnblocked(long key) {
        return hasFlag(key, Escrow.Flag.UNBLOCKED);
    }

    private boolean hasFlag(long key, Escrow.Flag flag) {
        Escrow existing = table.find(key);
        return existing != null && existing.hasFlag(flag);
    }

    Stream<Escrow> streamEverBlockedBalances() {
        return blockedIndexes.stream().mapToObj(table::getBalance);
    }

    void markBlocked(Escrow escrow) {
        long oldAllowance = getAllowance(escrow);
        escrow.setFlag(Escrow.Flag.BLOCKED, true);
        blockedIndexes.set(table.getBalanceIndex(escrow.getKey()));
        announceAllowance(escrow, oldAllowance);
    }

    /** Requires a parked row, which has no allowance to announce. */
    void markUnblocked(Escrow escrow) {
        escrow.setFlag(Escrow.Flag.BLOCKED, false);
        escrow.setFlag(Escrow.Flag.UNBLOCKED, true);
    }

    /** Empties and parks {@code card}. A row is never deleted. */
    void unregisterCard(Escrow card) {
        addBalance(card, -card.getBalance());
        setParked(card, true);
    }

    private void setParked(Escrow escrow, boolean isParked) {
        escrow.setFlag(Escrow.Flag.PARKED, isParked);
        parkedIndexes.set(table.getBalanceIndex(escrow.getKey()), isParked);
    }

    private void announceAllowance(Escrow escrow, long oldAllowance) {
        long allowance = getAllowance(escrow);
        if (allowance != oldAllowance) {
            allowanceListener.onAllowanceChanged(clock.getLedgerIndex(), escrow.getKey(), allowance);
        }
    }

    private long getAllowance(Escrow escrow) {
        return AllowanceView.getAllowance(escrow, settings.getRoamingAllowanceCap());
    }
}
