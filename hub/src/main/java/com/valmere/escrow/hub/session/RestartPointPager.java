package com.valmere.escrow.hub.session;

import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.RestartPointPage;
import org.jspecify.annotations.Nullable;

/** Keeps a large restart point out of the replies, which would saturate the store's link. The store requests it by page. */
final class RestartPointPager {
    private static final int MAX_WHOLE_SIZE_BYTES = 1 << 10;
    /** Two seconds at 64 kbit/s. */
    private static final int PAGE_SIZE_BYTES = 16 << 10;

    private RestartPointPager() {}

    /** @param answeredReport null if {@code reply} answers no report */
    static void limitRestartPoint(Reply.Builder reply, @Nullable Report answeredReport) {
        RestartPoint restartPoint = reply.getRestartPoint();
        if (restartPoint.getSerializedSize() <= MAX_WHOLE_SIZE_BYTES) {
            return;
        }
        if (answeredReport != null && answeredReport.hasRestartPointRequest()) {
            RestartPointPage.Builder page =
                    RestartPointPage.newBuilder().setElementCount(RestartPoints.countElements(restartPoint));
            if (answeredReport.getRestartPointRequest().hasFirstIndex()) {
                int firstIndex = answeredReport.getRestartPointRequest().getFirstIndex();
                page.setFirstIndex(firstIndex)
                        .setElements(RestartPoints.getPage(restartPoint, firstIndex, PAGE_SIZE_BYTES));
            }
            reply.setRestartPoint(RestartPoints.getHeader(restartPoint)).setRestartPointPage(page);
        } else {
            // No store may take this header for the whole restart point.
            reply.setRestartPoint(
                    RestartPoints.getHeader(restartPoint).toBuilder().setTarget(RestartPoint.Target.TARGET_NONE));
        }
    }
}
