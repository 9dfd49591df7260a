package com.valmere.escrow.admin.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProcessTableTest {
    /** The kernel frees a process's memory before it closes its files, which a large buffer makes observable. */
    @Test
    void aKilledProcessHasExitedOnlyOnceItsFilesAreClosed() throws IOException {
        Process process = new ProcessBuilder("sh", "-c", "exec dd if=/dev/zero bs=256M count=1 3<&0").start();
        assertThat(process.getInputStream().read()).isZero();
        assertThat(ProcessTable.hasExited(process.toHandle())).isFalse();
        process.getOutputStream().write(1);

        process.toHandle().destroyForcibly();
        while (!ProcessTable.hasExited(process.toHandle())) {
            Thread.onSpinWait();
        }

        assertThatIOException().as("a write to the process's pipe").isThrownBy(process.getOutputStream()::flush);
    }
}
