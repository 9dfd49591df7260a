package com.valmere.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.exporting.CsvExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class ExportCommandTest {
    private final CommandLine command = new CommandLine(new ExportCommand()).setCaseInsensitiveEnumValuesAllowed(true);

    @ParameterizedTest
    @ValueSource(strings = {"gift-cards", "gift_cards"})
    void acceptsBothSpellingsOfGiftCards(String subject) {
        assertThat(command.parseArgs(subject, "cards.csv").<CsvExport.Subject>matchedPositionalValue(0, null))
                .isEqualTo(CsvExport.Subject.GIFT_CARDS);
    }

    @Test
    void acceptsATokenFileWithAByteOrderMark(@TempDir Path directory) throws IOException {
        Path tokenFile = Files.writeString(directory.resolve("token"), "\uFEFFtoken\r\n");
        command.parseArgs("accounts", "points.csv", "--url=http://127.0.0.1:1", "--token-file=" + tokenFile);
        HubOptions options = (HubOptions) command.getMixins().get("hubOptions");

        assertThat(options.createClient()).isNotNull();
    }
}
