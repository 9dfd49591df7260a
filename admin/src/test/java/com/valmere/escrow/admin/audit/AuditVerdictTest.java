package com.valmere.escrow.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.audit.AuditReport.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditVerdictTest {
    private static final List<String> NONE = List.of();
    private static final List<String> ONE = List.of("line");

    @Test
    void uncertainOperationsKeepAnAuditFromPassing() {
        assertThat(Audit.selectVerdict(NONE, NONE, NONE, NONE)).isEqualTo(Verdict.PASSED);
        assertThat(Audit.selectVerdict(NONE, NONE, NONE, ONE)).isEqualTo(Verdict.UNCERTAIN);
    }

    /** An operator may accept the verdict {@code UNCERTAIN}, so it must hide nothing else. */
    @Test
    void unexaminedNodesAndDifferencesTakePrecedenceOverUncertainOperations() {
        assertThat(Audit.selectVerdict(NONE, NONE, ONE, ONE)).isEqualTo(Verdict.INCOMPLETE);
        assertThat(Audit.selectVerdict(ONE, NONE, ONE, ONE)).isEqualTo(Verdict.DIFFERENT);
    }
}
