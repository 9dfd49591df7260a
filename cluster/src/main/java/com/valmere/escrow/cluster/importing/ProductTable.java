package com.valmere.escrow.cluster.importing;

import com.valmere.escrow.cluster.SpreadsheetText;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Items with their chain-wide stock. */
final class ProductTable implements ImportTable {
    private static final Pattern STORE_COLUMN = Pattern.compile("store(id|no|nr|num|number|code)?");

    private record Product(String sku, String name, String unit, long stock) {}

    private record Occurrence(Product product, int extraFieldsHash, int lineNumber) {}

    private final List<Product> products = new ArrayList<>();
    private final Map<String, Occurrence> occurrencesByCanonicalSku = new HashMap<>();

    /** The second header is that of {@code export products}. */
    @Override
    public List<List<String>> listHeaders() {
        return List.of(List.of("sku", "name", "unit", "stock"), List.of("sku", "name", "unit", "on_hand"));
    }

    @Override
    public void checkHeader(CsvHeader header) {
        for (int index : header.extraFieldIndexes()) {
            String fieldName = header.fieldNames().get(index);
            if (STORE_COLUMN.matcher(fieldName).matches()) {
                throw new InvalidRowException(
                        header.lineNumber(),
                        String.valueOf(index + 1),
                        fieldName,
                        "the stock of a product file is chain-wide. Import each product once without this column, and"
                                + " then each store's stock with 'escrow import stock'.");
            }
        }
    }

    @Override
    public void addRow(CsvRow row) {
        String stockColumn = row.hasColumn("stock") ? "stock" : "on_hand";
        Product product = new Product(
                row.getSku("sku"), readName(row), readUnit(row), row.getInteger(stockColumn, 0, Limits.MAX_BALANCE));
        for (String sku : Skus.listLookupSkus(product.sku)) {
            Occurrence first = occurrencesByCanonicalSku.get(sku);
            if (first != null) {
                if (first.extraFieldsHash != row.hashExtraFields()
                        || !first.product.equals(
                                new Product(first.product.sku, product.name, product.unit, product.stock))) {
                    throw row.createConflictError("sku", first.lineNumber);
                }
                return;
            }
        }
        occurrencesByCanonicalSku.put(
                Skus.canonicalize(product.sku), new Occurrence(product, row.hashExtraFields(), row.getLineNumber()));
        products.add(product);
    }

    @Override
    public int getRowCount() {
        return products.size();
    }

    @Override
    public List<Record> listFirstRows(int limit) {
        return List.copyOf(products.subList(0, Math.min(limit, products.size())));
    }

    @Override
    public Stream<Record> streamPartition(int partition, int partitionCount) {
        return products.stream()
                .filter(product -> Skus.getShard(product.sku, partitionCount) == partition)
                .map(Record.class::cast);
    }

    private static String readName(CsvRow row) {
        // A cell may wrap over several lines.
        String name = SpreadsheetText.unprotectText(
                row.getText("name").replaceAll("\\p{Cntrl}+", " ").strip());
        if (name.length() > Limits.MAX_TEXT_LENGTH) {
            throw row.createError("name", "must have at most " + Limits.MAX_TEXT_LENGTH + " characters.");
        }
        return name;
    }

    private static String readUnit(CsvRow row) {
        return switch (row.getText("unit").toLowerCase(Locale.ROOT)) {
            case "each" -> "each";
            case "gram" -> "gram";
            default -> throw row.createError("unit", "must be each or gram.");
        };
    }
}
