package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.allocation.WatchedKeys;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.common.Settings;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Quantities;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.DuplicateIntent;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportAccounts;
import com.valmere.escrow.hub.wire.IntentOrigin;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates accounts and gift cards, and announces changes of roaming allowances. */
public final class Accounts {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Refills refills;
    private final WatchedKeys watchedKeys;
    private final Records records;
    private final Restores restores;
    private final RestoreEvidence restoreEvidence;
    private final LedgerClock clock;
    private final Settings settings;
    /** By key. A restore or a salvage can repeat an intent. Below version 3, only those of signups since a restore were kept. */
    private final RecordTable<IntentOrigin> origins;

    private final BitSet parkedIndexes = new BitSet();
    private AllowanceListener allowanceListener = AllowanceListener.NONE;

    public Accounts(
            EscrowTable table,
            Sessions sessions,
            Refills refills,
            WatchedKeys watchedKeys,
            Records records,
            Restores restores,
            RestoreEvidence restoreEvidence,
            LedgerClock clock,
            Settings settings) {
        this.table = table;
        this.sessions = sessions;
        this.refills = refills;
        this.watchedKeys = watchedKeys;
        this.records = records;
        this.restores = restores;
        this.origins = new RecordTable<>(records.file, "origins", IntentOrigin.parser());
        this.restoreEvidence = restoreEvidence;
        this.clock = clock;
        this.settings = settings;
    }

