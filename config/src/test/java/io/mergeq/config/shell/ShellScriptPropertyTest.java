package io.mergeq.config.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class ShellScriptPropertyTest {
    private static final int COMMAND_COUNT = 250;
    private static final int FUZZ_INPUT_COUNT = 20_000;

    /**
     * Each template runs all its parts and passes if they do. None handles a failure except by exiting. {@code @} stands for a
     * block, {@code ^} for a quoted block, {@code %} for a simple command, and {@code #} for a unique number.
     */
    private static final List<String> TEMPLATES =
            """
            @; @
            @; true
            { @; } && { @; }; true
            ( @ ) && echo done; true
            { @; } || exit 1; true
            ( @ ) || { echo failed; exit 1; }
            if @; then :; else exit 1; fi
            if ! { @; }; then exit 1; fi
            if true; then @; fi
            until bash -c ^; do exit 1; done
            [ -d / ] && { @; }; true
            for i in 1 2; do @; done
            case a in a) @;; esac
            while true; do @; break; done | cat
            { @; } | { @; }
            { @; } | tail -1
            { @; } | head -n 0
            { @; } | grep -v absent | cat
            echo a | { @; }
            echo "$( @ )" | cat
            : $( @ )
            : $( { @; } | grep absent)
            : $(test -d / && { @; })
            : $( { @; } 2>/dev/null)
            x=$( @ )
            x=$( @ )$( @ ) || exit 1
            export x="$( @ )"
            : `%`
            for i in $( @ ); do :; done
            [ -n "a$( @ )" ] || exit 1
            if [ -z "a$( @ )" ]; then :; fi
            od -N 1 <( @ )
            { { @; } <<E#\\nE#\\n}
            : "$({ @; } <<E#\\nE#\\n)"
            cat <<<"$( @ )"
            (exec true $( @ ))
            f#() { @; }; f#
            f#() { g#; }; g#() { @; }; f# || exit 1
            f#() { @; }; name=f#; $name || exit 1
            { @; } & wait
            { @; } && echo done & wait
            { @; } | cat & jobs; wait
            { @; } & a#=$!; true & wait $a# $!
            { @; } & true & wait $!
            { @; } & a#=$!; true & wait $! || kill $a#
            @; [ -f step ] && %
            { @; } & wait -f $!
            echo a | while read -r line; do { @; } & done; wait
            (trap 'exit 0' EXIT; @)
            (trap ^ EXIT; true)
            (trap : EXIT; { @; } & a#=$!; true & wait $! || kill $a#)
            eval ^
            eval ^ || exit 1
            bash -c ^
            sh -c ^ || exit 1
            env A=1 timeout 100 sh -ec ^
            """.lines().map(template -> template.replace("\\n", "\n")).toList();

    private static final List<String> FUZZ_TOKENS = List.of(
            " ",
            "\n",
            "'",
            "\"",
            "`",
            "\\",
            "$",
            "$(",
            "$((",
            "${",
            "$'",
            "(",
            ")",
            "{ ",
            "}",
            "<(",
            ">(",
            "<<",
            "<<a",
            "<<<",
            "\na\n",
            "|",
            "&",
            ";",
            ";;",
            "#",
            "[[ ",
            " ]]",
            "=",
            "!",
            "eval ",
            "trap ",
            "bash -c ",
            "sh ",
            "-o ",
            "command ",
            "exit",
            "function ",
            "case ",
            "for ",
            "if ",
            "while ",
            "\r",
            "\0",
            "é",
            "\uD83D");

    /** Generates commands whose simple commands are numbered calls of the script {@code step}. */
    private static final class CommandGenerator {
        private final Random random;
        private int stepCount;
        private int templateCount;

        CommandGenerator(long seed) {
            this.random = new Random(seed * 0x9E3779B97F4A7C15L);
        }

        String generateBlock(int depth) {
            if (depth == 0 || (templateCount > 0 && random.nextInt(4) == 0)) {
                return "sh step " + ++stepCount;
            }
            String number = Integer.toString(templateCount++);
            StringBuilder result = new StringBuilder();
            for (char character :
                    TEMPLATES.get(random.nextInt(TEMPLATES.size())).toCharArray()) {
                result.append(
                        switch (character) {
                            case '@' -> generateBlock(depth - 1);
                            case '^' -> quoteText(generateBlock(depth - 1));
                            case '%' -> generateBlock(0);
                            case '#' -> number;
                            default -> character;
                        });
            }
            return result.toString();
        }

        private String quoteText(String text) {
            return random.nextBoolean()
                    ? "'" + text.replace("'", "'\\''") + "'"
                    : '"' + text.replaceAll("[$`\"\\\\]", "\\\\$0") + '"';
        }
    }

    @Test
    void failsWheneverAnySimpleCommandFails(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("step"), "(echo output) 2>&-; [ $1 != $FAILING_STEP ]\n");

        long acceptedCount = IntStream.range(0, COMMAND_COUNT)
                .parallel()
                .filter(seed -> checkCommand(seed, directory))
                .count();

        assertThat(acceptedCount).isGreaterThan(COMMAND_COUNT / 2);
    }

    @Test
    void throwsOnlyItsRefusalForMutatedCommands() {
        Random random = new Random(1);
        for (int seed = 0; seed < FUZZ_INPUT_COUNT; seed++) {
            StringBuilder command = new StringBuilder(seed % 4 == 0 ? "" : new CommandGenerator(seed).generateBlock(2));
            for (int count = random.nextInt(6); count >= 0; count--) {
                int offset = random.nextInt(command.length() + 1);
                command.replace(
                        offset, offset + random.nextInt(3), FUZZ_TOKENS.get(random.nextInt(FUZZ_TOKENS.size())));
            }
            tryCreateScript(command.toString());
        }
    }

    @Test
    void throwsOnlyItsRefusalForTheLongestRepetitions() {
        for (String token : FUZZ_TOKENS) {
            for (String separator : List.of("", "a", " a ")) {
                String unit = token + separator;
                tryCreateScript("echo " + unit.repeat(60_000 / unit.length()));
                tryCreateScript(unit.repeat(60_000 / unit.length()) + "true");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"echo ${", "echo $(", "echo $((", "echo \"${", "( ", "{ ", "f() ", "eval ", "if ", "a=(\"$("})
    void refusesDeepNesting(String opener) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ShellScript.createScript(opener.repeat(5_000) + "true"))
                .withMessageContaining("levels deep");
    }

    @Test
    void refusesCommandWhoseScriptExceedsOneArgument() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ShellScript.createScript("a | b;".repeat(10_000)))
                .withMessageContaining("too long");
    }

    /** Returns whether the command of {@code seed} is accepted. */
    private static boolean checkCommand(int seed, Path directory) {
        CommandGenerator generator = new CommandGenerator(seed);
        String command = generator.generateBlock(3);
        Optional<String> script = tryCreateScript(command);
        for (int step = 0; script.isPresent() && step <= generator.stepCount; step++) {
            assertThat(runScript(script.get(), step, directory) == 0)
                    .as("whether this passes when step %d fails: %s", step, command)
                    .isEqualTo(step == 0);
        }
        return script.isPresent();
    }

    private static int runScript(String script, int failingStep, Path directory) {
        ProcessBuilder builder = new ProcessBuilder("bash", "--posix", "-c", script)
                .directory(directory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("FAILING_STEP", Integer.toString(failingStep));
        try {
            return builder.start().waitFor();
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    private static Optional<String> tryCreateScript(String command) {
        try {
            return Optional.of(ShellScript.createScript(command));
        } catch (RuntimeException e) {
            assertThat(e).as(command).hasMessageMatching("(?s)(line \\d+ of the command|must |is too long).{1,700}");
            assertThat(e).isExactlyInstanceOf(IllegalArgumentException.class);
            return Optional.empty();
        }
    }
}
