package io.mergeq.codehost.reconciler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodeOwnersTest {
    @ParameterizedTest
    @CsvSource({
        "*, a/b.c, true",
        "*.js, a/b.js, true",
        "*.js, a/b.jsx, false",
        "/build/logs/, build/logs/a/b, true",
        "/build/, a/build/b, false",
        "docs/*, docs/a.md, true",
        "docs/*, docs/a/b.md, false",
        "apps/, a/apps/b, true",
        "apps/, apps, false",
        "**/logs, a/b/logs/c, true",
        "a/**/b, a/b, true",
        "a/**, a/b/c, true",
        "/a?c, abc, true",
        "/a[b]c, a[b]c, true",
        "/a\\ b, a b, true",
        "/Docs, docs/a, false",
        "a/b, c/a/b, false"
    })
    void patternMatchesPath(String pattern, String path, boolean expectedOwned) {
        assertThat(CodeOwners.parseFile(pattern + " @noor")
                        .describeMissingApproval(List.of(path), owner -> false)
                        .isPresent())
                .isEqualTo(expectedOwned);
    }

    @Test
    void lastValidLineDecidesAndOneOwnerSuffices() {
        CodeOwners owners = CodeOwners.parseFile(
                "\uFEFF* @ada\r\n\r\n# /a @mei\r\n/a @raj @noor # @mei\r\n/a/free\r\n/a invalid\r\n");
        assertThat(owners.describeMissingApproval(List.of("a/b", "a/free/c"), "@noor"::equals))
                .isEmpty();
        assertThat(owners.describeMissingApproval(List.of("a/b"), "@mei"::equals))
                .isPresent();
        assertThat(owners.describeMissingApproval(List.of("a/b", "c"), "@noor"::equals)
                        .orElseThrow())
                .endsWith("c: @ada");
    }
}
