package com.valmere.escrow.bench.emulation;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.HubApi;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One of the processes that share the emulated stores of a run. They synchronize through the ledger: at a barrier, each
 * imports one account and waits for the account count to show all of them.
 */
public final class Drivers {
    private static final long FIRST_BARRIER_ACCOUNT = 9_000_000_000L;
    private static final Duration BARRIER_TIMEOUT = Duration.ofHours(1);

    private final int number;
    private final int count;
    private int barrierCount;

    /** @param number of this driver, from 1 to {@code count} */
    public Drivers(int number, int count) {
        if (number < 1 || number > count) {
            throw new CommandException("the driver's number must be from 1 to " + count + ", got: " + number);
        }
        this.number = number;
        this.count = count;
    }

    /** Returns whether this driver imports the catalog, kills the leader and runs the audit. */
    public boolean isFirst() {
        return number == 1;
    }

    public List<Integer> listOwnStores(int storeCount) {
        return IntStream.iterate(number, store -> store <= storeCount, store -> store + count)
                .boxed()
                .toList();
    }

    /** Returns once all drivers have called it, and the traffic's {@code accountCount} accounts are imported. */
    public void awaitBarrier(HubApi hub, int accountCount) {
        sumAtBarrier(hub, accountCount, 0);
    }

    /** Like {@link #awaitBarrier}, and returns the sum of all drivers' {@code value}. */
    public long sumAtBarrier(HubApi hub, int accountCount, long value) {
        long firstAccount = FIRST_BARRIER_ACCOUNT + (long) barrierCount * count;
        barrierCount++;
        Map<String, Object> row = Map.of("account", Long.toString(firstAccount + number - 1), "points", value);
        hub.execute(Call.ofJson("POST", "/v1/imports/accounts", Map.of("rows", List.of(row))));
        int expectedCount = accountCount + barrierCount * count;
        Call summary = Call.ofGet("/v1/summary");
        if (!hub.waitUntil(
                BARRIER_TIMEOUT,
                () -> hub.execute(summary).required("account_count").asInt() >= expectedCount)) {
            throw new CommandException("not all " + count + " drivers reached barrier " + barrierCount);
        }
        return LongStream.range(firstAccount, firstAccount + count)
                .map(account -> hub.execute(Call.ofGet("/v1/accounts/" + account))
                        .required("balance")
                        .asLong())
                .sum();
    }
}
