package io.weft.testing;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.weft.client.WeftBuilder;
import java.time.Instant;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** Keeps dependencies pointing one way, and the state machines fit for the simulator. */
class ArchitectureTest {
    private static final JavaClasses WEFT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.weft");

    @Test
    void dependenciesPointOneWay() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("protocol")
                .definedBy("io.weft.protocol..")
                .layer("client")
                .definedBy("io.weft.client..")
                .layer("core")
                .definedBy("io.weft.core..")
                .optionalLayer("kafka")
                .definedBy("io.weft.kafka..")
                .layer("node")
                .definedBy("io.weft.node..")
                .layer("cli")
                .definedBy("io.weft.cli..")
                .whereLayer("protocol")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("core")
                .mayOnlyAccessLayers("protocol", "client")
                .whereLayer("kafka")
                .mayOnlyAccessLayers("protocol", "client")
                .whereLayer("node")
                .mayOnlyAccessLayers("protocol", "client", "core", "kafka")
                .check(WEFT);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.weft.(**)").should().beFreeOfCycles().check(WEFT);
    }

    @Test
    void theRolesHaveNoSocketsFilesOrThreads() {
        noClasses()
                .that()
                .resideInAPackage("io.weft.core..")
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..", "java.nio.file..", "io.netty.channel..", "io.weft.protocol.net.netty..")
                        .or(belongToAnyOf(Thread.class, Executors.class, java.io.File.class)))
                .check(WEFT);
    }

    @Test
    void onlyTheClientsBuilderKnowsTheRealTransport() {
        noClasses()
                .that()
                .resideInAPackage("io.weft.client..")
                .and()
                .doNotBelongToAnyOf(WeftBuilder.class)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty.channel..", "io.weft.protocol.net.netty..")
                .check(WEFT);
    }

    @Test
    void aSeedReplaysExactly() {
        noClasses()
                .that()
                .resideInAnyPackage("io.weft.core..", "io.weft.client..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .dependOnClassesThat(belongToAnyOf(ThreadLocalRandom.class, IdentityHashMap.class))
                .check(WEFT);
    }
}
