package io.epochlog.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The derived formats of released versions never change. Edit their listings only to follow a renamed type or
 * component. Encodings that are written by hand are covered by {@link DataCompatibilityTest}.
 */
class WireFormatTest {
    private static final List<Class<?>> CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("io.epochlog").stream()
                    .<Class<?>>map(JavaClass::reflect)
                    .toList();

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3, FeatureVersion.V4})
    void keepsFormatsOfReleasedVersion(int version) throws IOException {
        Set<String> releasedLines =
                Set.copyOf(Files.readAllLines(Path.of("src/test/resources/wire-formats/version-" + version + ".txt")));

        assertThat(releasedLines).isNotEmpty();
        assertThat(listChanges(releasedLines, WireFormats.describeFormats(CLASSES, version)))
                .isEmpty();
    }

    @Test
    void reportsChangedAndUnversionedComponents() {
        Set<String> releasedLines = Set.of(
                "WireFormatTest$Message tag=1 Sample",
                "WireFormatTest$Message tag=2 Removed",
                "WireFormatTest$Sample index=0 long offset");

        assertThat(listChanges(releasedLines, WireFormats.describeFormats(List.of(Sample.class), 1)))
                .containsExactly(
                        "added: WireFormatTest$Sample index=1 int unversioned",
                        "missing: WireFormatTest$Message tag=2 Removed");
    }

    /** A new type, tag or last enum constant changes no existing encoding. A new component of a released record does. */
    private static List<String> listChanges(Set<String> releasedLines, Set<String> currentLines) {
        Set<String> releasedTypes = releasedLines.stream()
                .map(line -> line.split(" "))
                .flatMap(words -> Stream.of(words[0], words[0] + "$" + words[2]))
                .collect(Collectors.toSet());
        return Stream.concat(
                        releasedLines.stream()
                                .filter(line -> !currentLines.contains(line))
                                .map(line -> "missing: " + line),
                        currentLines.stream()
                                .filter(line -> line.contains(" index=") && !releasedLines.contains(line))
                                .filter(line -> releasedTypes.contains(line.split(" ")[0]))
                                .map(line -> "added: " + line))
                .sorted()
                .toList();
    }

    private sealed interface Message {}

    @WireTag(1)
    private record Sample(
            long offset, int unversioned, @Since(2) int versioned) implements Message {}
}
