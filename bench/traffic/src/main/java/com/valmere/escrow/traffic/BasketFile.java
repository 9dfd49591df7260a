package com.valmere.escrow.traffic;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Skus;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Parses a file with one basket a row. Under the header {@code store,account,lines}, a row's lines are
 * {@code sku:quantity} pairs separated by spaces. Without it, the file is one store's, and a row is comma-separated skus
 * of one unit each.
 */
public final class BasketFile {
    private static final String HEADER = "store,account,lines";
    private static final Pattern LINE_PATTERN = Pattern.compile("(.+):([1-9]\\d{0,5})");

    private final List<String> skus = new ArrayList<>();
    private final Map<String, Integer> indexOfSku = new HashMap<>();
    private final Map<String, Integer> indexOfAccount = new HashMap<>();
    private final Map<String, List<BasketHistory.Basket>> basketsByStore = new LinkedHashMap<>();

    private BasketFile() {}

    /**
     * Reads {@code file}, which is gzipped if its name ends in {@code .gz}.
     *
     * @throws IllegalArgumentException if a row is invalid, or there is no basket
     */
    public static BasketHistory readHistory(Path file) throws IOException {
        try (InputStream raw = Files.newInputStream(file);
                InputStream input = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw;
                Reader reader = new InputStreamReader(input, StandardCharsets.UTF_8.newDecoder())) {
            return parseRows(reader.readAllAsString().lines().toList());
        }
    }

    static BasketHistory parseRows(List<String> rows) {
        BasketFile parser = new BasketFile();
        boolean hasHeader =
                !rows.isEmpty() && String.join(",", splitCells(rows.getFirst())).equals(HEADER);
        for (int index = hasHeader ? 1 : 0; index < rows.size(); index++) {
            List<String> cells = splitCells(rows.get(index));
            try {
                if (cells.stream().allMatch(String::isEmpty)) {
                    continue;
                }
                if (hasHeader) {
                    parser.parseStoreRow(cells);
                } else {
                    parser.parseSkuRow(cells);
                }
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        if (parser.basketsByStore.isEmpty()) {
            throw new IllegalArgumentException("the file has no basket");
        }
        return new BasketHistory(
                parser.skus, parser.indexOfAccount.size(), List.copyOf(parser.basketsByStore.values()));
    }

    private static List<String> splitCells(String row) {
        return Stream.of(row.replace("\uFEFF", "").split(",", -1))
                .map(String::strip)
                .toList();
    }

    private void parseStoreRow(List<String> cells) {
        if (cells.size() != 3) {
            throw new IllegalArgumentException("expected the 3 columns " + HEADER + ", got " + cells.size());
        }
        Map<Integer, Long> quantities = new LinkedHashMap<>();
        for (String pair : cells.get(2).split("\\s+", -1)) {
            Matcher matcher = LINE_PATTERN.matcher(pair);
            if (!matcher.matches()) {
                throw new IllegalArgumentException(
                        "expected sku:quantity with a quantity from 1 to 999999, got '" + pair + "'");
            }
            quantities.merge(registerSku(matcher.group(1)), Long.valueOf(matcher.group(2)), Long::sum);
        }
        int accountIndex = cells.get(1).isEmpty()
                ? BasketHistory.Basket.NO_ACCOUNT
                : indexOfAccount.computeIfAbsent(cells.get(1), _ -> indexOfAccount.size());
        addBasket(cells.getFirst(), accountIndex, quantities);
    }

    private void parseSkuRow(List<String> cells) {
        Map<Integer, Long> quantities = new LinkedHashMap<>();
        cells.stream().filter(sku -> !sku.isEmpty()).forEach(sku -> quantities.merge(registerSku(sku), 1L, Long::sum));
        addBasket("", BasketHistory.Basket.NO_ACCOUNT, quantities);
    }

    private int registerSku(String sku) {
        if (sku.length() > Skus.MAX_LENGTH) {
            throw new IllegalArgumentException("a name has more than " + Skus.MAX_LENGTH + " characters: " + sku);
        }
        int index = indexOfSku.computeIfAbsent(Skus.canonicalize(sku), _ -> skus.size());
        if (index == skus.size()) {
            skus.add(sku);
        }
        return index;
    }

    private void addBasket(String store, int accountIndex, Map<Integer, Long> quantities) {
        if (quantities.size() > Limits.MAX_LINE_COUNT) {
            throw new IllegalArgumentException("a basket has more than " + Limits.MAX_LINE_COUNT + " items");
        }
        List<Line> lines = quantities.entrySet().stream()
                .map(entry -> new Line(entry.getKey(), entry.getValue(), Line.NO_PRICE))
                .toList();
        basketsByStore
                .computeIfAbsent(store, _ -> new ArrayList<>())
                .add(new BasketHistory.Basket(accountIndex, lines));
    }
}
