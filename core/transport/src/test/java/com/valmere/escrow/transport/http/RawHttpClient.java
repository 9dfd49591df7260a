package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.http.Json;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.TreeMap;

/** Writes exactly the bytes that it is given, so that a test can send what a library would refuse to. */
final class RawHttpClient implements AutoCloseable {
    record Response(int status, Map<String, String> headers, String body) {
        String getProblemCode() {
            return Json.MAPPER.readTree(body).path("code").asString();
        }
    }

    private final Socket socket;
    private final InputStream input;

    RawHttpClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(60_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Sends {@code text} with CRLF for each LF. */
    RawHttpClient send(String text) throws IOException {
        socket.getOutputStream().write(text.replace("\n", "\r\n").getBytes(StandardCharsets.ISO_8859_1));
        return this;
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    Response readResponse() throws IOException {
        int status = Integer.parseInt(readLine().split(" ", -1)[1]);
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] field = line.split(": ", 2);
            headers.put(field[0], field[1]);
        }
        byte[] body = input.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0")));
        return new Response(status, headers, new String(body, StandardCharsets.UTF_8));
    }

    String readUntilClosed() throws IOException {
        return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the connection closed in mid-response");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
