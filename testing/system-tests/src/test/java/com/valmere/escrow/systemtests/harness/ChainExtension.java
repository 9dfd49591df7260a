package com.valmere.escrow.systemtests.harness;

import com.valmere.escrow.runtime.Timeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Passes a running {@link TestChain} to a test method and its {@code @BeforeEach} methods.
 *
 * <p>Starting a chain costs more than most tests, so a chain is reused, by one test at a time. A test may cut links and
 * stop nodes: the chain is whole and connected again before the next one. It has the data of earlier tests, so a test
 * creates its own items, accounts and tills. A test that changes anything else is annotated {@link DedicatedChain}.
 *
 * <p>A chain in which a test failed is never reused, and its logs are kept in {@code target/chain-logs}.
 */
public final class ChainExtension implements ParameterResolver, AfterEachCallback {
    private static final Namespace NAMESPACE = Namespace.create(ChainExtension.class);
    private static final String LEASE_KEY = "lease";

    /** JUnit closes a stored value only if it is itself closeable, which a lease is not. */
    private record Lease(TestChain chain, boolean isShared) {}

    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
        return parameter.getParameter().getType() == TestChain.class;
    }

    @Override
    public TestChain resolveParameter(ParameterContext parameter, ExtensionContext context) {
        return context.getStore(NAMESPACE)
                .computeIfAbsent(LEASE_KEY, _ -> acquireChain(context), Lease.class)
                .chain();
    }

    @Override
    public void afterEach(ExtensionContext context) throws IOException {
        Lease lease = context.getStore(NAMESPACE).remove(LEASE_KEY, Lease.class);
        if (lease == null) {
            return;
        }
        boolean isReusable = false;
        boolean hasPassed = false;
        try {
            if (context.getExecutionException().isEmpty()) {
                if (lease.isShared) {
                    lease.chain.restoreAll();
                }
                isReusable = lease.isShared;
                hasPassed = true;
            }
        } finally {
            if (!hasPassed) {
                lease.chain.saveLogs(context.getRequiredTestClass().getSimpleName() + "."
                        + context.getRequiredTestMethod().getName());
            }
            if (isReusable) {
                getPool(context).addChain(lease.chain);
            } else {
                lease.chain.close();
            }
        }
    }

    private static Lease acquireChain(ExtensionContext context) {
        DedicatedChain options = context.getRequiredTestMethod().getAnnotation(DedicatedChain.class);
        try {
            if (options != null) {
                ChainLimit.DEDICATED.acquirePermit(context);
                return new Lease(
                        TestChain.start(options.storeCount(), options.hasStoreProxies(), getTimeouts(options)), false);
            }
            ChainLimit.SHARED.acquirePermit(context);
            Optional<TestChain> idleChain = getPool(context).pollChain();
            return new Lease(
                    idleChain.isPresent()
                            ? idleChain.get()
                            : TestChain.start(TestChain.SHARED_STORE_COUNT, false, Timeouts.DEFAULT),
                    true);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Timeouts getTimeouts(DedicatedChain options) {
        Timeouts defaults = Timeouts.DEFAULT;
        return new Timeouts(
                defaults.reportIntervalMs(),
                defaults.leaseMs(),
                options.hasSessionTimeout()
                        ? defaults.sessionTimeoutMs()
                        : Duration.ofDays(1).toMillis(),
                defaults.reclaimDelayMs(),
                options.hasLongBorrowTimeout() ? defaults.leaseMs() : defaults.borrowTimeoutMs());
    }

    private static ChainPool getPool(ExtensionContext context) {
        return context.getRoot()
                .getStore(NAMESPACE)
                .computeIfAbsent(ChainPool.class, _ -> new ChainPool(), ChainPool.class);
    }

    private static final class ChainPool implements AutoCloseable {
        private final List<TestChain> idleChains = new ArrayList<>();

        synchronized Optional<TestChain> pollChain() {
            return idleChains.isEmpty() ? Optional.empty() : Optional.of(idleChains.removeLast());
        }

        synchronized void addChain(TestChain chain) {
            idleChains.add(chain);
        }

        @Override
        public synchronized void close() {
            idleChains.forEach(TestChain::close);
        }
    }
}
