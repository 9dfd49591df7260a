package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.replication.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Runs the ledger against model stores over a network that drops, duplicates and reorders, with any timeout. */
class RandomScheduleTest {
    private static final int SEED_COUNT = Integer.getInteger("ledger.seeds", 300);
    private static final int STEP_COUNT = 1_200;

    @Test
    void everyScheduleKeepsTheInvariantsAndConverges() throws IOException {
        int compensatedRunCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Schedule schedule = new Schedule(seed);
            try {
                schedule.run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
            compensatedRunCount += schedule.chain.getCompensations().isEmpty() ? 0 : 1;
        }
        assertThat(compensatedRunCount).isGreaterThan(SEED_COUNT / 10);
    }

    private static final class Schedule {
        final Random random;
        final ModelChain chain;
        final boolean hasCuts;
        final boolean hasCredits;
        final List<Long> keys = new ArrayList<>();
        final List<Object> network = new ArrayList<>();

        Schedule(int seed) {
            random = new Random(seed * 7_919L);
            chain = new ModelChain(random.nextInt(2, 8));
            hasCuts = random.nextInt(5) > 0;
            hasCredits = random.nextBoolean();
            keys.add(chain.addEvenlySplitItem(random.nextInt(60)));
            keys.add(Keys.ofAccount("1"));
            chain.importAccount(keys.getLast(), random.nextInt(60), 1);
        }

        void run() throws IOException {
            Snapshot snapshot = null;
            byte[] expectedSnapshot = null;
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep(chain.stores.get(random.nextInt(chain.stores.size())), keys.get(random.nextInt(keys.size())));
                keys.forEach(this::checkOversell);
                if (step == STEP_COUNT / 2) {
                    expectedSnapshot = ModelChain.serialize(chain.ledger.captureSnapshot());
                    snapshot = chain.ledger.captureSnapshot();
                    chain.followers.add(chain.restoreCopy());
                }
            }
            chain.runUntilConverged();
            chain.runUntilConverged();
            keys.forEach(this::checkConvergence);
            assertThat(ModelChain.serialize(snapshot))
                    .as("a snapshot is frozen")
                    .isEqualTo(expectedSnapshot);
            assertThat(ModelChain.serialize(chain.followers.getFirst().captureSnapshot()))
                    .as("a restored replica stays equal")
                    .isEqualTo(ModelChain.serialize(chain.ledger.captureSnapshot()));
        }

        void runStep(ModelStore store, long key) {
            int quantity = random.nextInt(1, 7);
            boolean isKnown = !Keys.isItem(key) || store.knowsItem(key);
            int draw = random.nextInt(1_000);
            if (draw < 100 && isKnown) {
                store.spendOrBorrow(key, quantity);
            } else if (draw < 110 && isKnown && hasCredits) {
                store.credit(key, quantity, Keys.isItem(key));
            } else if (draw >= 110 && draw < 115 && !Keys.isItem(key) && store.isPartitioned()) {
                store.overdraw(key, quantity);
            } else if (draw == 115) {
                keys.add(chain.importItem(random.nextInt(200)));
            } else if (draw > 115 && draw < 120 && Keys.isItem(key)) {
                chain.adjustStock(key, hasCredits ? random.nextInt(-20, 20) : -quantity, "key-" + random.nextInt());
            } else if (draw >= 120 && draw < 200 && hasCuts) {
                injectTimeout(store, draw % 8);
            } else if (draw >= 200 && draw < 230) {
                store.beginRecovery();
            } else if (draw >= 230 && draw < 250) {
                chain.applyTick();
            } else if (draw >= 250 && draw < 430 && !store.isPartitioned()) {
                network.add(store.createReport(random.nextInt(4) == 0 ? 2 : Integer.MAX_VALUE));
            } else if (draw >= 430 && draw < 600) {
                network.add(chain.createReply(store));
            } else if (draw >= 600 && !network.isEmpty()) {
                deliverMessage();
            }
        }

        void injectTimeout(ModelStore store, int kind) {
            switch (kind) {
                case 0 -> store.expireLease();
                case 1 -> chain.expireSession(store);
                default -> chain.allowReclaim(store);
            }
        }

        void deliverMessage() {
            int index = random.nextInt(network.size());
            Object message = random.nextInt(7) == 0 ? network.get(index) : network.remove(index);
            if (random.nextInt(10) == 0) {
                return;
            }
            if (message instanceof Report report) {
                assertThat(chain.mergeReport(report).getStatus()).isEqualTo(CommandResult.Status.STATUS_OK);
            } else if (message instanceof Reply reply) {
                chain.getStore(reply.getStore()).applyReply(reply);
            }
        }

        long getTrueBalance(long key) {
            long hubCredits = Keys.isItem(key)
                    ? chain.getItem(key).getImported() + chain.getItem(key).getAdjusted()
                    : chain.getBalance(key).getImported();
            return hubCredits
                    + chain.stores.stream()
                            .mapToLong(store -> store.balanceChanges.getOrDefault(key, 0L))
                            .sum();
        }

        void checkOversell(long key) {
            if (!hasCuts) {
                assertThat(getTrueBalance(key)).as("P2 while connected").isNotNegative();
            }
        }

        void checkConvergence(long key) {
            long balance = getTrueBalance(key);
            long slices = chain.stores.stream()
                    .mapToLong(store -> store.getSlice(key))
                    .sum();
            long compensated = chain.getCompensations().stream()
                    .filter(compensation -> compensation.getKey() == key)
                    .mapToLong(Compensation::getQuantity)
                    .sum();
            boolean isItem = Keys.isItem(key);
            assertThat(chain.stores).allMatch(store -> store.mode == SessionMode.SESSION_MODE_CONNECTED);
            assertThat(
                            isItem
                                    ? chain.getItem(key).getBalance()
                                    : chain.getBalance(key).getBalance())
                    .isEqualTo(balance);
            assertThat(
                            isItem
                                    ? chain.getItem(key).getHeld()
                                    : chain.getBalance(key).getHeld())
                    .isEqualTo(slices);
            assertThat(slices).isLessThanOrEqualTo(Math.max(0, balance));
            assertThat(compensated).isGreaterThanOrEqualTo(-balance);
            if (!hasCredits) {
                assertThat(compensated).isEqualTo(Math.max(0, -balance));
            }
            if (balance > 0) {
                assertThat(chain.sellUnits(chain.getStore(1), key, balance))
                        .as("no unit is stranded")
                        .isTrue();
            }
        }
    }
}
