package com.valmere.escrow.systemtests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Marks a test that starts nodes without a {@link TestChain}, so that it counts towards the {@link ChainLimit}. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(StartsChain.PermitExtension.class)
public @interface StartsChain {
    final class PermitExtension implements BeforeEachCallback {
        @Override
        public void beforeEach(ExtensionContext context) {
            ChainLimit.DEDICATED.acquirePermit(context);
        }
    }
}
