package com.valmere.escrow.historychecker.checker;

import java.util.function.Consumer;

/** An edit of the passing history {@code goldenName}, and the rule that it must violate. */
record Bug(String goldenName, String name, Rule rule, Consumer<HistoryEditor> edit) {
    static final String DEFAULT_GOLDEN_NAME = "history-v1";

    Bug(String name, Rule rule, Consumer<HistoryEditor> edit) {
        this(DEFAULT_GOLDEN_NAME, name, rule, edit);
    }

    @Override
    public String toString() {
        return name;
    }
}
