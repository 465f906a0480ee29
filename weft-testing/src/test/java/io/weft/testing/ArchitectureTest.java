package io.weft.testing;

import static com.tngtech.archunit.base.DescribedPredicate.anyElementThat;
import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.weft.client.Gateway;
import io.weft.client.Internals;
import io.weft.client.TopicScan;
import io.weft.client.WeftBuilder;
import io.weft.protocol.memory.MemoryShare;
import io.weft.protocol.net.Loop;
import io.weft.protocol.net.Principal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
    void whatApplicationsUseTakesNoPartOfANode() {
        noMethods()
                .that()
                .arePublic()
                .and()
                .areDeclaredInClassesThat(resideInAnyPackage("io.weft.client")
                        .and(not(belongToAnyOf(Internals.class, Gateway.class, TopicScan.class))))
                .should()
                .haveRawParameterTypes(anyElementThat(belongToAnyOf(Loop.class, Principal.class, MemoryShare.class)))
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

    /** Lower the bound when the count falls. See journal/time-constants.md. */
    @Test
    void theTimeConstantsDoNotMultiply() throws IOException {
        Pattern time = Pattern.compile("static final (long|int|Duration) \\w+(_NS|_MS|_S|_TICKS)\\b");
        long count = 0;
        for (Path source : sources()) {
            count += time.matcher(Files.readString(source)).results().count();
        }
        assertThat(count)
                .as("time constants: use one of Times or a measurement, or remove another")
                .isBetween(1L, 397L);
    }

    private static List<Path> sources() throws IOException {
        List<Path> sources = new ArrayList<>();
        Matcher module = Pattern.compile("<module>(.+)</module>").matcher(Files.readString(Path.of("../pom.xml")));
        while (module.find()) {
            try (Stream<Path> files = Files.walk(Path.of("..", module.group(1), "src/main/java"))) {
                files.filter(Files::isRegularFile).forEach(sources::add);
            }
        }
        return sources;
    }
}
