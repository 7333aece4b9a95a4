package io.epochlog.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the direction of module dependencies, and the purity that lets the simulator run production code. */
class ArchitectureTest {
    /** Lowest first. A package may depend only on those before it. */
    private static final List<String> PACKAGE_ORDER = List.of(
            "runtime",
            "testkit",
            "metadata",
            "raft",
            "storage",
            "replication",
            "controller",
            "groups",
            "wire",
            "kafka",
            "broker",
            "server",
            "launcher",
            "bench",
            "simulator",
            "cli");

    private static final String[] IO_FREE_PACKAGES = expandPackages(
            "runtime", "metadata", "raft", "storage", "replication", "controller", "groups", "kafka", "broker");

    /** Members that read a clock, start or block a thread, perform I/O or draw unseeded random numbers. */
    private static final Pattern IMPURE_MEMBER = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Thread\\.(<init>|start\\w*|sleep|of\\w+)\\(.*",
            "java\\.util\\.(Timer|concurrent\\.(Executors|ThreadPoolExecutor|ScheduledThreadPoolExecutor|ForkJoinPool|ThreadLocalRandom))\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\(.*",
            "java\\.util\\.[\\w.]+\\.parallel(Stream)?\\(\\)",
            "java\\.util\\.(UUID\\.randomUUID|(Splittable)?Random\\.<init>)\\(\\)",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.net\\.\\w*Socket\\..*",
            "java\\.nio\\.(channels\\.\\w+Channel|file\\.Files)\\..*",
            "java\\.io\\.(File|FileInputStream|FileOutputStream|RandomAccessFile)\\..*",
            "io\\.netty\\..*",
            "org\\.apache\\.kafka\\.common\\.(utils\\.Time\\.SYSTEM|Uuid\\.randomUuid\\(\\))"));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/leakcheck/"))
            .importPackages("io.epochlog");

    @Test
    void everyPackageHasPositionInOrder() {
        noClasses()
                .should()
                .resideOutsideOfPackages(expandPackages(PACKAGE_ORDER.toArray(String[]::new)))
                .check(CLASSES);
    }

    @Test
    void dependenciesPointToLowerModules() {
        for (int index = 0; index < PACKAGE_ORDER.size() - 1; index++) {
            String[] higherPackages = expandPackages(listModulesFrom(PACKAGE_ORDER.get(index + 1)));
            noClasses()
                    .that()
                    .resideInAnyPackage(expandPackages(PACKAGE_ORDER.get(index)))
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(higherPackages)
                    .allowEmptyShould(true)
                    .check(CLASSES);
        }
    }

    @Test
    void kafkaApiPackagesHaveNoCycle() {
        slices().matching("io.epochlog.kafka.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlySimulatorUsesTestkit() {
        confineLibrary("io.epochlog.testkit..", "testkit", "simulator");
    }

    @Test
    void librariesStayInTheirModules() {
        // Storage needs the record format to search batches by timestamp, but not the protocol.
        String[] protocolModules = listModulesFrom("groups");
        confineLibrary(
                "org.apache.kafka..",
                Stream.concat(Stream.of("storage"), Stream.of(protocolModules)).toArray(String[]::new));
        for (String protocolPackage : List.of("common.message", "common.protocol", "common.requests", "clients")) {
            confineLibrary("org.apache.kafka." + protocolPackage + "..", protocolModules);
        }
        confineLibrary("io.microraft..", "raft");
        confineLibrary("io.netty..", "server", "bench");
        confineLibrary("picocli..", "cli");
    }

    @Test
    void onlyGroupsUsesKafkaServerCode() {
        noClasses()
                .that()
                .resideOutsideOfPackages(expandPackages("groups"))
                .should()
                .dependOnClassesThat(resideInAPackage("org.apache.kafka..")
                        .and(resideOutsideOfPackages("org.apache.kafka.common..", "org.apache.kafka.clients..")))
                .check(CLASSES);
    }

    @Test
    void ioFreeModulesUseNoClockThreadSocketOrGlobalRandomness() {
        createPurityRule(IO_FREE_PACKAGES).check(CLASSES);
    }

    @Test
    void purityRuleDetectsImpureModule() {
        assertThatThrownBy(() -> createPurityRule(expandPackages("launcher")).check(CLASSES))
                .hasMessageContainingAll(
                        "System.nanoTime", "Thread.sleep", "ServerSocket", "ThreadLocalRandom", "Files.");
    }

    private static ArchRule createPurityRule(String[] packages) {
        return noClasses()
                .that()
                .resideInAnyPackage(packages)
                .should()
                .accessTargetWhere(describe(
                        "is a clock, thread, socket, file or global random generator",
                        (JavaAccess<?> access) -> IMPURE_MEMBER
                                .matcher(access.getTarget().getFullName())
                                .matches()));
    }

    private static void confineLibrary(String libraryPackage, String... allowedModules) {
        noClasses()
                .that()
                .resideOutsideOfPackages(expandPackages(allowedModules))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(libraryPackage)
                .check(CLASSES);
    }

    private static String[] expandPackages(String... names) {
        return Stream.of(names).map(name -> "io.epochlog." + name + "..").toArray(String[]::new);
    }

    private static String[] listModulesFrom(String lowestModule) {
        return PACKAGE_ORDER
                .subList(PACKAGE_ORDER.indexOf(lowestModule), PACKAGE_ORDER.size())
                .toArray(String[]::new);
    }
}
