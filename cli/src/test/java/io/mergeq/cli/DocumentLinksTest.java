package io.mergeq.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the relative links of the manual and of the top-level documents. */
class DocumentLinksTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)\\s]+)\\)");
    private static final Pattern SH_SNIPPET = Pattern.compile("(?ms)^ *```sh\n(.*?)^ *```");

    /** A POSIX shell parses these, but gives them another meaning. */
    private static final Pattern BASH_SYNTAX =
            Pattern.compile("(?m)\\[\\[ |[{][\\w-]*,[\\w,-]*}|^ *source |&>|\\s[$]'|-o pipefail");

    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    static List<Path> listManualPages() throws IOException {
        try (Stream<Path> paths = Files.walk(ROOT.resolve("docs"))) {
            return paths.filter(path -> path.toString().endsWith(".md")).toList();
        }
    }

    static Stream<Path> listTopLevelDocuments() {
        return Stream.of("README.md", "CONTRIBUTING.md", "CHANGELOG.md").map(ROOT::resolve);
    }

    @ParameterizedTest
    @MethodSource({"listManualPages", "listTopLevelDocuments"})
    void everyRelativeLinkResolves(Path document) throws IOException {
        assertThat(findBrokenLinks(document)).as("broken links in %s", document).isEmpty();
    }

    @ParameterizedTest
    @MethodSource({"listManualPages", "listTopLevelDocuments"})
    void everySnippetThatIsMarkedShParsesInSh(Path document) throws IOException, InterruptedException {
        for (MatchResult snippet :
                SH_SNIPPET.matcher(Files.readString(document)).results().toList()) {
            Process process = new ProcessBuilder("sh", "-n", "-c", snippet.group(1)).start();

            assertThat(process.waitFor()).as(snippet.group(1)).isZero();
            assertThat(snippet.group(1)).doesNotContainPattern(BASH_SYNTAX);
        }
    }

    /** The release archive has the manual, but not the journal. */
    @ParameterizedTest
    @MethodSource("listManualPages")
    void manualDoesNotLinkToJournal(Path page) throws IOException {
        assertThat(findMatches(RELATIVE_LINK, page))
                .as("links in %s", page)
                .noneMatch(link -> link.contains("journal/"));
    }

    @Test
    void reportsMissingFilesAndAnchorsOutsideCodeBlocks(@TempDir Path directory) throws IOException {
        Path document = Files.writeString(directory.resolve("page.md"), """
                # The team's `CI`
                [valid](page.md#the-teams-ci) [valid](#the-teams-ci) [file](missing.md) [anchor](#comment)
                ```sh
                # comment
                echo '[code](code.md)'
                ```
                """);

        assertThat(findBrokenLinks(document)).containsExactly("missing.md", "#comment");
    }

    private static List<String> findBrokenLinks(Path document) throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        for (String link : findMatches(RELATIVE_LINK, document)) {
            String[] pathAndAnchor = link.split("#", 2);
            Path target = pathAndAnchor[0].isEmpty() ? document : document.resolveSibling(pathAndAnchor[0]);
            if (!Files.exists(target) || (pathAndAnchor.length == 2 && !hasAnchor(target, pathAndAnchor[1]))) {
                brokenLinks.add(link);
            }
        }
        return brokenLinks;
    }

    /** Derives anchors from headings as GitHub does. */
    private static boolean hasAnchor(Path document, String anchor) throws IOException {
        return findMatches(HEADING, document).stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .anyMatch(anchor::equals);
    }

    /** Returns the first group of each match of {@code pattern} outside the code blocks of {@code document}. */
    private static List<String> findMatches(Pattern pattern, Path document) throws IOException {
        String prose = CODE_BLOCK.matcher(Files.readString(document)).replaceAll("");
        return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
    }
}
