package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.wire.Fragment;
import com.valmere.escrow.protocol.wire.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The fragments of one store's backlog that wait for the last one. They move no cursor, and any other report replaces them. */
public final class StagedFragments {
    private final List<Report> reports = new ArrayList<>();
    private final LongConsumer sizeListener;

    StagedFragments(LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
    }

    /** Returns the default instance if no fragment waits. */
    public Fragment getLastFragment() {
        return reports.isEmpty()
                ? Fragment.getDefaultInstance()
                : reports.getLast().getFragment();
    }

    /** Returns false for a fragment that is staged already, or whose predecessor is not. */
    public boolean accepts(Report report) {
        Fragment fragment = report.getFragment();
        return !report.hasFragment()
                || (report.getIsPartial()
                        && fragment.getIndex() == KeyRangeSums.getNextFragmentIndex(fragment, getLastFragment()));
    }

    /** Returns the staged fragments that precede {@code report}, which must be accepted. */
    public List<Report> listPredecessors(Report report) {
        return report.getFragment().getIndex() == 0 ? List.of() : List.copyOf(reports);
    }

    public List<Report> getReports() {
        return reports;
    }

    public void setReports(List<Report> fragments) {
        sizeListener.accept(ShardQuota.getStagedSizeBytes(fragments) - ShardQuota.getStagedSizeBytes(reports));
        reports.clear();
        reports.addAll(fragments);
    }
}
