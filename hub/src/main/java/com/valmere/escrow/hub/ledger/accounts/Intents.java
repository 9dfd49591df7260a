package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.allocation.Refills;
import com.valmere.escrow.hub.ledger.common.BackupState;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.records.Records;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.session.StoreQuotas;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.DuplicateIntent;
import com.valmere.escrow.hub.wire.HeldDecision;
import com.valmere.escrow.hub.wire.IntentOrigin;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Intent;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides signups and gift-card issues. A decision that depends on the shard's keys is <em>held</em> until its command is backed up, so
 * that no restore contradicts a till's answer. It gets its directive number only then, because it would delay the later directives.
 * Until then an accepted key is only <em>reserved</em>, so that no store uses an account or a card that a restore would lack.
 */
public final class Intents {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Accounts accounts;
    private final BalanceBlocks blocks;
    private final Refills refills;
    private final Records records;
    private final Restores restores;
    private final BackupState backup;
    private final LedgerClock clock;

    /** By key. A restore or a salvage can repeat an intent. A key from before version 3 may have none. */
    private final RecordTable<IntentOrigin> origins;

    private final ArrayDeque<HeldDecision> heldDecisions = new ArrayDeque<>();

    public Intents(
            EscrowTable table,
            Sessions sessions,
            Accounts accounts,
            BalanceBlocks blocks,
            Refills refills,
            Records records,
            Restores restores,
            BackupState backup,
            LedgerClock clock) {
        this.table = table;
        this.sessions = sessions;
        this.accounts = accounts;
        this.blocks = blocks;
        this.refills = refills;
        this.records = records;
        this.restores = restores;
        this.backup = backup;
        this.clock = clock;
        this.origins = new RecordTable<>(records.file, "origins", IntentOrigin.parser());
    }

    /** The cursor brings each intent here exactly once. */
    public void decideIntent(Intent intent, Session session) {
        if (applyIfBlock(intent, session)) {
            return;
        }
        if (intent.getEpoch() == session.getEpoch() && !backup.isStalled() && !mayBeLostKey(intent)) {
            decideByKey(intent, session);
        } else if (!isHeldSinceReset(intent, session)) {
            // It needs no backup: a restored shard gets the intent in a later epoch, and decides the same.
            session.getDirectives()
                    .add(Directive.newBuilder()
                            .setDecision(Decision.newBuilder()
                                    .setIntentPosition(intent.getPosition())
                                    .setResult(Decision.Result.RESULT_EXPIRED)));
        }
    }

    /** A store applies the first decision of an intent, so an expiry must not overtake that of a lossy reset. */
    private boolean isHeldSinceReset(Intent intent, Session session) {
        return restores.isLossy()
                && heldDecisions.stream()
                        .anyMatch(held -> held.getStore() == session.getStore()
                                && held.getKey() == intent.getKey()
                                && held.getDecision().getIntentPosition() == intent.getPosition());
    }

    /** Decides an issue of a lossy reset. Its card exists at once, because the lost ledger may have let stores spend it. */
    public void decideRestoredIssue(Intent intent, Session session) {
        decideByKey(intent, session);
        accounts.registerIfReserved(intent.getKey());
    }

    /** Accepts or refuses {@code intent} by the state of its key, whatever its epoch. */
    private void decideByKey(Intent intent, Session session) {
        Decision.Builder decision = Decision.newBuilder().setIntentPosition(intent.getPosition());
        if (accounts.isBlocked(intent.getKey()) && hasNeverExisted(intent)) {
            blocks.unblockNewKey(intent.getKey());
        }
        boolean isAccepted = !accounts.isBlocked(intent.getKey())
                && (reserveIfAbsent(intent, session) || isRepeatedIssue(intent, session));
        if (isAccepted && intent.hasIssue()) {
            session.getReportCursor().addAcceptedIssue(intent);
            decision.setIssue(CardIssue.newBuilder()
                    .setTill(intent.getIssue().getTill())
                    .setSequence(intent.getIssue().getMaxSequence())
                    .setKey(intent.getKey())
                    .setAmount(intent.getAmount())
                    .setRequestHash(intent.getSignupHash())
                    .setIntentPosition(intent.getPosition())
                    .setAcceptedAtMs(clock.getWallTimeMs()));
        }
        heldDecisions.addLast(HeldDecision.newBuilder()
                .setLedgerIndex(clock.getLedgerIndex())
                .setStore(session.getStore())
                .setKey(intent.getKey())
                .setDecision(decision.setResult(
                        isAccepted ? Decision.Result.RESULT_ACCEPTED : Decision.Result.RESULT_ALREADY_EXISTS))
                .build());
        if (!backup.isEnabled()) {
            releaseDecisions(clock.getLedgerIndex());
        } else if (isAccepted && table.find(intent.getKey()) == null) {
            // A merge charges only the rows that it adds itself.
            session.getMemory().chargeBytes(StoreQuotas.BALANCE_SIZE_BYTES);
        }
    }

