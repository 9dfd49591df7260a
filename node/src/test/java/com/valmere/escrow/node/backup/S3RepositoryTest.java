package com.valmere.escrow.node.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.hub.backup.BackupLocation;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3RepositoryTest {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(3);

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<Headers> requestHeaders = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    S3RepositoryTest() throws IOException {}

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    /** The first size fits the socket's buffers, and the second does not. */
    @ParameterizedTest
    @ValueSource(ints = {100, 32 << 20})
    @Timeout(value = 25, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStalledUploadIsRepeatedBeforeTheReadTimeout(int sizeBytes) throws IOException {
        S3Repository repository = openRepository("", exchange -> {
            if (requestHeaders.size() > 1) {
                acceptUpload(exchange);
            }
        });

        assertThat(repository.createIfAbsent("key", new byte[sizeBytes])).isTrue();
        assertThat(requestHeaders).hasSizeGreaterThan(1);
    }

    @Test
    void anUploadHasItsDigestAndTheSessionToken() throws IOException {
        openRepository("aws_session_token=token\n", S3RepositoryTest::acceptUpload)
                .createIfAbsent("key", "abc".getBytes(StandardCharsets.UTF_8));

        // The digest of "abc" in RFC 1321.
        assertThat(requestHeaders.getFirst().getFirst("Content-MD5")).isEqualTo("kAFQmDzST7DWlj99KOF/cg==");
        assertThat(requestHeaders.getFirst().getFirst("x-amz-security-token")).isEqualTo("token");
    }

    @Test
    void aCredentialFileWithSeveralProfilesIsRejected() throws IOException {
        S3Repository repository = openRepository(
                "[other]\naws_access_key_id=id2\naws_secret_access_key=secret2\n", S3RepositoryTest::acceptUpload);

        assertThatThrownBy(() -> repository.createIfAbsent("key", new byte[1]))
                .hasMessageContaining("only one aws_access_key_id");
        assertThat(requestHeaders).isEmpty();
    }

    private static void acceptUpload(HttpExchange exchange) throws IOException {
        exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
    }

    private S3Repository openRepository(String extraCredentialLines, HttpHandler handler) throws IOException {
        server.createContext("/escrow.backup.2027/", exchange -> {
            requestHeaders.add(exchange.getRequestHeaders());
            handler.handle(exchange);
        });
        server.start();
        Path credentialFile = Files.writeString(
                directory.resolve("credentials"),
                "aws_access_key_id=id\naws_secret_access_key=secret\n" + extraCredentialLines);
        String url = "s3://escrow.backup.2027/chain?endpoint=http://127.0.0.1:"
                + server.getAddress().getPort();
        return new S3Repository(
                new BackupLocation(url, credentialFile.toString()).getS3Address(), credentialFile, WRITE_TIMEOUT);
    }
}
