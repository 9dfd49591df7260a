package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.wire.Reply;

/**
 * Decides when one shard's applied directives need a report of their own. The others are acknowledged by the next regular
 * report. A wrong decision costs a message or a report interval, never a quantity.
 */
public final class AwaitedDirectives {
    private long awaitedNumber;
    private long reportedNumber;

    public void handleReply(Reply reply) {
        if (reply.hasAwaitedDirective()) {
            awaitedNumber = Math.max(awaitedNumber, reply.getAwaitedDirective());
        } else if (reply.getDirectivesCount() > 0) {
            awaitedNumber =
                    Math.max(awaitedNumber, reply.getDirectivesList().getLast().getNumber());
        }
    }

    /** Records a complete report. */
    public void markReported(long appliedNumber) {
        reportedNumber = appliedNumber;
    }

    public boolean isReportDue(long appliedNumber) {
        return reportedNumber < Math.min(appliedNumber, awaitedNumber);
    }
}
