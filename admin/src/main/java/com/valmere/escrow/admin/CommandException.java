package com.valmere.escrow.admin;

/** A failure that an operator can correct. The message states the cause and the remedy, and is printed as it is. */
public class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Restores the thread's interrupt flag, and returns an exception that ends the command. */
    public static CommandException ofInterruption(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new CommandException("interrupted", cause);
    }
}
