package com.valmere.escrow.systemtests;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.valmere.escrow.systemtests.harness.ImportRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The dependency rules of docs/architecture.md. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/wire/") && !location.contains("-tests.jar"))
            .importPackages("com.valmere.escrow");

    @Test
    void nodeLogicUsesOnlyWhatItsListAllows() throws IOException {
        assertThat(new ImportRules().findViolations(CLASSES)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            hub.ledger         | Math.random()                                  | java.lang.Math#random
            hub.ledger         | new java.io.FileOutputStream("file")           | java.io.FileOutputStream
            hub.ledger.table   | java.util.List.of().parallelStream()           | java.util.List#parallelStream
            hub.ledger.table   | com.valmere.escrow.hub.ledger.Ledger.class     | hub.ledger.Ledger
            store.state        | System.nanoTime()                              | java.lang.System#nanoTime
            store.state        | com.valmere.escrow.runtime.NodeContext.class   | runtime.NodeContext
            store.link         | java.time.Instant.now()                        | java.time.Instant#now
            store.link         | new java.net.Socket()                          | java.net.Socket
            store.link         | java.util.UUID.randomUUID()                    | java.util.UUID#randomUUID
            replication.gate   | new Thread()                                   | java.lang.Thread
            """)
    void theListRejectsAPlantedUse(
            String packageName, String expression, String expectedTarget, @TempDir Path directory) throws IOException {
        Path source = Files.writeString(
                directory.resolve("Planted.java"),
                "package com.valmere.escrow.%s; class Planted { Object get() throws Exception { return %s; } }"
                        .formatted(packageName, expression));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
                .isZero();

        assertThat(new ImportRules().findViolations(new ClassFileImporter().importPath(directory)))
                .containsExactly(packageName + ".Planted uses " + expectedTarget);
    }

    @Test
    void packagesHaveNoCycle() {
        slices().matching("com.valmere.escrow.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyTheReplicationModuleKnowsTheRaftLibrary() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..escrow.replication..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..")
                .check(CLASSES);
    }

    @Test
    void onlyTheAdapterKnowsTheInternalsOfMicroRaft() {
        noClasses()
                .that()
                .resideOutsideOfPackage("..escrow.replication.microraft")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.microraft..impl..")
                .check(CLASSES);
    }

    /** Virtual threads that wait for one class to load pin every carrier thread, and so can deadlock on few cores. */
    @Test
    void noClassStartsAVirtualThread() {
        noClasses()
                .should()
                .callMethodWhere(target(nameMatching("ofVirtual|startVirtualThread|newVirtualThreadPerTaskExecutor")))
                .check(CLASSES);
    }

    @Test
    void everyPackageDescribesItself() {
        assertThat(CLASSES.stream().map(JavaClass::getPackageName).distinct())
                .allMatch(name -> CLASSES.contain(name + ".package-info"));
    }
}
