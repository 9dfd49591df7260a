package com.valmere.escrow.node.backup;

import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupRepository;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Keeps the objects in a bucket of a server that implements {@code If-None-Match}. It contacts only the URL's endpoint, and takes
 * no credential, region or proxy from the environment.
 */
final class S3Repository implements BackupRepository {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    /** Ends a transfer that never stalls for one of the other timeouts. It allows 8 MiB at 112 kbit/s. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(10);

    private static final int MAX_CONNECTION_COUNT = 256;
    private static final int CONFLICT = 409;
    private static final int PRECONDITION_FAILED = 412;

    private final BackupLocation.S3Address address;
    private final S3Client client;

    S3Repository(BackupLocation.S3Address address, Path credentialFile) {
        this(address, credentialFile, WRITE_TIMEOUT);
    }

    S3Repository(BackupLocation.S3Address address, Path credentialFile, Duration writeTimeout) {
        this.address = address;
        // HttpURLConnection cannot abort a blocked TLS write, and uses the JVM's proxy.
        SdkHttpClient httpClient = Apache5HttpClient.builder()
                .socketTimeout(READ_TIMEOUT)
                .maxConnections(MAX_CONNECTION_COUNT)
                .proxyConfiguration(ProxyConfiguration.builder()
                        .useSystemPropertyValues(false)
                        .useEnvironmentVariableValues(false)
                        .build())
                .build();
        this.client = S3Client.builder()
                .endpointOverride(address.endpoint())
                .region(Region.of(address.region()))
                .credentialsProvider(() -> readCredentials(credentialFile))
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .forcePathStyle(true)
                // Each object has its own checksum, and many compatible servers lack these extensions.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .httpClient(new WriteTimeoutHttpClient(httpClient, writeTimeout))
                .overrideConfiguration(configuration -> configuration
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT)
                        // S3 answers a conditional write that overlaps another with 409, and a repeat with its outcome.
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .circuitBreakerEnabled(false)
                                .retryOnException(
                                        failure -> failure instanceof S3Exception e && e.statusCode() == CONFLICT)
                                .build())
                        .defaultProfileFile(ProfileFile.aggregator().build()))
                .build();
    }

    /** May also return false for its own object, if the client has repeated a request whose response was lost. */
    @Override
    public boolean createIfAbsent(String key, byte[] content) throws IOException {
        return call("write", key, () -> {
            try {
                client.putObject(
                        request -> request.bucket(address.bucket())
                                .key(address.prefix() + key)
                                // A bucket with Object Lock requires it.
                                .contentMD5(Md5Utils.md5AsBase64(content))
                                .ifNoneMatch("*"),
                        RequestBody.fromBytes(content));
                return true;
            } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                    throw e;
                }
                return false;
            }
        });
    }

    @Override
    public byte @Nullable [] read(String key) throws IOException {
        try {
            return client.getObjectAsBytes(
                            request -> request.bucket(address.bucket()).key(address.prefix() + key))
                    .asByteArrayUnsafe();
        } catch (NoSuchKeyException _) {
            return null;
        } catch (SdkException | UncheckedIOException e) {
            throw describeFailure("read", key, e);
        }
    }

    @Override
    public List<String> list(String prefix, String startAfter) throws IOException {
        return call(
                "list",
                prefix,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(address.bucket())
                                .prefix(address.prefix() + prefix)
                                .startAfter(startAfter.isEmpty() ? null : address.prefix() + startAfter))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(address.prefix().length()))
                        .sorted()
                        .toList());
    }

    @Override
    public void delete(String key) throws IOException {
        call(
                "delete",
                key,
                () -> client.deleteObject(
                        request -> request.bucket(address.bucket()).key(address.prefix() + key)));
    }

    private <T> T call(String action, String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException e) {
            throw describeFailure(action, key, e);
        }
    }

    private IOException describeFailure(String action, String key, RuntimeException cause) {
        return new IOException(
                "cannot " + action + " s3://" + address.bucket() + "/" + address.prefix() + key + ": "
                        + cause.getMessage(),
                cause);
    }

    /** Runs for each request, so a new key needs no restart. No message quotes the file's content. */
    private static AwsCredentials readCredentials(Path file) {
        Properties properties = new Properties();
        String text;
        try {
            text = Files.readString(file);
            properties.load(new StringReader(text));
        } catch (IOException | IllegalArgumentException e) {
            throw SdkException.create(
                    "cannot read the credential file " + file + ": "
                            + e.getClass().getSimpleName(),
                    null);
        }
        // Properties would ignore the sections of a file with several profiles, and mix their keys.
        if (text.lines()
                        .filter(line -> line.strip().startsWith("aws_access_key_id"))
                        .count()
                > 1) {
            throw SdkException.create(file + " must have only one aws_access_key_id; profiles are not supported", null);
        }
        String keyId = properties.getProperty("aws_access_key_id", "").strip();
        String secret = properties.getProperty("aws_secret_access_key", "").strip();
        if (keyId.isEmpty() || secret.isEmpty()) {
            throw SdkException.create(
                    file + " must have the lines aws_access_key_id=ID and aws_secret_access_key=SECRET", null);
        }
        String sessionToken = properties.getProperty("aws_session_token", "").strip();
        return sessionToken.isEmpty()
                ? AwsBasicCredentials.create(keyId, secret)
                : AwsSessionCredentials.create(keyId, secret, sessionToken);
    }
}
