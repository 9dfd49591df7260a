package com.valmere.escrow.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class HighLoadOptionsTest {
    @Test
    void theRunningJvmTakesEveryOptionAndGetsItsOwnBack() {
        Map<String, String> originalValues = readValues();
        HighLoadOptions options = new HighLoadOptions();

        options.setEnabled(true);
        Map<String, String> enabledValues = readValues();
        options.setEnabled(false);

        HighLoadOptions.VALUES.forEach(
                (name, value) -> assertThat(enabledValues).containsEntry(name, value.toString()));
        assertThat(readValues()).isEqualTo(originalValues).isNotEqualTo(enabledValues);
    }

    @Test
    void aFlagOfAnotherTypeIsNotWritten() {
        String originalValue = readValue("Tier2ProfileDelayFactor");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new HotSpotFlags().replaceValue("Tier2ProfileDelayFactor", 1L))
                .withMessageContaining("Tier2ProfileDelayFactor is " + originalValue);
        assertThat(readValue("Tier2ProfileDelayFactor")).isEqualTo(originalValue);
    }

    private static Map<String, String> readValues() {
        return HighLoadOptions.VALUES.keySet().stream()
                .collect(Collectors.toMap(name -> name, HighLoadOptionsTest::readValue));
    }

    private static String readValue(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
