package io.epochlog.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import io.epochlog.runtime.FailureGuard;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks module dependencies, package structure, and the purity that lets the simulator run production code. */
class ArchitectureTest {
    /** Lowest first. A package may depend only on those before it. */
    private static final List<String> PACKAGE_ORDER = List.of(
            "runtime",
            "metadata",
            "testkit",
            "raft",
            "storage",
            "replication",
            "tiering",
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

    private static final int MAX_FILES_PER_PACKAGE = 35;

    /** Their classes are public only for the other packages of the same module. */
    private static final Map<String, List<String>> INTERNAL_PACKAGES_BY_MODULE = Map.of(
            "raft", List.of("store", "peer"),
            "storage",
                    List.of(
                            "segment",
                            "reader",
                            "manifest",
                            "executor",
                            "wal",
                            "log",
                            "checkpoint",
                            "repair",
                            "scrub",
                            "compaction",
                            "partition"),
            "replication", List.of("follower", "append", "leader"),
            "controller",
                    List.of(
                            "protocol",
                            "state",
                            "health",
                            "election",
                            "balance",
                            "admin",
                            "membership",
                            "quorum",
                            "publish"),
            "groups", List.of("common", "offsets", "transaction", "log", "group", "partition"));

    private static final String[] IO_FREE_PACKAGES = expandPackages(
            "runtime",
            "metadata",
            "raft",
            "storage",
            "replication",
            "tiering",
            "controller",
            "groups",
            "kafka",
            "broker");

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

    /** Kafka's iterators, builders and codecs. They throw for some valid batches, and take memory that a producer chooses. */
    private static final Pattern RECORD_MEMBER = Pattern.compile(
            "org\\.apache\\.kafka\\.common\\.(record\\.internal\\.(\\w*Records\\w*|\\w*Record|\\w*RecordBatch)|compress\\.\\w+)\\.[\\w<>]+\\(.*");

    /** The exceptions: the codecs behind {@code RecordCursor}, writers of headers, and classes that handle only a broker's own records. */
    private static final Map<String, String> RECORD_MEMBERS_BY_CLASS = Map.of(
            "RecordCursor", "type|wrapForInput",
            "CompressionCodecs", ".*",
            "BatchSuffix", "writeHeader",
            "GapBatches", "writeEmptyHeader",
            "TransactionBatches", "withEndTransactionMarker|buffer",
            "AbortedBatches", "withTransactionalRecords|buffer|<init>",
            "OffsetsLogFormat", ".*");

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
    void packagesHaveNoCycle() {
        slices().matching("io.epochlog.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void packagesStayWithinSizeLimit() {
        Map<String, Long> fileCountsByPackage = CLASSES.stream()
                .filter(JavaClass::isTopLevelClass)
                .collect(Collectors.groupingBy(JavaClass::getPackageName, Collectors.counting()));

        assertThat(fileCountsByPackage)
                .isNotEmpty()
                .allSatisfy((name, fileCount) -> assertThat(fileCount)
                        .as("files in package=%s", name)
                        .isLessThanOrEqualTo(MAX_FILES_PER_PACKAGE));
    }

    @Test
    void internalPackagesStayInTheirModules() {
        INTERNAL_PACKAGES_BY_MODULE.forEach((module, names) -> names.forEach(name -> {
            String packageName = "io.epochlog." + module + "." + name;
            assertThat(CLASSES.containPackage(packageName))
                    .as("package=%s exists", packageName)
                    .isTrue();
            confineLibrary(packageName + "..", module);
        }));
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
        confineLibrary("software.amazon..", "server");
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
    void onlyRecordCursorDecodesOrRebuildsTheRecordsOfClients() {
        createRecordRule("storage", "replication", "tiering", "groups", "kafka", "broker", "server")
                .check(CLASSES);
        noClasses()
                .that()
                .resideOutsideOfPackage("io.epochlog.storage.record")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("com.github.luben..", "org.xerial..", "net.jpountz..")
                .check(CLASSES);
    }

    @Test
    void recordRuleDetectsKafkasDecoder() {
        assertThatThrownBy(() -> createRecordRule("cli").check(CLASSES))
                .hasMessageContaining("MemoryRecords.readableRecords");
    }

    @Test
    void failureGuardNamesExistingPackages() {
        assertThat(FailureGuard.STATE_PACKAGES)
                .allMatch(prefix ->
                        CLASSES.stream().anyMatch(type -> type.getName().startsWith(prefix)));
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

    private static ArchRule createRecordRule(String... modules) {
        return noClasses()
                .that()
                .resideInAnyPackage(expandPackages(modules))
                .should()
                .accessTargetWhere(describe("decodes or builds records", (JavaAccess<?> access) -> {
                    String target = access.getTarget().getFullName();
                    String allowedTarget = RECORD_MEMBERS_BY_CLASS.get(access.getOriginOwner()
                            .getSourceCodeLocation()
                            .getSourceFileName()
                            .replace(".java", ""));
                    return RECORD_MEMBER.matcher(target).matches()
                            && (allowedTarget == null || !access.getName().matches(allowedTarget));
                }));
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
