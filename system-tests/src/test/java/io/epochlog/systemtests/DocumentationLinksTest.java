package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual in the packaged archive, which has no sources, journal or experiments to link to. */
class DocumentationLinksTest {
    private static final Pattern LINK = Pattern.compile("]\\(([^)\\s]+)\\)");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");

    @TempDir
    Path directory;

    @Test
    void archiveHasEveryLinkTargetAndIndexesEveryPage() throws IOException {
        String name = "epochlog-" + System.getProperty("epochlog.version");
        Path archive = Installation.getHomeDirectory().resolve("target/" + name + ".tar.gz");
        new TestProcess("tar", "-xzf", archive.toString(), "-C", directory.toString(), "--exclude=*.jar")
                .run()
                .assertSuccess();
        Path home = directory.resolve(name);

        assertThat(findBrokenLinks(home)).isEmpty();
        assertThat(home.resolve("README.md")).content().contains("](docs/README.md)");
        Path manual = home.resolve("docs");
        Path indexPage = manual.resolve("README.md");
        String index = Files.readString(indexPage);
        assertThat(listPages(manual))
                .filteredOn(page -> !page.equals(indexPage))
                .isNotEmpty()
                .allMatch(page -> index.contains("](" + manual.relativize(page) + ")"), "docs/README.md links to it");
    }

    @Test
    void reportsMissingFileAndHeading() throws IOException {
        Files.writeString(directory.resolve("a.md"), """
                ## The `log dump` command, in full
                [1](#the-log-dump-command-in-full) [2](a.md) [3](b.md) [4](a.md#comment) [5](https://example.com/c.md)
                ```sh
                # comment
                ```
                """);

        assertThat(findBrokenLinks(directory)).containsExactly("a.md: b.md", "a.md: a.md#comment");
    }

    private static List<String> findBrokenLinks(Path root) throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : listPages(root)) {
            Matcher matcher = LINK.matcher(readWithoutCodeBlocks(page));
            while (matcher.find()) {
                URI link = URI.create(matcher.group(1));
                if (!link.isAbsolute() && !hasTarget(page, link)) {
                    brokenLinks.add(root.relativize(page) + ": " + link);
                }
            }
        }
        return brokenLinks;
    }

    private static boolean hasTarget(Path page, URI link) throws IOException {
        Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
        return Files.exists(target)
                && (link.getFragment() == null || listAnchors(target).contains(link.getFragment()));
    }

    /** An anchor is its heading in lowercase, without punctuation and with hyphens for spaces. */
    private static List<String> listAnchors(Path page) throws IOException {
        return readWithoutCodeBlocks(page)
                .lines()
                .filter(line -> line.startsWith("#"))
                .map(line -> line.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }

    private static String readWithoutCodeBlocks(Path page) throws IOException {
        return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    }

    private static List<Path> listPages(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(path -> path.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
    }
}
