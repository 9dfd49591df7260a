package com.valmere.escrow.systemtests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Marks a test or a class that starts nodes without a {@link TestChain}, for the {@link ChainLimit}. A class has one
 * permit, so if its tests run concurrently, mark each of them instead.
 */
@Target({ElementType.METHOD, ElementType.TYPE})
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(StartsChain.PermitExtension.class)
public @interface StartsChain {
    final class PermitExtension implements BeforeAllCallback, BeforeEachCallback {
        @Override
        public void beforeAll(ExtensionContext context) {
            ChainLimit.DEDICATED.acquirePermit(context);
        }

        @Override
        public void beforeEach(ExtensionContext context) {
            if (!context.getRequiredTestClass().isAnnotationPresent(StartsChain.class)) {
                ChainLimit.DEDICATED.acquirePermit(context);
            }
        }
    }
}
