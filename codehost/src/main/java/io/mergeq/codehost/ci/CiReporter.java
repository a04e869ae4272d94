package io.mergeq.codehost.ci;

import com.google.common.base.Ascii;

/** The source of a check's result, as the code host has authenticated it. */
public sealed interface CiReporter {
    /** An account that posts commit statuses. That of a GitHub App is {@code SLUG[bot]}. Both hosts ignore the case of a login. */
    record Account(String login) implements CiReporter {
        public Account {
            login = Ascii.toLowerCase(login);
        }
    }

    /** A GitHub App that creates check runs. */
    record App(long id) implements CiReporter {}

    /** The code host's own workflows: GitHub Actions or Gitea Actions. */
    record Actions() implements CiReporter {}
}