    /** A card whose issue was cancelled has an origin. Whoever has blocked a generated code got it from an issue. */
    private boolean hasNeverExisted(Intent intent) {
        return hasChosenKey(intent) && !accounts.isRegistered(intent.getKey()) && findOrigin(intent.getKey()) == null;
    }

    /** Returns whether the till, and not the store, has chosen the intent's account number or code. */
    private static boolean hasChosenKey(Intent intent) {
        return Keys.isAccount(intent.getKey()) || intent.getIsPreprinted();
    }

    /** A block needs no decision and no backup, because its store reports it again after a restore. Returns false for any other intent. */
    public boolean applyIfBlock(Intent intent, Session session) {
        if (intent.getIsBlock()) {
            blocks.blockKey(intent.getKey(), session);
        }
        return intent.getIsBlock();
    }

    public BalanceBlocks getBlocks() {
        return blocks;
    }

    public boolean hasHeldDecision() {
        return !heldDecisions.isEmpty();
    }

    public boolean hasHeldAcceptance(int store) {
        return heldDecisions.stream().anyMatch(held -> held.getStore() == store && isAcceptance(held));
    }

    /** Sends the decisions of the commands through {@code ledgerIndex}. */
    public void releaseDecisions(long ledgerIndex) {
        while (hasHeldDecision() && heldDecisions.getFirst().getLedgerIndex() <= ledgerIndex) {
            HeldDecision held = heldDecisions.removeFirst();
            Session session = sessions.get(held.getStore());
            if (isAcceptance(held)) {
                accounts.registerIfReserved(held.getKey());
                refills.refillSlice(table.get(held.getKey()), session);
            }
            session.getDirectives().add(Directive.newBuilder().setDecision(held.getDecision()));
        }
    }

    /** Returns the accepted issues whose outcomes no report of the store has covered. */
    public List<CardIssue> listUnacknowledgedIssues(Session session) {
        return Stream.concat(
                        session.getDirectives().getPending().stream()
                                .map(pending -> pending.getDirective().getDecision()),
                        heldDecisions.stream()
                                .filter(held -> held.getStore() == session.getStore())
                                .map(HeldDecision::getDecision))
                .filter(Decision::hasIssue)
                .map(Decision::getIssue)
                .toList();
    }

    /**
     * Undoes {@code issue} unless somebody has presented its card's code, or the history has it. A retry, or a found log with its
     * outcome, creates the card again. Requires a session that has just been restarted, and has no slices.
     */
    public void cancelIssue(CardIssue issue, Session session) {
        accounts.registerIfReserved(issue.getKey());
        if (!isUnusedCardOf(issue, session)) {
            return;
        }
        accounts.unregisterCard(table.get(issue.getKey()));
        // A restarted store keeps its pending intents, and must not hand out the code.
        List<HeldDecision> held = List.copyOf(heldDecisions);
        heldDecisions.clear();
        held.forEach(entry -> heldDecisions.addLast(entry.toBuilder()
                .setDecision(expireIfOfCard(entry.getDecision(), issue.getKey()))
                .build()));
        for (Directive directive : session.getDirectives().restartAfter(0)) {
            Directive.Builder repeated = directive.toBuilder();
            if (directive.hasDecision()) {
                repeated.setDecision(expireIfOfCard(directive.getDecision(), issue.getKey()));
            }
            session.getDirectives().add(repeated);
        }
    }

    private boolean isUnusedCardOf(CardIssue issue, Session session) {
        long key = issue.getKey();
        IntentOrigin origin = accounts.isRegistered(key) ? findOrigin(key) : null;
        if (origin == null
                || origin.getStore() != session.getStore()
                || (origin.getSignupHash() != 0 && origin.getSignupHash() != issue.getRequestHash())) {
            return false;
        }
        Escrow card = table.get(key);
        return !card.hasFlag(Escrow.Flag.BLOCKED)
                && card.getBalance() == issue.getAmount()
                && card.getDebited() == 0
                && card.getTotalHeld() == 0;
    }

    private static Decision expireIfOfCard(Decision decision, long key) {
        return decision.hasIssue() && decision.getIssue().getKey() == key
                ? decision.toBuilder()
                        .setResult(Decision.Result.RESULT_EXPIRED)
                        .clearIssue()
                        .build()
                : decision;
    }

    private static boolean isAcceptance(HeldDecision held) {
        return held.getDecision().getResult() == Decision.Result.RESULT_ACCEPTED;
    }

