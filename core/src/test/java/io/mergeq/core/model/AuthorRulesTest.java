package io.mergeq.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthorRulesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            renovate | Renovate <r@127.0.0.1> | li | true
            r@* | Renovate <r@127.0.0.1> | li | true
            ci-* | Li <l@127.0.0.1> | ci-nightly | true
            *[bot] | dependabot[bot] <d@127.0.0.1> | li | true
            a*b*c | a-b-b-c | li | true
            bot | Abbot <a@127.0.0.1> | li | false
            ab*ba | aba | li | false
            a*b*b | ab | li | false
            """)
    void matchesNameAddressOrSubmitter(String pattern, String author, String submitter, boolean expected) {
        assertThat(new AuthorRules(List.of(pattern), null).assignsLowPriority(author, submitter))
                .isEqualTo(expected);
    }
}
