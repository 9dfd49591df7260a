package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupLocationTest {
    @ParameterizedTest
    @CsvSource({"file:backup, file:/chain/backup", "file:../b, file:/b", "file:///mnt/b, file:/mnt/b"})
    void aPathIsResolved(String url, String expectedUrl) {
        assertThat(BackupLocation.parse(url, null, Path.of("/chain")).url()).isEqualTo(expectedUrl);
    }

    @Test
    void anS3UrlHasABucketAPrefixAndAnEndpoint() {
        BackupLocation location = BackupLocation.parse(
                "s3://bucket/a/b/?endpoint=https://s3.test:9000&region=eu-west-1", "key", Path.of("/chain"));

        assertThat(location.credentialFile()).isEqualTo("/chain/key");
        assertThat(location.getS3Address())
                .isEqualTo(new BackupLocation.S3Address(
                        URI.create("https://s3.test:9000"), "eu-west-1", "bucket", "a/b/"));
    }

    @ParameterizedTest
    @CsvSource({
        "/mnt/backup,, must be file:PATH",
        "file:,, must be file:PATH",
        "file://host/backup,, must be file:PATH",
        "file:/backup, key, takes no credential file",
        "s3://bucket/a, key, looks like",
        "s3://bucket?endpoint=ftp://s3.test, key, looks like",
        "s3://bucket?endpoint=https://s3.test,, needs a credential file",
        "s3://bucket?endpoint=https://s3.test&secret=1, key, got the parameter: secret",
        "s3://id:secret@bucket?endpoint=https://s3.test, key, must not hold credentials"
    })
    void anInvalidLocationIsRefused(String url, String credentialFile, String expectedMessage) {
        assertThatThrownBy(() -> new BackupLocation(url, credentialFile))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
