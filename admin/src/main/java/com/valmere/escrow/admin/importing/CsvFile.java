package com.valmere.escrow.admin.importing;

import com.valmere.escrow.admin.CommandException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.CharSequenceReader;
import org.apache.commons.io.input.SequenceReader;

/**
 * Reads a table as spreadsheets save it: with a byte-order mark, any usual separator, title rows above the header,
 * blank rows, and extra or reordered columns.
 *
 * @param name the file's name in messages
 * @param charset the encoding of a file without a byte-order mark
 */
public record CsvFile(String name, InputStream input, Charset charset) {
    /** Replaces undecodable bytes. Unlike U+FFFD, an unpaired surrogate cannot result from valid input. */
    static final char MALFORMED_INPUT_MARKER = '\uDC80';

    static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final int HEADER_SEARCH_LENGTH = 64 << 10;
    private static final Pattern LINE = Pattern.compile("[^\\r\\n]+");
    private static final int MAX_ERROR_COUNT = 20;

    private record HeaderMatch(CsvHeader header, int offset) {}

    /**
     * Adds each data row to {@code table}, and returns their number. Throws a {@link CommandException} that lists the
     * first rejected rows, if there is any.
     */
    int readRows(ImportTable table) throws IOException {
        Reader text = decodeInput();
        char[] buffer = new char[HEADER_SEARCH_LENGTH];
        String prefix = new String(buffer, 0, IOUtils.read(text, buffer));
        HeaderMatch match = findHeader(prefix, table.listHeaders());
        CsvHeader header = match.header;
        // Titles need not be valid CSV. Their line breaks keep the parser's line numbers right.
        Reader rows = new SequenceReader(
                new StringReader("\n".repeat((int) header.lineNumber() - 1) + prefix.substring(match.offset)), text);

        List<String> errors = new ArrayList<>();
        int rowCount = 0;
        boolean hasShortRows = false;
        Optional<InvalidRowException> splitNumberError = Optional.empty();
        try (CsvReader<CsvRecord> reader = openReader(rows, header.separator())) {
            header.checkTitles(prefix.substring(0, match.offset).lines().toList());
            table.checkHeader(header);
            for (CsvRecord record : reader) {
                try {
                    if (header.isDataRow(record)) {
                        table.addRow(new CsvRow(header, record));
                        rowCount++;
                        hasShortRows |=
                                record.getFieldCount() < header.fieldNames().size();
                        splitNumberError = splitNumberError.or(() -> header.findSplitNumber(record, true));
                    }
                } catch (InvalidRowException e) {
                    errors.add(e.getMessage());
                }
                if (errors.size() == MAX_ERROR_COUNT) {
                    errors.add("stopped reading after " + MAX_ERROR_COUNT + " invalid rows");
                    break;
                }
            }
            if (hasShortRows) {
                splitNumberError.ifPresent(error -> errors.add(error.getMessage()));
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

    private Reader decodeInput() throws IOException {
        BOMInputStream stream = BOMInputStream.builder()
                .setInputStream(input)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        return new InputStreamReader(
                stream,
                (stream.hasBOM() ? Charset.forName(stream.getBOMCharsetName()) : charset)
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(MALFORMED_INPUT_MARKER)));
    }

    /**
     * The header is the first row that has every column of one of {@code headers} under some separator. Of several such
     * {@code headers}, the longest applies.
     */
    private HeaderMatch findHeader(String prefix, List<List<String>> headers) {
        List<List<String>> sortedHeaders = headers.stream()
                .sorted(Comparator.comparingInt(columns -> -columns.size()))
                .toList();
        CsvHeader closest = null;
        long lineNumber = 1;
        int previousOffset = 0;
        for (Matcher line = LINE.matcher(prefix); line.find(); previousOffset = line.start()) {
            lineNumber += prefix.substring(previousOffset, line.start()).lines().count();
            for (char separator : SEPARATORS) {
                List<String> fields = parseFirstRecord(new CharSequenceReader(prefix, line.start()), separator);
                for (List<String> columns : sortedHeaders) {
                    CsvHeader candidate = CsvHeader.matchColumns(lineNumber, fields, separator, columns);
                    if (candidate.listMissingColumns().isEmpty()) {
                        return new HeaderMatch(candidate.requireDistinctColumns(name), line.start());
                    }
                    if (closest == null || candidate.isCloserThan(closest)) {
                        closest = candidate;
                    }
                }
            }
        }
        throw new CommandException(name + " has no header with the columns " + String.join(",", headers.getFirst())
                + Optional.ofNullable(closest)
                        .map(header -> ". Line " + header.lineNumber() + " lacks: "
                                + String.join(", ", header.listMissingColumns()))
                        .orElse(". The file is empty")
                + ". Save the table as CSV, with that header above its rows.");
    }

    /** Returns no fields for a malformed record, such as a title, or quoted fields under another separator. */
    static List<String> parseFirstRecord(Reader text, char separator) {
        try (Stream<CsvRecord> records = openReader(text, separator).stream()) {
            return records.findFirst().map(CsvRecord::getFields).orElse(List.of());
        } catch (CsvParseException _) {
            return List.of();
        }
    }

    private static CsvReader<CsvRecord> openReader(Reader text, char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .trimWhitespacesAroundQuotes(true)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(text);
    }
}