    /**
     * Applies an intent that the store has recorded as accepted. If another signup has created the account, at any
     * store, both tills may have their answer, so the duplicate is listed.
     */
    public void replayIntent(Intent intent, Session session) {
        if (applyIfBlock(intent, session)) {
            return;
        }
        long key = intent.getKey();
        boolean isCreated = reserveIfAbsent(intent, session);
        accounts.registerIfReserved(key);
        if (Keys.isGiftCard(key)) {
            replayIssue(intent);
            return;
        }
        if (isCreated || intent.getMayBeMerged()) {
            return;
        }
        IntentOrigin origin = findOrigin(key);
        if (origin != null && isOtherSignup(origin, intent, session)) {
            records.addDiscrepancy(LedgerDiscrepancy.newBuilder()
                    .setStore(session.getStore())
                    .setDuplicateIntent(DuplicateIntent.newBuilder().setKey(key).setOtherStore(origin.getStore())));
        } else if (origin == null || origin.getSignupHash() == 0) {
            // Whichever signup created the account before version 3, any further one duplicates this one.
            putOrigin(intent, session);
        }
    }

    /**
     * After a disaster, two tills may each have sold the card of one preprinted code. Both customers have paid, so the card gets both
     * amounts, as its history shows.
     */
    private void replayIssue(Intent intent) {
        Escrow card = table.get(intent.getKey());
        IntentOrigin origin = findOrigin(intent.getKey());
        long firstHash = origin == null ? 0 : origin.getSignupHash();
        boolean isOtherIssue = intent.getSignupHash() != 0
                && (card.hasFlag(Escrow.Flag.IMPORTED) || (firstHash != 0 && firstHash != intent.getSignupHash()));
        String issueId = intent.getKey() + "/" + intent.getSignupHash();
        if (isOtherIssue && origins.find(issueId) == null) {
            origins.put(issueId, IntentOrigin.getDefaultInstance());
            accounts.addBalance(card, intent.getAmount());
        }
        // Without a store, it is never accepted again, which would add the issue to the history twice.
        origins.put(
                Long.toString(intent.getKey()),
                IntentOrigin.newBuilder().setSignupHash(firstHash).build());
    }

    /**
     * Returns whether {@code intent} repeats the issue of an existing card after a rollback of its store. If the card was used,
     * someone has its code, so the request is no retry of an unanswered one.
     */
    private boolean isRepeatedIssue(Intent intent, Session session) {
        IntentOrigin origin = Keys.isGiftCard(intent.getKey()) ? findOrigin(intent.getKey()) : null;
        return origin != null
                && origin.getStore() == session.getStore()
                && (!intent.getIsPreprinted() || origin.getSignupHash() == intent.getSignupHash())
                && accounts.getCardBalance(intent.getKey()) == intent.getAmount();
    }

    /** Makes {@link #replayIntent} list a signup of {@code key} from version 3, which cannot have created an account without an origin. */
    public void markOriginAsOtherIfUnknown(long key) {
        if (Keys.isAccount(key) && table.isValidKey(key) && accounts.isRegistered(key) && findOrigin(key) == null) {
            origins.put(Long.toString(key), IntentOrigin.getDefaultInstance());
        }
    }

    /** Returns the origin of the registered or reserved {@code key}. That of an imported account has the store 0. */
    private @Nullable IntentOrigin findOrigin(long key) {
        IntentOrigin origin = origins.find(Long.toString(key));
        return origin == null && Keys.isAccount(key) && table.get(key).hasFlag(Escrow.Flag.IMPORTED)
                ? IntentOrigin.getDefaultInstance()
                : origin;
    }

    /** Reserves the intent's account or gift card, and returns false if it is registered or reserved. */
    private boolean reserveIfAbsent(Intent intent, Session session) {
        if (accounts.isRegistered(intent.getKey()) || accounts.isReserved(intent.getKey())) {
            return false;
        }
        accounts.reserveKey(intent.getKey(), Keys.isGiftCard(intent.getKey()) ? intent.getAmount() : 0);
        putOrigin(intent, session);
        return true;
    }

    private void putOrigin(Intent intent, Session session) {
        origins.put(
                Long.toString(intent.getKey()),
                IntentOrigin.newBuilder()
                        .setStore(session.getStore())
                        .setSignupHash(intent.getSignupHash())
                        .build());
    }

    private static boolean isOtherSignup(IntentOrigin origin, Intent intent, Session session) {
        return origin.getStore() != session.getStore()
                || (origin.getSignupHash() != 0 && origin.getSignupHash() != intent.getSignupHash());
    }

    /** Returns whether the lost ledger of a restore may have had the intent's account or preprinted card, which this one lacks. */
    private boolean mayBeLostKey(Intent intent) {
        return hasChosenKey(intent)
                && !accounts.isRegistered(intent.getKey())
                && !accounts.isReserved(intent.getKey())
                && restores.findStoreWithLostKeys().isPresent();
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllHeldDecisions(heldDecisions);
        accounts.saveReservedKeys(image);
    }

    public void restoreFrom(LedgerImage image) {
        heldDecisions.addAll(image.getHeldDecisionsList());
        accounts.restoreReservedKeys(image);
    }
}
