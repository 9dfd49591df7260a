package com.valmere.escrow.hub.ledger.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.SessionImage;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.TermStart;
import org.junit.jupiter.api.Test;

class ReportCursorTest {
    private final ReportCursor cursor = new ReportCursor(_ -> {});

    @Test
    void recordsATermOnceForAllReportsOfItsBacklog() {
        stageReport(0, 2);
        stageReport(10, 5);
        stageReport(10, 12);

        assertThat(cursor.getTerms()).map(term -> term.getStart().getPosition()).containsExactly(0L, 10L);
        assertThat(cursor.getTerms())
                .map(term -> term.getPreviousEvent().getPosition())
                .containsExactly(0L, 2L);
    }

    @Test
    void oldestRetainedTermCoversThePositionsOfEvictedTerms() {
        for (int position = 0; position < 20; position++) {
            stageReport(position, position + 1);
        }

        assertThat(cursor.getTerms()).hasSize(16);
        assertThat(cursor.getTerms().getFirst().getStart().getPosition()).isEqualTo(4);
        assertThat(cursor.getTerms().getFirst().getPreviousEvent().getPosition())
                .isZero();
    }

    @Test
    void restoresTermsFromASnapshot() {
        stageReport(3, 5);
        SessionImage.Builder image = SessionImage.newBuilder();
        cursor.saveTo(image);

        ReportCursor restored = new ReportCursor(_ -> {});
        restored.restoreFrom(image.build());

        assertThat(restored.getTerms()).hasSize(1).isEqualTo(cursor.getTerms());
    }

    private void stageReport(long termStartPosition, long endPosition) {
        cursor.stageReport(Report.newBuilder()
                .setStartPosition(cursor.getPosition())
                .setEndPosition(endPosition)
                .setTermStart(TermStart.newBuilder().setPosition(termStartPosition))
                .build());
    }
}
