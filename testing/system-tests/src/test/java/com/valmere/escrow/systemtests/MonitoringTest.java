package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(ChainExtension.class)
class MonitoringTest {
    private static final Path ALERTS_FILE = Path.of("../..", "deploy", "prometheus", "alerts.yml");
    private static final Path DASHBOARD_FILE = Path.of("../..", "deploy", "grafana", "escrow.json");
    private static final Path MANUAL_FILE = Path.of("../..", "docs", "monitoring.md");
    private static final String METRIC_NAME = "\\b(escrow|process)_[a-z_]+";

    @Test
    void nodesExportEveryMetricThatTheAlertsTheDashboardAndTheManualName(TestChain chain) throws IOException {
        chain.createTill(1).sellItem(chain.createItem(1_000), 1);

        String scrapes = scrapeNode(chain, NodeId.ofStore(1, 1)) + scrapeNode(chain, NodeId.ofHub(1, 1));

        assertThat(findAll(METRIC_NAME, scrapes))
                .containsAll(findAll(METRIC_NAME, Files.readString(ALERTS_FILE)))
                .containsAll(findAll(METRIC_NAME, Files.readString(DASHBOARD_FILE)))
                .containsAll(findAll(METRIC_NAME, Files.readString(MANUAL_FILE)));
    }

    @Test
    void cpuTimeIsACounter(TestChain chain) {
        assertThat(scrapeNode(chain, NodeId.ofStore(1, 1)))
                .contains("# TYPE process_cpu_seconds_total counter")
                .containsPattern("(?m)^process_cpu_seconds_total [0.]*[1-9]");
    }

    @Test
    void theManualExplainsEveryAlert() throws IOException {
        assertThat(findAll("Escrow[A-Z]\\w+", Files.readString(MANUAL_FILE)))
                .hasSameElementsAs(findAll("Escrow[A-Z]\\w+", Files.readString(ALERTS_FILE)));
    }

    @Test
    void listsEveryNodeAsAScrapeTarget(TestChain chain) {
        JsonNode targets = chain.runCommand("metrics-targets").parseJson();

        assertThat(targets).hasSameSizeAs(chain.getClient().getDeployment().nodes());
        assertThat(targets.findValues("labels"))
                .map(JsonNode::toString)
                .contains("{\"__scheme__\":\"http\",\"group\":\"2\",\"node\":\"hub-3-2\",\"role\":\"hub\"}");
    }

    private static String scrapeNode(TestChain chain, NodeId node) {
        return chain.getClient()
                .createNodeClient(node)
                .sendRequest("GET", "/metrics", null)
                .getText();
    }

    private static List<String> findAll(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
