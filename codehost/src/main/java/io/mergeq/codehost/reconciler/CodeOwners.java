package io.mergeq.codehost.reconciler;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The rules of a CODEOWNERS file in GitHub's syntax, last line first. The first that matches a path decides. */
record CodeOwners(List<Rule> rules) {
    /** GitHub uses the first of these that exists. */
    static final List<String> FILE_PATHS = List.of(".github/CODEOWNERS", "CODEOWNERS", "docs/CODEOWNERS");

    private static final Pattern WORD = Pattern.compile("(?:\\\\.|[^\\s\\\\])++");
    private static final Pattern GLOB_TOKEN = Pattern.compile("(?<![^/])\\*\\*(?:/|$)|\\*+|\\\\?.");

    /** The approval of one of {@code owners} suffices. Without owners, none is needed. */
    record Rule(Pattern pattern, List<String> owners) {}

    static CodeOwners parseFile(String text) {
        List<Rule> rules = new ArrayList<>();
        for (String line : text.replace("\uFEFF", "").lines().toList()) {
            List<String> words = WORD.matcher(line)
                    .results()
                    .map(MatchResult::group)
                    .takeWhile(word -> !word.startsWith("#"))
                    .toList();
            // GitHub skips a line with an owner that is neither an account nor an address.
            if (!words.isEmpty() && words.stream().skip(1).allMatch(owner -> owner.contains("@"))) {
                rules.add(new Rule(compileGlob(words.get(0)), words.subList(1, words.size())));
            }
        }
        return new CodeOwners(Lists.reverse(rules));
    }

    /** Names the first of {@code paths} that has owners, none of whom satisfies {@code hasApproved}. */
    Optional<String> describeMissingApproval(List<String> paths, Predicate<String> hasApproved) {
        for (String path : paths) {
            List<String> owners = rules.stream()
                    .filter(rule -> rule.pattern().matcher(path).matches())
                    .findFirst()
                    .map(Rule::owners)
                    .orElse(List.of());
            if (!owners.isEmpty() && owners.stream().noneMatch(hasApproved)) {
                return Optional.of("the latest commit lacks the approval of a code owner of " + path + ": "
                        + String.join(" or ", owners));
            }
        }
        return Optional.empty();
    }

    /** As in gitignore(5), but without ranges and negation, and a final "/*" matches no file of a subdirectory. */
    private static Pattern compileGlob(String glob) {
        String name = CharMatcher.is('/').trimFrom(glob);
        String expression = GLOB_TOKEN
                .matcher(name)
                .results()
                .map(token -> switch (token.group()) {
                    case "**/" -> "(?:.*/)?";
                    case "?" -> "[^/]";
                    default ->
                        token.group().equals("**") && token.end() == name.length()
                                ? ".*"
                                : token.group().startsWith("*")
                                        ? "[^/]*"
                                        : Pattern.quote(token.group().replaceFirst("^\\\\", ""));
                })
                .collect(Collectors.joining());
        String prefix = glob.startsWith("/") || name.contains("/") ? "" : "(?:.*/)?";
        String suffix = glob.endsWith("/") ? "/.*" : glob.endsWith("/*") ? "" : "(?:/.*)?";
        return Pattern.compile(name.isEmpty() ? ".*" : prefix + expression + suffix, Pattern.DOTALL);
    }
}
