package com.valmere.escrow.hub.session;

import com.valmere.escrow.runtime.Metrics;
import java.util.function.LongConsumer;

/** The counters of the session service, which outlive any one term of leadership. */
final class SessionMetrics {
    final LongConsumer committedReportCounter;
    final LongConsumer renewalCounter;
    final LongConsumer droppedReportCounter;
    final LongConsumer directiveBytesCounter;
    final LongConsumer resendCounter;
    final LongConsumer expiryCounter;

    SessionMetrics(Metrics metrics) {
        committedReportCounter = createReportCounter(metrics, "committed");
        renewalCounter = createReportCounter(metrics, "renewal");
        droppedReportCounter = createReportCounter(metrics, "dropped");
        directiveBytesCounter =
                metrics.createCounter("escrow_hub_directive_bytes_total", "Bytes of directives sent to stores.");
        resendCounter = metrics.createCounter(
                "escrow_hub_directive_resends_total", "Times that unacknowledged directives were sent again.");
        expiryCounter = metrics.createCounter("escrow_hub_session_expiries_total", "Sessions that timed out.");
    }

    private static LongConsumer createReportCounter(Metrics metrics, String result) {
        return metrics.createCounter(
                "escrow_hub_reports_total", "Reports that reached this node as shard leader.", "result", result);
    }
}
