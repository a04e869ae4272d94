package io.mergeq.coordinator.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.mergeq.config.Role;
import io.mergeq.config.Token;
import io.mergeq.config.User;
import io.mergeq.coordinator.auth.RepositoryRights.Level;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileUserRightsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            default | '' | SUBMIT
            default | https://127.0.0.1/team/tools | NONE
            https://127.0.0.1/team/tools | git@127.0.0.1:team/tools.git | SUBMIT
            https://127.0.0.1/team/tools | https://127.0.0.1/team/tools-private | NONE
            https://127.0.0.1/team/tools | https://127.0.0.1:3000/team/tools | NONE
            https://127.0.0.1/team/tools | '' | NONE
            https://127.0.0.1/team/* | ssh://git@127.0.0.1/team/tools | SUBMIT
            https://127.0.0.1/team/* | https://127.0.0.1/team-b/tools | NONE
            https://127.0.0.1/team/* | '' | SUBMIT
            * | /repositories/any | SUBMIT
            """)
    void grantCoversOnlyItsRepositories(String grant, String repository, Level expected) {
        User user =
                new User("li", Role.SUBMITTER, Token.generate().computeHash(), List.of(User.parseRepository(grant)));

        assertThat(new FileUserRights(user, Optional.of("https://bot:secret@127.0.0.1/team/own.git"))
                        .getLevel(repository))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tools", "team/tools", "https://127.0.0.1/*/tools", ""})
    void refusesGrantThatIsNoUrlOrPrefix(String grant) {
        assertThatThrownBy(() -> User.parseRepository(grant))
                .hasMessageContaining("must be 'default', '*', or a git URL");
    }
}
