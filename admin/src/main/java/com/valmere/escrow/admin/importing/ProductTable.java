package com.valmere.escrow.admin.importing;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.admin.SpreadsheetText;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Items with their chain-wide stock. */
final class ProductTable implements ImportTable {
    private static final Pattern STORE_COLUMN = Pattern.compile("store(id|no|nr|num|number|code)?");

    /** Columns that {@code export products} writes, and that a product list from elsewhere lacks. */
    private static final List<String> EXPORT_FIELD_NAMES = List.of("onhand", "held", "compensated");

    private record Product(
            String sku,
            String name,
            String unit,
            long stock,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean verbatim) {
        Product withVerbatimSku() {
            return new Product(sku, name, unit, stock, true);
        }

        boolean hasValuesOf(Product other) {
            return name.equals(other.name) && unit.equals(other.unit) && stock == other.stock;
        }
    }

    private record Occurrence(int rowIndex, int extraFieldsHash, int lineNumber) {}

    private final List<Product> products = new ArrayList<>();
    private final Map<String, Occurrence> occurrencesByCanonicalSku = new HashMap<>();
    private final RoundedNumbers roundedSkus = new RoundedNumbers("sku");
    private boolean isExport;

    /** The second header is that of {@code export products}. */
    @Override
    public List<List<String>> listHeaders() {
        return List.of(List.of("sku", "name", "unit", "stock"), List.of("sku", "name", "unit", "on_hand"));
    }

    @Override
    public void checkHeader(CsvHeader header) {
        isExport = header.fieldNames().containsAll(EXPORT_FIELD_NAMES);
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
        Product product = readProduct(row, row.hasColumn("on_hand") ? "on_hand" : "stock");
        roundedSkus.addIdentifier(row, product.sku);
        String canonicalSku = Skus.canonicalize(product.sku);
        for (String sku : Skus.listLookupSkus(product.sku)) {
            Occurrence first = occurrencesByCanonicalSku.get(sku);
            if (first == null) {
                continue;
            }
            if (isExport && !sku.equals(canonicalSku)) {
                // The exported chain has an item for each of two forms of a UPC.
                products.set(first.rowIndex, products.get(first.rowIndex).withVerbatimSku());
                product = product.withVerbatimSku();
            } else if (first.extraFieldsHash == row.hashExtraFields()
                    && product.hasValuesOf(products.get(first.rowIndex))) {
                return;
            } else {
                throw row.createConflictError("sku", first.lineNumber);
            }
        }
        occurrencesByCanonicalSku.put(
                canonicalSku, new Occurrence(products.size(), row.hashExtraFields(), row.getLineNumber()));
        products.add(product);
    }

    @Override
    public void finishRows(Consumer<InvalidRowException> errorHandler) {
        roundedSkus.finishRows(errorHandler);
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

    /** A sku that looks altered is valid only if the file marks it as text, so the hub must take it verbatim. */
    private static Product readProduct(CsvRow row, String stockColumn) {
        String sku = row.getSku("sku");
        return new Product(
                sku,
                readName(row),
                readUnit(row),
                row.getInteger(stockColumn, 0, Limits.MAX_BALANCE),
                Identifiers.findDefect(sku).isPresent());
    }

    private static String readName(CsvRow row) {
        // A cell may wrap over several lines.
        String name = SpreadsheetText.unprotectText(
                row.getText("name").replaceAll("\\p{Cntrl}+", " ").strip());
        if (name.length() > Limits.MAX_TEXT_LENGTH) {
            throw row.createError("name", "must have at most " + Limits.MAX_TEXT_LENGTH + " characters.");
        }
        if (name.chars().anyMatch(Character::isISOControl)) {
            throw row.createError(
                    "name",
                    "has a control character from U+0080 to U+009F, which results from reading windows-1252 as"
                            + " ISO-8859-1. Correct the name, or import the original file with --encoding windows-1252.");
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