    public void setAllowanceListener(AllowanceListener listener) {
        allowanceListener = listener;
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

    /** Creates the accounts that do not exist. A parked account does not exist yet, and keeps its points. */
    public CommandResult.Builder importAccounts(ImportAccounts command) {
        int appliedCount = 0;
        long totalPoints = 0;
        Fingerprint rowHash = new Fingerprint();
        for (int row = 0; row < command.getKeysCount(); row++) {
            boolean exists = isRegistered(command.getKeys(row));
            Escrow account = registerKey(command.getKeys(row));
            if (settings.isAtLeast(FormatVersion.V3) ? exists : account.hasFlag(Escrow.Flag.IMPORTED)) {
                continue;
            }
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
                FeedEntry.AppliedImport.Subject.SUBJECT_ACCOUNTS, appliedCount, totalPoints, rowHash.getValue());
        return Results.ofImport(command.getKeysCount(), appliedCount);
    }

    public boolean addsPoints(ImportAccounts command) {
        return IntStream.range(0, command.getKeysCount())
                .anyMatch(row -> command.getPoints(row) != 0 && !isRegistered(command.getKeys(row)));
    }

    /**
     * Returns whether the merge of {@code report} must wait. A replaying store's signup cannot expire, and its acceptance could
     * duplicate another store's signup in the lost ledger.
     */
    public boolean hasUndecidableSignup(Report report) {
        return settings.isAtLeast(FormatVersion.V3)
                && restores.isReplaying(report.getStore())
                && report.getIntentsList().stream()
                        .anyMatch(intent -> table.isValidKey(intent.getKey()) && mayBeLostAccount(intent.getKey()))
                && restoreEvidence.awaitsLostSignups();
    }

    /** Decides a signup or a gift-card issue. The cursor brings each intent here exactly once. */
    public void decideIntent(Intent intent, Session session) {
        Decision.Result result;
        // The lost ledger may have accepted the intent of a store that was rolled back too.
        boolean mayBeAcknowledged = settings.isAtLeast(FormatVersion.V3) && restores.isReplaying(session.getStore());
        if (!mayBeAcknowledged && (intent.getEpoch() != session.getEpoch() || mayBeLostAccount(intent.getKey()))) {
            result = Decision.Result.RESULT_EXPIRED;
        } else if (createIfAbsent(intent, session) || isRepeatedIssue(intent, session)) {
            result = Decision.Result.RESULT_ACCEPTED;
            refills.refillSlice(table.get(intent.getKey()), session);
            if (intent.hasIssue() && settings.isAtLeast(FormatVersion.V3)) {
                session.getReportCursor().getIssueSequences().addTills(List.of(intent.getIssue()));
            }
        } else {
            result = Decision.Result.RESULT_ALREADY_EXISTS;
        }
        session.getDirectives()
                .add(Directive.newBuilder()
                        .setDecision(Decision.newBuilder()
                                .setIntentPosition(intent.getPosition())
                                .setResult(result)));
    }

    /**
     * Applies an intent that the store's history shows as accepted. If another signup has created the account, at any
     * store, both tills may have their answer, so the duplicate is listed.
     */
    public void replayIntent(Intent intent, Session session) {
        long key = intent.getKey();
        boolean wasRegistered = !createIfAbsent(intent, session);
        if (intent.getMayBeMerged() && Keys.isAccount(key)) {
            return;
        }
        IntentOrigin origin = wasRegistered ? findOrigin(key) : null;
        if (origin != null && Keys.isAccount(key) && isOtherSignup(origin, intent, session)) {
            records.addDiscrepancy(LedgerDiscrepancy.newBuilder()
                    .setStore(session.getStore())
                    .setDuplicateIntent(DuplicateIntent.newBuilder().setKey(key).setOtherStore(origin.getStore())));
        } else if (wasRegistered
                && Keys.isAccount(key)
                && settings.isAtLeast(FormatVersion.V3)
                && (origin == null || origin.getSignupHash() == 0)) {
            // Whichever signup created the account before version 3, any further one duplicates this one.
            putOrigin(intent, session);
        }
        if (Keys.isGiftCard(key) && settings.isAtLeast(FormatVersion.V3)) {
            // A later acceptance would add the issue to the history again.
            origins.put(Long.toString(key), IntentOrigin.getDefaultInstance());
        }
    }

    /**
     * Returns whether {@code intent} repeats the issue of an existing card after a rollback of its store. If the card was used,
     * someone has its code, so the request is no retry of an unanswered one.
     */
    private boolean isRepeatedIssue(Intent intent, Session session) {
        IntentOrigin origin = Keys.isGiftCard(intent.getKey()) ? findOrigin(intent.getKey()) : null;
        return origin != null
                && origin.getStore() == session.getStore()
                && table.get(intent.getKey()).getBalance() == intent.getAmount();
    }

    /** Makes {@link #replayIntent} list a signup of {@code key} from version 3, which cannot have created an account without an origin. */
    public void markOriginAsOtherIfUnknown(long key) {
        if (settings.isAtLeast(FormatVersion.V3)
                && Keys.isAccount(key)
                && table.isValidKey(key)
                && isRegistered(key)
                && findOrigin(key) == null) {
            origins.put(Long.toString(key), IntentOrigin.getDefaultInstance());
        }
    }

    /** Returns the origin of the registered {@code key}. That of an imported account has the store 0. */
    private @Nullable IntentOrigin findOrigin(long key) {
        IntentOrigin origin = origins.find(Long.toString(key));
        return origin == null
                        && settings.isAtLeast(FormatVersion.V3)
                        && Keys.isAccount(key)
                        && table.get(key).hasFlag(Escrow.Flag.IMPORTED)
                ? IntentOrigin.getDefaultInstance()
                : origin;
    }

    /** Creates the intent's account or gift card, and returns false if it exists. */
    public boolean createIfAbsent(Intent intent, Session session) {
        if (isRegistered(intent.getKey())) {
            return false;
        }
        addBalance(registerKey(intent.getKey()), Keys.isGiftCard(intent.getKey()) ? intent.getAmount() : 0);
        if (settings.isAtLeast(FormatVersion.V3) || (restores.hasRestore() && Keys.isAccount(intent.getKey()))) {
            putOrigin(intent, session);
        }
        return true;
    }

    private void putOrigin(Intent intent, Session session) {
        origins.put(
                Long.toString(intent.getKey()),
                IntentOrigin.newBuilder()
                        .setStore(session.getStore())
                        .setSignupHash(settings.isAtLeast(FormatVersion.V3) ? intent.getSignupHash() : 0)
                        .build());
    }

    private static boolean isOtherSignup(IntentOrigin origin, Intent intent, Session session) {
        return origin.getStore() != session.getStore()
                || (origin.getSignupHash() != 0 && origin.getSignupHash() != intent.getSignupHash());
    }

    /** Returns whether the lost ledger of a restore may have had the account {@code key}, which this one lacks. */
    private boolean mayBeLostAccount(long key) {
        return Keys.isAccount(key) && !isRegistered(key) && restoreEvidence.mayLackAccounts();
    }

    private boolean isRegistered(long key) {
        Escrow existing = table.find(key);
        return existing != null && !existing.hasFlag(Escrow.Flag.PARKED);
    }

    /** Rebuilds what the restored table implies. */
    public void indexParkedAccounts() {
        for (int index = 0; index < table.getBalanceCount(); index++) {
            if (table.getBalance(index).hasFlag(Escrow.Flag.PARKED)) {
                parkedIndexes.set(index);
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
