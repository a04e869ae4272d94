package io.mergeq.codehost.gitea;

import static org.assertj.core.api.Assertions.assertThat;

import io.mergeq.codehost.BranchRules;
import io.mergeq.codehost.CommitStatus;
import io.mergeq.codehost.Json;
import io.mergeq.config.LandingConfig;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GiteaRulesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "* | ci / test (pull_request) | true",
                "ci / * (push) | ci / a/b (push) | true",
                "ci/{a,b} | ci/b | true",
                "ci | ci/lint | false",
                "a.b | axb | false",
                "[ | [ | true",
                "ci/{a,{b,c}?} | ci/c1 | true",
                "ci/[!a-c] | ci/b | false",
                "a\\* | ab | false",
                "t?st | t\u00e9st | true",
                "[\u6d4b\u8bd5] | \u8bd5 | true",
                "\u6d4b* | \u6d4b\u8bd5 | true"
            })
    void patternsMatchStatusNames(String pattern, String name, boolean expected) {
        assertThat(GiteaRules.parsePattern(pattern)
                        .matcher()
                        .test(new BranchRules.Check(name, 0, CommitStatus.State.SUCCESS)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"*, false", "mergeq/*, false", "mergeq?build/*, false", "**, true", "mergeq/**, true", "*/*/b?, true"})
    void onlyADoubleStarOfABranchRuleMatchesASlash(String pattern, boolean expected) {
        assertThat(GiteaRules.parseBranchGlob(pattern).test("mergeq/build/b0")).isEqualTo(expected);
    }

    @Test
    void enabledSettingOfALaterGiteaIsNamed() throws IOException {
        assertThat(GiteaRules.listUnsupportedRules(
                        Json.MAPPER.readTree("{\"allow_squash_merge\": true}"),
                        Json.MAPPER.readTree(
                                "{\"block_on_outdated_branch\": true, \"block_on_open_threads\": true, \"require_linear_history\": false}"),
                        LandingConfig.MergeMethod.SQUASH))
                .containsExactly("the branch protection's setting block_on_open_threads");
    }
}
