package com.valmere.escrow.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.valmere.escrow.hub.backup.BackupRepository;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReadAheadRepositoryTest {
    private final BackupRepository repository = new ReadAheadRepository(new DirectoryRepository(Path.of("unused")));

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWindowOfReadsRunsAtOnce() throws IOException {
        Phaser window = new Phaser(ReadAheadRepository.WINDOW_SIZE);
        AtomicInteger readCount = new AtomicInteger();
        BackupRepository.Results<Integer> results =
                repository.readAll(IntStream.range(0, 1_000).boxed().toList(), name -> {
                    readCount.incrementAndGet();
                    window.arriveAndAwaitAdvance();
                    return name;
                });

        assertThat(results.takeNext()).isZero();
        assertThat(readCount).hasValue(ReadAheadRepository.WINDOW_SIZE);
    }

    @Test
    void resultsAndFailuresKeepTheirOrder() throws IOException {
        BackupRepository.Results<String> results = repository.readAll(List.of("first", "damaged", "last"), name -> {
            if (name.equals("damaged")) {
                throw new IOException(name);
            }
            return name;
        });

        assertThat(results.takeNext()).isEqualTo("first");
        assertThatIOException().isThrownBy(results::takeNext).withMessage("damaged");
        assertThat(results.takeNext()).isEqualTo("last");
    }
}
