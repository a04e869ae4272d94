package io.mergeq.worker.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckoutErrorsTest {
    @ParameterizedTest
    @CsvSource({
        "Could not resolve host: git.example.com, true",
        "ssh: Could not resolve hostname git.example.com: Name or service not known, true",
        "dial tcp: lookup lfs.example.com: no such host, true",
        "git fetch received nothing from the remote for 15 s, true",
        "The requested URL returned error: 502, true",
        "The requested URL returned error: 403, false",
        "git@git.example.com: Permission denied (publickey)., false"
    })
    void onlyAnUnavailableServerIsTemporary(String message, boolean expected) {
        assertThat(CheckoutErrors.isTemporary(message)).isEqualTo(expected);
    }
}
