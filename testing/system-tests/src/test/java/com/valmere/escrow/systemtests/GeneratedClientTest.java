package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Generates clients from the distribution's OpenAPI file with openapi-generator, and sells with them. */
@ExtendWith(ChainExtension.class)
@EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
class GeneratedClientTest {
    private static final String JAVA = System.getProperty("java.home") + "/bin/java";
    private static final String JAVAC = System.getProperty("java.home") + "/bin/javac";
    private static final String RESOURCE_DIRECTORY = "src/test/resources/clients/";

    /** The generator's jar includes Jackson 2, which the generated Java client needs. */
    private static final String CLASS_PATH = "target/client-generator/*";

    @TempDir
    private Path outputDirectory;

    @Test
    void javaClientSells(TestChain chain) throws IOException {
        generateClient("java", "-p", "library=native,openApiNullable=false,useJakartaEe=true");
        ProcessBuilder compiler = new ProcessBuilder(JAVAC, "-cp", CLASS_PATH, "-d", outputDirectory.toString());
        try (Stream<Path> files = Files.walk(outputDirectory.resolve("src/main/java"))) {
            files.filter(Files::isRegularFile)
                    .forEach(file -> compiler.command().add(file.toString()));
        }
        runProcess(compiler).requireSuccess();

        assertProgramSells(
                chain,
                new ProcessBuilder(
                        JAVA, "-cp", outputDirectory + ":" + CLASS_PATH, RESOURCE_DIRECTORY + "Checkout.java"));
    }

    @Test
    void pythonClientSellsWithPydantic2(TestChain chain) throws IOException {
        assumePythonLibraries("python3", 2);
        generateClient("python");
        assertPythonSells(chain, "python3");
    }

    /** Debian 12 has Pydantic 1, and lacks the aenum library that the generator's own enum template imports. */
    @Test
    void pythonClientSellsWithPydantic1(TestChain chain) throws IOException {
        assumePythonLibraries("/usr/bin/python3", 1);
        generateClient("python-pydantic-v1", "--template-dir", RESOURCE_DIRECTORY);
        assertPythonSells(chain, "/usr/bin/python3");
    }

    private void generateClient(String generatorName, String... options) throws IOException {
        // The generator cannot resolve references in a path with a space, which the distribution's has.
        Path document = Files.copy(
                Distribution.getHome().resolve("core/protocol/src/main/resources/openapi.yaml"),
                outputDirectory.resolve("openapi.yaml"));
        ProcessBuilder generator =
                new ProcessBuilder(JAVA, "-jar", "target/client-generator/openapi-generator-cli.jar", "generate");
        generator
                .command()
                .addAll(List.of("-g", generatorName, "-i", document.toString(), "-o", outputDirectory.toString()));
        generator.command().addAll(List.of(options));
        assertThat(runProcess(generator.redirectErrorStream(true))
                        .requireSuccess()
                        .lines())
                .filteredOn(line -> line.contains(" ERROR "))
                .isEmpty();
    }

    private static void assumePythonLibraries(String interpreter, int pydanticVersion) {
        CommandResult result = runProcess(new ProcessBuilder(
                "env", interpreter, "-c", "import dateutil, pydantic, urllib3; print(pydantic.VERSION)"));
        assumeTrue(
                result.output().startsWith(pydanticVersion + "."),
                interpreter + " needs dateutil, urllib3 and Pydantic " + pydanticVersion);
    }

    private void assertPythonSells(TestChain chain, String interpreter) {
        ProcessBuilder program = new ProcessBuilder(interpreter, RESOURCE_DIRECTORY + "checkout.py");
        program.environment().put("PYTHONPATH", outputDirectory.toString());
        assertProgramSells(chain, program);
    }

    private static void assertProgramSells(TestChain chain, ProcessBuilder program) {
        chain.createItem(1);
        String sku = chain.createItem(1_000);
        String till = TestChain.createUniqueNumber();
        String url = chain.getClient().createStoreClient(1).getUrls().getFirst().toString();
        program.command().addAll(List.of(url, chain.getClient().getTillToken(1), till, sku));
        program.command()
                .addAll(List.of(
                        chain.getHubs().api().getUrls().getFirst().toString(),
                        chain.getClient().getAdminToken()));

        assertThat(runProcess(program).requireSuccess().lines())
                .containsExactly(
                        "sale connected",
                        "last sequence 1",
                        "409",
                        "outcome 409 5000",
                        "position known",
                        "item each",
                        "shard known",
                        "limit 0",
                        "default limit restored",
                        "second store 2",
                        "second page 1");
        assertThat(chain.getClient()
                        .createStoreClient(1)
                        .getJson("/v1/operations/" + till + "/4")
                        .findValues("corrects"))
                .as("what the second of two counts corrects")
                .allMatch(JsonNode::isNull);
        chain.waitUntilMerged(1);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(2);
    }
}
