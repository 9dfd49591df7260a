package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;

/** A usage error that only the deployment reveals, such as an unknown node. It exits with 2, without a synopsis. */
final class InvalidArgumentException extends CommandException {
    private static final long serialVersionUID = 1;

    InvalidArgumentException(String message) {
        super(message);
    }
}
