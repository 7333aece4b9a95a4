package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Comments cite promises, rules and hazards by IDs such as P3, R13 or H23, which the manual must define. */
class RuleCitationTest {
    private static final Pattern COMMENT = Pattern.compile("(?s:/\\*\\*.*?\\*/)|(?m:^\\s*// .*)");

    /** Versions, the JIT compilers and percentiles have the same form. */
    private static final Pattern CITATION = Pattern.compile("\\b(?!V|C[12]\\b|P99)([A-Z]\\d{1,2})\\b");

    /** An ID is defined in the first column of a table, or at the start of a sentence in the table of hazards. */
    private static final Pattern DEFINITION =
            Pattern.compile("(?m)(?:^\\| (?:[A-Z]\\d+, )?|(?:\\| |\\. )(?=H))([A-Z]\\d{1,2})\\b");

    @Test
    void manualDefinesEveryCitedId() throws IOException {
        Path home = Installation.getHomeDirectory();
        Set<String> definedIds = new TreeSet<>();
        for (Path page : listFiles(home.resolve("docs"), ".md")) {
            DEFINITION.matcher(Files.readString(page)).results().forEach(match -> definedIds.add(match.group(1)));
        }
        Set<String> citedIds = new TreeSet<>();
        try (Stream<Path> modules = Files.list(home)) {
            for (Path sources : modules.map(module -> module.resolve("src"))
                    .filter(Files::isDirectory)
                    .toList()) {
                for (Path file : listFiles(sources, ".java")) {
                    COMMENT.matcher(Files.readString(file))
                            .results()
                            .flatMap(
                                    comment -> CITATION.matcher(comment.group()).results())
                            .forEach(match -> citedIds.add(match.group(1)));
                }
            }
        }

        assertThat(citedIds).contains("P3", "R13", "H23").isSubsetOf(definedIds);
    }

    private static List<Path> listFiles(Path root, String suffix) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.toString().endsWith(suffix)).toList();
        }
    }
}
