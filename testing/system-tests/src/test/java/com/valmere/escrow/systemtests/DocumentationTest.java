package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CodeBlocks;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the snippets of the README and of the till guide on a shared chain, with names that no other test uses. */
@ExtendWith(ChainExtension.class)
class DocumentationTest {
    private static final String TILL_GUIDE = "docs/till-guide.md";

    /** Declares what the guide leaves to the till's program. The arguments are the token and the nodes' URLs. */
    private static final String TILL_PROGRAM = """
            import com.valmere.escrow.client.*;
            import java.net.URI;
            import java.net.http.HttpClient;
            import java.util.*;

            class Checkout {
                record Journal(long nextSequence) {
                    void save(Request request) {}
                }

                static void takePayment(Result.Accepted receipt) { System.out.println("payment"); }
                static void showRefusal(String code, List<Result.ShortLine> shortLines) { System.out.println(code); }
                static void scheduleRetry(Request request) { System.out.println("unknown"); }
                static void askBackOffice(Identity identity) { System.out.println("expired"); }

                public static void main(String[] arguments) {
                    String tillToken = arguments[0];
                    List<URI> nodeUrls = Arrays.stream(arguments).skip(1).map(URI::create).toList();
                    Journal journal = new Journal(1);
                    SNIPPET
                }
            }
            """;

    @TempDir
    private Path directory;

    @Test
    void theQuickStartSellsADeliveryInACut(TestChain chain) {
        String quickStart =
                CodeBlocks.readSection("README.md", "Valmere Escrow").get(1);

        // "cluster up" reopens the shared chain, which must stay up.
        String output = runScript(quickStart
                .replace("bin/escrow cluster down --dir /tmp/chain", "")
                .replaceAll("/tmp/(?!chain)", directory + "/")
                .replace("/tmp/chain", chain.getDirectory().toString())
                .replace("\"till\": 7", "\"till\": " + TestChain.createUniqueNumber()));

        assertThat(output)
                .containsSubsequence(
                        "The cluster is up", "Imported 1 row", "\"type\":\"sale\"", "\"mode\":\"partitioned\"");
        chain.waitUntilMerged(1);
        assertThat(chain.getHubs().getItem("milk").onHand()).isEqualTo(4);
    }

    @Test
    void theJavaSnippetBooksASaleOnJava17(TestChain chain) throws IOException {
        File[] javaHomes = new File("/usr/lib/jvm")
                .listFiles(home -> home.getName().contains("-17-") && new File(home, "bin/javac").exists());
        assumeTrue(javaHomes != null && javaHomes.length > 0, "needs a JDK 17 in /usr/lib/jvm");
        assertSnippetSells(
                chain,
                javaHomes[0].toString(),
                CodeBlocks.readSection(TILL_GUIDE, "Java").getFirst());
    }

    @Test
    void theReleasedJavaSnippetBooksASale(TestChain chain) throws IOException {
        String snippet = Files.readString(Path.of("src/test/resources/golden/till-guide-v1.txt"));
        assertSnippetSells(chain, System.getProperty("java.home"), snippet);
    }

    private void assertSnippetSells(TestChain chain, String javaHome, String guideSnippet) throws IOException {
        String till = TestChain.createUniqueNumber();
        String sku = chain.createItem(1_000);
        String account = chain.createAccount(100, 1);
        String snippet = replaceAll(
                guideSnippet,
                Map.of("\"4006381333931\"", quote(sku), "\"1001\"", quote(account), "\"7\"", quote(till)));
        Path source = Files.writeString(directory.resolve("Checkout.java"), TILL_PROGRAM.replace("SNIPPET", snippet));

        ProcessBuilder java = new ProcessBuilder(
                Path.of(javaHome, "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                Distribution.getHome().resolve("lib") + "/*",
                source.toString(),
                chain.getClient().getTillToken(1));
        chain.getClient()
                .createStoreClient(1)
                .getUrls()
                .forEach(url -> java.command().add(url.toString()));

        assertThat(runProcess(java).requireSuccess()).isEqualTo("payment\n");
        chain.waitUntilMerged(1);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(2);
        assertThat(chain.getHubs().getAccount(account).balance()).isEqualTo(103);
    }

    @Test
    void thePythonSnippetVoidsASaleAndSellsGoodsInHand(TestChain chain) {
        String cheese = chain.createItem(500_000);
        String kettle = chain.createItem(3);
        String script = replaceAll(
                CodeBlocks.readSection(TILL_GUIDE, "Python").getFirst(),
                Map.of(
                        "escrow cluster status --dir chain", "bin/escrow cluster status --dir " + chain.getDirectory(),
                        "status.json", directory + "/status.json",
                        "till.db", directory + "/till.db",
                        "--till 7", "--till python-snippet",
                        "--account 1001", "--account " + chain.createAccount(500, 1),
                        "GOUDA", cheese,
                        "KETTLE", kettle));

        assertThat(runScript(script).lines())
                .containsExactly(
                        "sale 1 accepted while connected",
                        "void 2 accepted while connected",
                        "sale 3 accepted while connected, found 1 of " + kettle,
                        "count 4 accepted while connected");
    }

    private static String replaceAll(String snippet, Map<String, String> replacements) {
        assertThat(snippet).contains(replacements.keySet());
        String result = snippet;
        for (Map.Entry<String, String> replacement : replacements.entrySet()) {
            result = result.replace(replacement.getKey(), replacement.getValue());
        }
        return result;
    }

    private static String quote(String text) {
        return '"' + text + '"';
    }

    private static String runScript(String script) {
        return runProcess(new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
                        .directory(Distribution.getHome().toFile()))
                .requireSuccess();
    }
}
