package com.valmere.escrow.hub.backup;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a repository is. An invalid value causes an {@link IllegalArgumentException}.
 *
 * @param url {@code file:PATH}, or {@code s3://BUCKET/PREFIX?endpoint=URL&region=REGION}
 * @param credentialFile holds the access key of an S3 repository
 * @param chainId labels a new repository, and must match the label of an existing one. A hub cannot compute it.
 */
public record BackupLocation(
        String url,
        @Nullable String credentialFile,
        @Nullable String chainId) {
    private static final String FILE_SCHEME = "file:";
    private static final String S3_SCHEME = "s3://";
    private static final String DEFAULT_REGION = "us-east-1";

    /** @param prefix empty, or ends with a slash */
    public record S3Address(URI endpoint, String region, String bucket, String prefix) {}

    public BackupLocation {
        if (url.startsWith(S3_SCHEME)) {
            parseS3Address(url);
            if (credentialFile == null) {
                throw new IllegalArgumentException("an s3: backup URL needs a credential file");
            }
        } else if (!url.matches(FILE_SCHEME + "(?!//[^/]).+")) {
            throw new IllegalArgumentException(
                    "the backup URL must be file:PATH or s3://BUCKET/PREFIX?endpoint=URL, got: " + url);
        } else if (credentialFile != null) {
            throw new IllegalArgumentException("a file: backup URL takes no credential file");
        }
    }

    public BackupLocation(String url, @Nullable String credentialFile) {
        this(url, credentialFile, null);
    }

    /** Validates the arguments, and resolves their relative paths against {@code baseDirectory}. */
    public static BackupLocation parse(String url, @Nullable String credentialFile, Path baseDirectory) {
        return new BackupLocation(url, credentialFile).resolvePaths(baseDirectory);
    }

    public BackupLocation withChainId(@Nullable String newChainId) {
        return new BackupLocation(url, credentialFile, newChainId);
    }

    public BackupLocation resolvePaths(Path baseDirectory) {
        Path base = baseDirectory.toAbsolutePath();
        return credentialFile == null
                ? new BackupLocation(FILE_SCHEME + base.resolve(getDirectory()).normalize(), null, chainId)
                : new BackupLocation(
                        url, base.resolve(credentialFile).normalize().toString(), chainId);
    }

    public boolean isDirectory() {
        return url.startsWith(FILE_SCHEME);
    }

    public boolean hasRelativePath() {
        return !(credentialFile == null ? getDirectory() : Path.of(credentialFile)).isAbsolute();
    }

    public Path getDirectory() {
        return Path.of(url.substring(FILE_SCHEME.length()));
    }

    public S3Address getS3Address() {
        return parseS3Address(url);
    }

    private static S3Address parseS3Address(String url) {
        try {
            URI uri = new URI(url);
            Map<String, String> parameters = parseParameters(uri.getQuery());
            URI endpoint = new URI(parameters.getOrDefault("endpoint", ""));
            if (uri.getUserInfo() != null || endpoint.getUserInfo() != null) {
                throw new IllegalArgumentException("the backup URL must not hold credentials; use a credential file");
            }
            if (uri.getAuthority() == null
                    || !uri.getAuthority().matches("[\\w.-]+")
                    || endpoint.getHost() == null
                    || !("" + endpoint.getScheme()).matches("https?")) {
                throw new IllegalArgumentException(
                        "an S3 backup URL looks like s3://BUCKET/PREFIX?endpoint=https://HOST, got: " + url);
            }
            String prefix = uri.getPath().replaceAll("^/+|/+$", "");
            return new S3Address(
                    endpoint,
                    parameters.getOrDefault("region", DEFAULT_REGION),
                    uri.getAuthority(),
                    prefix.isEmpty() ? "" : prefix + "/");
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("the backup URL is malformed: " + e.getReason(), e);
        }
    }

    private static Map<String, String> parseParameters(@Nullable String query) {
        Map<String, String> parameters = new HashMap<>();
        for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (!Set.of("endpoint", "region").contains(parts[0]) || parts.length < 2 || parts[1].isEmpty()) {
                throw new IllegalArgumentException(
                        "the backup URL takes values for endpoint and region, got the parameter: " + parts[0]);
            }
            parameters.put(parts[0], parts[1]);
        }
        return parameters;
    }
}
