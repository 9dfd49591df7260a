package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.valmere.escrow.store.link.CursorVerifier;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class DivergenceLogTest {
    @Test
    void logsADivergenceOnceAndOnlyIfItCommits() {
        assertThat(countLoggedErrors(false)).isZero();
        assertThat(countLoggedErrors(true)).isOne();
    }

    /** Answers a leader with a cursor beyond its log. Unless {@code hasQuorum}, its followers crash before the reply arrives. */
    private static long countLoggedErrors(boolean hasQuorum) {
        StoreFixture store = new StoreFixture();
        store.cutLink();
        store.waitForPartition();
        ScriptedShard shard = store.hubs.shards.getFirst();
        shard.cursor += 1_000;
        shard.receivedReportCount = 0;
        Logger logger = (Logger) LoggerFactory.getLogger(CursorVerifier.class);
        Level previousLevel = logger.getLevel();
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.addAppender(appender);
        logger.setLevel(Level.ERROR);
        try {
            store.simulator.getNetwork().healAll();
            store.simulator.runUntil(() -> shard.receivedReportCount > 0);
            if (!hasQuorum) {
                store.getFollowers().forEach(node -> store.getHost(node).crash());
            }
            store.simulator.runFor(10_000);
            return appender.list.size();
        } finally {
            logger.detachAppender(appender);
            logger.setLevel(previousLevel);
        }
    }
}
