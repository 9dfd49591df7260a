package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.TillRange;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.wire.Attempt;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TillLimitTest {
    private static final int FINGERPRINT = 7;

    private final MachineFixture store = new MachineFixture();

    @ParameterizedTest
    @CsvSource({"1, false, false", "2, false, true", "2, true, true"})
    void aTillStopsCountingOnceItsFirstOutcomeHasExpired(
            int formatVersion, boolean restoresSnapshot, boolean isAccepted) throws IOException {
        store.formatVersion = formatVersion;
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(
                Directive.newBuilder().setCatalogPage(CatalogPage.newBuilder().addSkus("milk")));
        EventLog log = store.getState().getLog();
        for (int till = 1; till < EventLog.MAX_TILL_COUNT; till++) {
            log.reserveIdentity(new Identity("till-" + till, 1));
        }
        assertThat(deliverMilk("monday")).isInstanceOf(Result.Recorded.class);
        assertThat(deliverMilk("tuesday")).isEqualTo(Result.Rejected.TOO_MANY_TILLS);

        // The first call seals the segment, and the second expires it.
        log.expireSegments(LogSettings.DEFAULT.retentionMs(), log.getPosition());
        log.expireSegments(2 * LogSettings.DEFAULT.retentionMs(), log.getPosition());
        if (restoresSnapshot) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            store.machine.captureSnapshot().writeTo(bytes);
            store.machine.restoreSnapshot(new ByteArrayInputStream(bytes.toByteArray()));
        }

        assertThat(deliverMilk("tuesday") instanceof Result.Recorded).isEqualTo(isAccepted);
        assertThat(deliverMilk("wednesday")).isEqualTo(Result.Rejected.TOO_MANY_TILLS);
        assertThat(deliverMilk("monday")).isEqualTo(Result.Rejected.IDENTITY_EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({"2, false", "3, true"})
    void aRejectionWithoutAnOutcomeIsRecordedFromVersion3(int formatVersion, boolean isRecorded) {
        store.formatVersion = formatVersion;
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(
                Directive.newBuilder().setCatalogPage(CatalogPage.newBuilder().addSkus("milk")));
        EventLog log = store.getState().getLog();
        deliverMilk("monday");
        log.expireSegments(LogSettings.DEFAULT.retentionMs(), log.getPosition());
        log.expireSegments(2 * LogSettings.DEFAULT.retentionMs(), log.getPosition());
        for (int till = 0; till < EventLog.MAX_TILL_COUNT; till++) {
            log.reserveIdentity(new Identity("till-" + till, 1));
        }

        assertThat(deliverMilk("monday")).isEqualTo(Result.Rejected.IDENTITY_EXPIRED);
        assertThat(deliverMilk("tuesday")).isEqualTo(Result.Rejected.TOO_MANY_TILLS);

        for (String till : List.of("monday", "tuesday")) {
            assertThat(log.getConflicts().hasRequest(new Identity(till, 1), FINGERPRINT))
                    .isEqualTo(isRecorded);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void expiredTillsAreBoundedFromVersion3(int formatVersion, boolean isAccepted) {
        store.formatVersion = formatVersion;
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(
                Directive.newBuilder().setCatalogPage(CatalogPage.newBuilder().addSkus("milk")));
        RestartPoint.Builder expired = RestartPoint.newBuilder();
        for (int till = 1; till < EventLog.MAX_LIFETIME_TILL_COUNT; till++) {
            expired.addTills(TillRange.newBuilder().setTill("till-" + till).setMaxSequence(0));
        }
        store.getState().getLog().expireTills(expired.build());

        assertThat(deliverMilk("monday")).isInstanceOf(Result.Recorded.class);
        assertThat(deliverMilk("tuesday") instanceof Result.Recorded).isEqualTo(isAccepted);
        assertThat(deliverMilk("till-1")).isInstanceOf(Result.Recorded.class);
    }

    private Result deliverMilk(String till) {
        Attempt.Builder attempt = store.createAttempt(new Operation.Delivery(List.of(new Line(0, 1, Line.NO_PRICE))));
        return store.applyAttempt(attempt.setFingerprint(FINGERPRINT)
                .setRequest(attempt.getRequest().toBuilder().setTill(till).setSequence(1)));
    }
}
