package com.valmere.escrow.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import com.valmere.escrow.runtime.http.HttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseCompressorTest {
    private static final byte[] BODY = IntStream.range(0, 200_000)
            .mapToObj(number -> "{\"position\":" + number + "}")
            .collect(Collectors.joining(","))
            .getBytes(StandardCharsets.UTF_8);
    private static final HttpResponse RESPONSE =
            new HttpResponse(200, HttpResponse.JSON, BODY, HttpResponse.COMPRESSIBLE_HEADERS);

    private Thread consumerThread;

    @ParameterizedTest
    @CsvSource({"gzip, gzip", "zstd, zstd", "'deflate, gzip, br, zstd', zstd", "'zstd;q=0, gzip', gzip"})
    void acceptedCodingIsAppliedOnAnotherThread(String acceptEncoding, String expectedCoding) throws Exception {
        HttpResponse response = compressResponse(acceptEncoding, RESPONSE);

        assertThat(response.headers()).isEqualTo(Map.of("Content-Encoding", expectedCoding, "Vary", "Accept-Encoding"));
        assertThat(response.body().length).isLessThan(BODY.length / 4);
        InputStream input = new ByteArrayInputStream(response.body());
        try (InputStream decoded =
                expectedCoding.equals("gzip") ? new GZIPInputStream(input) : new ZstdInputStream(input)) {
            assertThat(decoded.readAllBytes()).isEqualTo(BODY);
        }
        assertThat(consumerThread).isNotSameAs(Thread.currentThread());
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "gzip;q=0", "", "unknown", "gzip;q=x", ";;,="})
    void bodyIsUnchangedWithoutAnAcceptedCoding(String acceptEncoding) throws Exception {
        assertThat(compressResponse(acceptEncoding, RESPONSE)).isSameAs(RESPONSE);
    }

    @Test
    void otherResponsesAreUnchanged() throws Exception {
        HttpResponse response = new HttpResponse(200, HttpResponse.JSON, BODY, Map.of());

        assertThat(compressResponse("gzip", response)).isSameAs(response);
    }

    private HttpResponse compressResponse(String acceptEncoding, HttpResponse response) throws Exception {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        head.headers().set("Accept-Encoding", acceptEncoding);
        CompletableFuture<HttpResponse> result = new CompletableFuture<>();
        ResponseCompressor.compressResponse(head, response, encoded -> {
            consumerThread = Thread.currentThread();
            result.complete(encoded);
        });
        return result.get(1, TimeUnit.MINUTES);
    }
}
