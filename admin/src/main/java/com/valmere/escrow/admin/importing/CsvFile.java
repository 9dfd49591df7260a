package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.CommandException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads a table as spreadsheets save it: with a byte-order mark, any usual separator, title rows above the header,
 * blank rows, and extra or reordered columns.
 *
 * @param name the file's name in messages
 * @param charset the encoding of a file without a byte-order mark
 */
public record CsvFile(String name, InputStream input, Charset charset) {
    private static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int HEADER_SEARCH_SIZE_BYTES = 64 << 10;
    private static final int MAX_ERROR_COUNT = 20;

    /**
     * Adds each data row to {@code table}, and returns their number. Throws a {@link CommandException} that lists the
     * first rejected rows, if there is any.
     */
    int readRows(ImportTable table) throws IOException {
        BufferedInputStream buffered = new BufferedInputStream(input);
        buffered.mark(HEADER_SEARCH_SIZE_BYTES);
        CsvHeader header = findHeader(buffered.readNBytes(HEADER_SEARCH_SIZE_BYTES), table.listHeaders());
        buffered.reset();

        List<String> errors = new ArrayList<>();
        int rowCount = 0;
        try (CsvReader<CsvRecord> reader = openReader(buffered, header.separator())) {
            table.checkHeader(header);
            for (CsvRecord record : reader) {
                try {
                    if (header.isDataRow(record)) {
                        table.addRow(new CsvRow(header, record));
                        rowCount++;
                    }
                } catch (InvalidRowException e) {
                    errors.add(e.getMessage());
                }
                if (errors.size() == MAX_ERROR_COUNT) {
                    errors.add("stopped reading after " + MAX_ERROR_COUNT + " invalid rows");
                    break;
                }
            }
            table.finishRows(error -> {
                if (errors.size() < MAX_ERROR_COUNT) {
                    errors.add(error.getMessage());
                }
            });
        } catch (InvalidRowException e) {
            errors.add(e.getMessage());
        } catch (CsvParseException e) {
            errors.add(e.getMessage()
                    + (e.getCause() == null ? "" : ": " + e.getCause().getMessage())
                    + ". Check the quotation marks there.");
        }
        if (!errors.isEmpty()) {
            throw new CommandException(
                    name + " is invalid, so nothing was imported:\n  " + String.join("\n  ", errors));
        }
        return rowCount;
    }

    /** The header is the first row that has every column of one of {@code headers} under some separator. */
    private CsvHeader findHeader(byte[] start, List<List<String>> headers) throws IOException {
        CsvHeader closest = null;
        for (char separator : SEPARATORS) {
            try (CsvReader<CsvRecord> reader = openReader(new ByteArrayInputStream(start), separator)) {
                for (CsvRecord record : reader) {
                    for (List<String> columns : headers) {
                        CsvHeader candidate = CsvHeader.matchColumns(record, separator, columns);
                        if (candidate.listMissingColumns().isEmpty()) {
                            return candidate.requireDistinctColumns(name);
                        }
                        if (closest == null || candidate.isCloserThan(closest)) {
                            closest = candidate;
                        }
                    }
                }
            } catch (CsvParseException _) {
                // Under another separator than the file's, quoted fields are malformed.
            }
        }
        throw new CommandException(name + " has no header with the columns " + String.join(",", headers.getFirst())
                + Optional.ofNullable(closest)
                        .map(header -> ". Line " + header.lineNumber() + " lacks: "
                                + String.join(", ", header.listMissingColumns()))
                        .orElse(". The file is empty")
                + ". Save the table as CSV, with that header above its rows.");
    }

    private CsvReader<CsvRecord> openReader(InputStream stream, char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .detectBomHeader(true)
                .trimWhitespacesAroundQuotes(true)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(stream, charset);
    }
}
