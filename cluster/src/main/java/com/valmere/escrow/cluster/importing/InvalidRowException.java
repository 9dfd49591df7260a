package com.valmere.escrow.cluster.importing;

/** Rejects one row of a {@link CsvFile}. The message names the line, the column and the value. */
final class InvalidRowException extends RuntimeException {
    private static final long serialVersionUID = 1;

    InvalidRowException(String message) {
        super(message, null, false, false);
    }
}
