package com.valmere.escrow.systemtests;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The dependency rules of docs/architecture.md. */
class ArchitectureTest {
    private static final String[] STATE_MACHINES = {"..escrow.hub.ledger..", "..escrow.store.state.."};
    private static final String[] NODE_LOGIC = {
        "..escrow.protocol..", "..escrow.replication..", "..escrow.allowances..", "..escrow.store..", "..escrow.hub.."
    };

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/wire/"))
            .importPackages("com.valmere.escrow");

    @Test
    void stateMachinesUseNoClockThreadNetworkDiskOrRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINES)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "..escrow.runtime..",
                        "java.util.concurrent..",
                        "java.util.random..",
                        "java.time..",
                        "java.net..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Random.class)
                .check(CLASSES);
    }

    @Test
    void nodeLogicReachesTheOutsideOnlyThroughItsContext() {
        noClasses()
                .that()
                .resideInAnyPackage(NODE_LOGIC)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "io.netty..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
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
}
