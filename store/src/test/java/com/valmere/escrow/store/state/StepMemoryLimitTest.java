package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Progress;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepMemoryLimitTest {
    private final MachineFixture store = new MachineFixture();

    @Test
    void aProgressExpiresTheOldestCounts() {
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(
                Directive.newBuilder().setCatalogPage(CatalogPage.newBuilder().addSkus("milk")));
        LogRecord oldCount = countItem(5, null);
        LogRecord newCount = countItem(6, null);
        assertThat(store.getState().findStepPositionToExpire()).isZero();

        expireSteps(oldCount.getPosition());
        expireSteps(0);

        assertThat(countItem(7, oldCount).getOutcome().getRefusal().getCode())
                .isEqualTo(Refusal.Code.CODE_ORIGINAL_EXPIRED);
        assertThat(countItem(8, newCount).getOutcome().hasRefusal()).isFalse();
        assertThat(store.getState().getStockRecords().getStock(0)).isEqualTo(8);
    }

    private LogRecord countItem(long quantity, LogRecord corrected) {
        Identity corrects = corrected == null
                ? null
                : RequestCodec.getIdentity(corrected.getOutcome().getRequest());
        return ((Result.Recorded) store.applyOperation(
                        new Operation.Count(List.of(new Line(0, quantity, Line.NO_PRICE)), corrects, false)))
                .record();
    }

    private void expireSteps(long position) {
        store.applyCommand(StoreCommand.newBuilder()
                .setProgress(Progress.newBuilder()
                        .addMergedPositions(0)
                        .addLedgerIndexes(0)
                        .addAllowanceIndexes(0)
                        .setExpiredStepPosition(position)));
    }
}
