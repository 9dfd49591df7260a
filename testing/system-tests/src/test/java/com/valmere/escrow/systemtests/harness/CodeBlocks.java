package com.valmere.escrow.systemtests.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the fenced code blocks of the project's Markdown pages, so that a test runs what a reader copies. */
public final class CodeBlocks {
    private static final Pattern BLOCK =
            Pattern.compile("^ *```\\w+\\n(.*?)^ *```$", Pattern.MULTILINE | Pattern.DOTALL);

    private CodeBlocks() {}

    /** Returns the blocks between {@code heading} and the next heading. {@code page} is relative to the project. */
    public static List<String> readSection(String page, String heading) {
        Matcher section = Pattern.compile("(?ms)^#+ " + Pattern.quote(heading) + "\\n(.*?)(^##+ |\\z)")
                .matcher(contentOf(Distribution.PROJECT_DIRECTORY.resolve(page).toFile()));
        assertThat(section.find()).as("%s has the heading %s", page, heading).isTrue();
        return BLOCK.matcher(section.group(1))
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
