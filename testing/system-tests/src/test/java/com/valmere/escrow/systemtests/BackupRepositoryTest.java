package com.valmere.escrow.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import com.valmere.escrow.node.backup.Repositories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The contract of a {@link BackupRepository}, for a directory and for a real S3 server. */
class BackupRepositoryTest {
    private static BackupRepository openRepository(BackupLocation location) {
        return new Repositories().openRepository(location);
    }

    abstract static class Contract {
        BackupRepository repository;

        abstract BackupLocation createLocation();

        int getRaceCount() {
            return 100;
        }

        @BeforeEach
        void createRepository() throws IOException {
            repository = openRepository(createLocation());
            assertThat(repository.createIfAbsent(VerifiedRepository.HEADER_KEY, new byte[1]))
                    .isTrue();
        }

        @Test
        void anObjectIsNeverReplaced() throws IOException {
            byte[] content = new byte[5 << 20];
            new Random(1).nextBytes(content);

            assertThat(repository.read("a/b")).isNull();
            assertThat(repository.createIfAbsent("a/b", content)).isTrue();
            assertThat(repository.createIfAbsent("a/b", new byte[1])).isFalse();
            assertThat(repository.read("a/b")).isEqualTo(content);

            repository.delete("a/b");
            repository.delete("a/b");
            assertThat(repository.read("a/b")).isNull();
        }

        @Test
        void oneOfConcurrentCreationsSucceeds() throws Exception {
            try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
                for (int round = 0; round < getRaceCount(); round++) {
                    String key = "race/" + round;
                    List<Future<String>> results = executor.invokeAll(IntStream.range(0, 8)
                            .mapToObj(writer -> (Callable<String>) () ->
                                    repository.createIfAbsent(key, ("w" + writer).getBytes(UTF_8)) ? "w" + writer : "")
                            .toList());

                    assertThat(results.stream().map(Future::resultNow).filter(writer -> !writer.isEmpty()))
                            .containsExactly(new String(repository.read(key), UTF_8));
                }
            }
        }

        @Test
        void aListingIsSortedAndStartsAfterAKey() throws IOException {
            List<String> keys = List.of("s-1/log/01/1", "s-1/log/01/2", "s-1/log/02/0", "s-1/log/10/0");
            for (String key : keys.reversed()) {
                repository.createIfAbsent(key, new byte[1]);
            }
            repository.createIfAbsent("s-10/log/01/1", new byte[1]);

            assertThat(repository.list("s-1/")).isEqualTo(keys);
            assertThat(repository.list("s-1/log/", keys.getFirst())).isEqualTo(keys.subList(1, 4));
            assertThat(repository.list("s-1/log/", "s-1/log/01/9")).isEqualTo(keys.subList(2, 4));
            assertThat(repository.list("s-1/log/", keys.getLast())).isEmpty();
            assertThat(repository.list("s-2/")).isEmpty();
        }

        @Test
        void aListingHasMoreThanOnePage() throws IOException {
            List<String> keys =
                    IntStream.range(1_000, 2_100).mapToObj(i -> "many/" + i).toList();
            for (String key : keys) {
                repository.createIfAbsent(key, new byte[1]);
            }

            assertThat(repository.list("many/")).isEqualTo(keys);
        }
    }

    @Nested
    class Directory extends Contract {
        @TempDir
        Path directory;

        @Override
        BackupLocation createLocation() {
            return BackupLocation.parse("file:backup", null, directory);
        }

        @Test
        void anEmptyMountPointIsNotFilled() throws IOException {
            Files.move(directory.resolve("backup"), directory.resolve("unmounted"));
            Files.createDirectory(directory.resolve("backup"));

            assertThatThrownBy(() -> repository.createIfAbsent("shard-1/log/1", new byte[1]))
                    .hasMessageContaining("holds no backup repository");
            assertThat(directory.resolve("backup")).isEmptyDirectory();
        }
    }

    @Nested
    class S3 extends Contract {
        @TempDir
        static Path directory;

        private static SeaweedServer server;

        @BeforeAll
        static void startServer() throws Exception {
            server = new SeaweedServer(directory);
        }

        @AfterAll
        static void stopServer() {
            if (server != null) {
                server.close();
            }
        }

        @Override
        BackupLocation createLocation() {
            return server.getLocation("chains/" + UUID.randomUUID());
        }

        /** The server lets the losers of a race through at about one a second. */
        @Override
        int getRaceCount() {
            return 3;
        }

        @Test
        void aWrongCredentialIsAnErrorThatOmitsIt() throws IOException {
            Path file = directory.resolve("wrong-credentials");
            BackupRepository denied =
                    openRepository(new BackupLocation(createLocation().url(), file.toString()));
            assertThatThrownBy(() -> denied.read("a")).hasMessageContaining("cannot read the credential file");

            Files.writeString(file, "hunter2\n");
            assertThatThrownBy(() -> denied.read("a"))
                    .hasMessageContaining("must have the lines")
                    .hasMessageNotContaining("hunter2");

            Files.writeString(file, "aws_access_key_id=test-key\naws_secret_access_key=hunter2\n");
            assertThatThrownBy(() -> denied.createIfAbsent("a", new byte[1]))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("403")
                    .hasMessageNotContaining("hunter2");
        }
    }
}
