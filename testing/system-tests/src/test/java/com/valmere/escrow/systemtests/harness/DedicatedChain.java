package com.valmere.escrow.systemtests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Makes {@link ChainExtension} start a new chain for this test, and delete it afterwards. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
public @interface DedicatedChain {
    int storeCount() default 1;

    /** Whether the links inside each store can be cut too. */
    boolean hasStoreProxies() default false;

    /** Whether the hubs end the session of a silent store. If not, whatever waits for it waits until its link heals. */
    boolean hasSessionTimeout() default true;

    /** Whether a sale waits for a borrow as long as a lease lasts. Use it on a link whose round trip is near the default. */
    boolean hasLongBorrowTimeout() default false;
}
