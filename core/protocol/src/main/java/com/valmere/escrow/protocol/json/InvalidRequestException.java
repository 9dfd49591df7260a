package com.valmere.escrow.protocol.json;

/** A request body that the API refuses without recording anything. The message starts with the field's name. */
public final class InvalidRequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final String code;
    private final String field;

    InvalidRequestException(int status, String code, String field, String reason) {
        super(field + " " + reason, null, false, false);
        this.status = status;
        this.code = code;
        this.field = field;
    }

    public static InvalidRequestException ofField(String field, String reason) {
        return new InvalidRequestException(400, "invalid_field", field, reason);
    }

    /** Returns the HTTP status: 400 or 413. */
    public int getStatus() {
        return status;
    }

    /** Returns {@code invalid_field}, {@code malformed_json} or {@code too_many_lines}. */
    public String getCode() {
        return code;
    }

    /** Returns a path such as {@code lines[2].quantity}, or {@code body} for the whole document. */
    public String getField() {
        return field;
    }
}
