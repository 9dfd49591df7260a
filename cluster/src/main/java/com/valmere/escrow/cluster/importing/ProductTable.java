package com.valmere.escrow.cluster.importing;

import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Items with their chain-wide stock. */
final class ProductTable implements ImportTable {
    private record Product(String sku, String name, String unit, long stock) {}

    private record Occurrence(Product product, long lineNumber) {}

    private final List<Product> products = new ArrayList<>();
    private final Map<String, Occurrence> occurrencesByCanonicalSku = new HashMap<>();

    @Override
    public List<String> getColumns() {
        return List.of("sku", "name", "unit", "stock");
    }

    @Override
    public boolean addRow(CsvRow row) {
        Product product = new Product(
                row.getSku("sku"), readName(row), readUnit(row), row.getInteger("stock", 0, Limits.MAX_BALANCE));
        Occurrence first = occurrencesByCanonicalSku.putIfAbsent(
                Skus.canonicalize(product.sku), new Occurrence(product, row.getLineNumber()));
        if (first == null) {
            return products.add(product);
        }
        if (!first.product.equals(new Product(first.product.sku, product.name, product.unit, product.stock))) {
            throw row.createConflictError("sku", first.lineNumber);
        }
        return false;
    }

    @Override
    public int getRowCount() {
        return products.size();
    }

    @Override
    public Record getRow(int rowIndex) {
        return products.get(rowIndex);
    }

    @Override
    public int getShard(int rowIndex, int shardCount) {
        return Skus.getShard(products.get(rowIndex).sku, shardCount);
    }

    private static String readName(CsvRow row) {
        // A cell may wrap over several lines.
        String name = row.getText("name").replaceAll("\\p{Cntrl}+", " ").strip();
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
