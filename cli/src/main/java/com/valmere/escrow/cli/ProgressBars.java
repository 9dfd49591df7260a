package com.valmere.escrow.cli;

import java.io.Console;
import java.util.Optional;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error. They are drawn only on a terminal, so that logs and pipes stay clean. */
final class ProgressBars {
    static final long UNKNOWN_TOTAL = -1;

    private static final int UPDATE_INTERVAL_MS = 200;
    private static final int WIDTH = 79;

    private ProgressBars() {}

    static ProgressBar create(String taskName, long total, String unitName, long unitSize) {
        ProgressBarBuilder builder = new ProgressBarBuilder()
                .setTaskName(taskName)
                .setInitialMax(total)
                .setUnit(unitName, unitSize)
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(UPDATE_INTERVAL_MS);
        if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()) {
            builder.setConsumer(new DelegatingProgressBarConsumer(_ -> {}, WIDTH));
        }
        return builder.build();
    }
}
