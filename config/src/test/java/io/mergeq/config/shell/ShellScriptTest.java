package io.mergeq.config.shell;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ShellScriptTest {
    /** Both write more than a pipe holds before they exit. */
    private static final String FUNCTIONS =
            "passing() { sh -c 'seq 100000'; }; failing() { sh -c 'seq 100000; exit 1'; }\n";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "false\ntrue",
                "false; true",
                "status=1; trap 'exit $status' EXIT; exit 0",
                "false || exit $(echo $?)",
                "statuses='0 1'; exit $statuses",
                "trap 'exit 0 0' EXIT",
                "flock /dev/null sh -c 'false; true'",
                "a-b() { false; true; }; a-b",
                "a-b() { true; }\necho $(a-b; false; true)",
                "source absent.sh; true",
                "false | tee /dev/null",
                "false | cat\ntrue",
                "! yes | grep -q y\ntrue",
                "false\r\ntrue\r\n",
                "false && true\ntrue",
                "! true\ntrue",
                "true &&\nfalse && true\n\n# comment\ntrue",
                "failing | head",
                "failing |& head -1\ntrue",
                "failing 2>&1 |\n  tee /dev/null | # comment\n  head -1",
                "failing | grep -q 1",
                "failing | grep -q 1 && true",
                "yes | failing | head -1",
                "failing | while read -r line; do break; done",
                "echo a | grep a\nfailing | cat",
                "passing | grep -q absent\ntrue",
                "cat /nonexistent | head",
                "false && true; true",
                "false && test -d /\ntrue",
                "false && echo 'exit now' | grep exit\ntrue",
                "true && test -f /nonexistent && true\ntrue",
                "test -d / && false && true\ntrue",
                "false || false && true\ntrue",
                "! true && true\ntrue",
                "true && ! true\ntrue",
                "(false; true) && true",
                "if true; then\n  false && true\n  true\nfi",
                "for x in 1 0; do (exit $x) && true; done",
                "case a in a|b) ! true; true;; esac",
                "check() { false && true; true; }\ncheck",
                "cat <<END && true\na\nEND\nfalse && true\ntrue",
                "value=$(failing | head -1)",
                "value=`failing | head -1`",
                "export value=$(false)\ntrue",
                "echo \"$(false)\"",
                "for name in $(failing | head -1); do true; done",
                "test -z \"$(false)\"",
                "while read -r line; do true; done < <(echo a; false)",
                "if failing | grep -q 1; then exit 1; fi",
                "set -o pipefail; if ! failing 2>&1 | grep -v warning; then exit 1; fi",
                "set -euo pipefail; if failing | grep -q 1; then exit 1; else echo clean; fi",
                "set -o pipefail; if failing | grep -q 1; then :; else exit 1; fi",
                "set -o pipefail; if failing | grep -q 1; then exit 1; fi",
                "f() { if failing | grep -q 1; then :; fi; }; set -o pipefail; f",
                "(set -o pipefail; if ! failing | grep -q 1; then :; fi)",
                "true || true | cat && false; : ${PIPESTATUS[0]}",
                "set -o pipefail; until failing | grep -v warning; do exit 1; done",
                "bash -o pipefail -c 'if ! sh -c \"echo a; false\" | grep a; then exit 1; fi'",
                "set +o pipefail; failing | cat && exit ${PIPESTATUS[0]}",
                "set +o pipefail; true | failing | cat && test ${PIPESTATUS[1]} = 0 && true",
                "if ! failing | cat && test ${PIPESTATUS[1]} = 0; then exit 1; fi",
                "failing | cat && echo ${PIPESTATUS[0]}; true",
                "eval 'false && true; true'",
                "eval \"! true; echo \\\"$PWD\\\"\"",
                "bash -c 'false; true'",
                "bash -c 'false; true' || exit 1",
                "bash -o nounset -xc 'failing=1; (exit $failing) | cat' name",
                "status=1; bash -c \"(exit $status) && true; true\"",
                "bash -c \"echo \\$(false)\"",
                "bash -c 'eval \"false && true; true\"'",
                "cat <<END\n$(false)\nEND\ntrue",
                "cat <<A <<-B | cat\nit's\nA\n\t\"`false`\n\tB",
                "false & job=$!\nwait $job",
                "false & sleep 0.1; true & wait",
                "false & a=$!; true & wait $a $!",
                "false & a=$!; true & pids=($a $!); wait \"${pids[@]}\"",
                "sh -c 'sleep 0.1; exit 1' & true & wait $(jobs -p)",
                "false & true & sleep 0.2; wait %1 %2",
                "false & wait --",
                "false & true & sleep 0.2; wait -n; wait -n",
                "false & sleep 0.5; kill $! || true",
                "sleep 60 & server=$!; trap 'kill $server' EXIT; false",
                "false & job=$!; true & wait $!; [ -d /absent ] && kill $job; exec true",
                "false & job=$!; true & wait $!; [ -d /absent ] && kill $job; exit 0",
                "for name in $(false | grep -v slow); do true; done",
                "exec echo $(false)",
                "echo \"$(false <<END\na\nEND\n)\"",
                "echo `false | sed 's/\\.py$/.sh/'`",
                "echo $(false 2>/dev/null)",
                "echo $(cat /nonexistent)",
                "echo $(false | cat 2>/dev/null)",
                "echo $(</nonexistent)",
                "echo $(exec false)",
                "echo $(false) || exit 1",
                "echo \"$(false; true)\" | cat",
                "echo a | while true; do read -r line || break; false; done | cat",
                "(false; true) && echo done & wait",
                "sh -c 'false; true'",
                "/bin/sh -c \"false | cat\"",
                "eval false '&&' true\\; true",
                "trap 'false && true' EXIT; true",
                "finish() { true; exit $?; }; trap finish EXIT; false",
                "while read -r line; do true; done </nonexistent; true",
                "! grep -qs root /nonexistent /etc/passwd; true",
                "! PATH=/nonexistent grep -q a /dev/null; true",
                "true; test -f /nonexistent && echo /nonexistent",
                "true; [ ! -e / ] && sh /dev/null",
                "! grep root /etc/passwd /nonexistent",
                ": $(find / -maxdepth 0 -exec false {} + 2>/dev/null)",
                "true; command -v absent-program && absent-program",
                "true; [ -f /bin/false ] && /bin/false && true",
                "! cat /nonexistent | grep -q a; true",
                "! grep -E '(' /etc/passwd",
                "! grep -f /nonexistent /etc/passwd",
                "! echo a | grep a - /nonexistent",
                "! grep a <(echo a) /nonexistent",
                "! command grep root /etc/passwd /nonexistent",
                "set -- 1; trap 'exit $1' EXIT; exit 0",
                "exit 0 >/nonexistent/file; true",
                "true & exec false; wait",
                "readonly status=0 file=a IFS; false & wait",
                "f() { echo a >/nonexistent/file && true; }; f || exit 1"
            })
    void failsIfAnyLineFails(String command) throws Exception {
        assertThat(runCommand(command)).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "false || true\ntrue",
                "! grep -qs a /nonexistent",
                ": / && cd \"$_\" && test \"`: a && echo $_`\" = a",
                "cd $(mktemp -d); echo a=1 >file; source file; rm -r $PWD; . ./absent.sh || test $a = 1",
                "a-b() { true; }; a-b",
                "! grep -q a /nonexistent; ! cat /nonexistent 2>/dev/null | grep -q a",
                "test -z \"$(ls /nonexistent 2>/dev/null)$(grep -s a /nonexistent)\"",
                "if [ \"$(cat /nonexistent 2>/dev/null | tr a b)\" = b ]; then false; fi",
                "true; [ -f absent.sh ] && sh ./absent.sh",
                "! grep a /nonexistent /dev/null",
                "sleep 60 & kill -HUP $!",
                "sleep 60 & echo $! | xargs kill",
                "if true; then true & else false & fi; wait $!",
                "trap 'kill $!' EXIT; sleep 60 & true",
                "set -C; PATH=/nonexistent; read -r line < <(pwd)",
                "grep -q a <(sh -c 'echo a; exec sleep 60' || true)",
                "yes | head -n 1",
                "echo a | grep b | cat",
                "set +o pipefail; false | true",
                "[ -f /nonexistent ] && exit 1\ntrue",
                "echo a | grep -q b && false\ntrue",
                "set +e\nfalse && true\ntest $? = 1",
                "false && true \\\n|| true",
                "if false && true\nthen false\nfi",
                "read -r line <<END\na && b\nEND\ntest \"$line\" = 'a && b'",
                "! false\n\n",
                "yes | true",
                "while true; do echo y; done | head -1",
                "LC_ALL=C tr -dc a-z </dev/urandom | fold -w 8 | head -1",
                "passing | head -1",
                "passing | grep -q 1\ntrue",
                "passing | sort | sed 1q",
                "test \"$(passing | head -1)\" = 1 && test `yes | head -1` = y",
                "if passing | grep -q 1; then true; else false; fi",
                "if failing | head -1; then false; fi",
                "if failing | grep -q 1; then true; else false; fi",
                "set -o pipefail; if passing | grep -q 1 && ! passing | grep absent; then true; else false; fi",
                "set -o pipefail; if failing | grep -q absent; then false; fi",
                "set -euo pipefail; if passing | grep -q 1; then true; else false; fi",
                "(set -o pipefail); bash -o pipefail -c 'true; true'; if failing | grep -q 1; then true; else false; fi",
                "set -o pipefail; bash -c 'if sh -c \"echo a; false\" | grep a; then true; else false; fi'",
                "true || true | cat && value=${PIPESTATUS[*]}; test $value = 0",
                "if false && ! true | cat && : ${PIPESTATUS[0]}; then false; fi",
                "test \"$(set +o pipefail; false | cat && echo ${PIPESTATUS[0]})\" = 1",
                "if passing | grep -q 1; then bash -c 'true | cat; exit ${PIPESTATUS[0]}'; fi",
                "set -o pipefail; if ! { failing || true; } | grep -q 1; then false; fi",
                "set -o pipefail; set +o pipefail; if ! failing | grep -q 1; then false; fi",
                "set -o pipefail; if failing | grep -q 1; then false; fi || true",
                "set +o pipefail; failing | cat && test \"${PIPESTATUS[*]}\" = '1 0'",
                "if passing | grep -q 1; then passing | cat; exit ${PIPESTATUS[0]}; fi; false",
                "set +e; failing | head -1; test \"${PIPESTATUS[*]}\" = '1 0'",
                "cd / && value=1 && true\ntest $PWD$value = /1",
                "command -v absent-program && false && false\ntrue",
                "[[ a =~ ^(b|c)$ && a < b ]] && false\n((1 | 0 && 0)) && false\ntrue",
                "test -d /absent || test -d /absent && false\ntrue",
                "true || false && true\ntrue",
                "cat <<-'A' <<B | grep -q 'x | y'\n\t' && (\n\tA\nx | y\nB\ntrue",
                "test \"a | b && ! c\" = 'a | b && ! c' # don't | change",
                "list=(a 'b )' $(echo c)); test ${#list[@]}${absent:-'|'}$((1|2)) = '3|3'",
                "case b in\n(a) false;;\nb|c) true\nesac",
                "function check { true; }; time check && true &>/dev/null",
                "for ((i = 0; i < 2; i++)); do until true; do false; done; done",
                "for name in $(echo a | grep b); do false; done",
                "echo $(</dev/null) $(false || true)",
                "set +e; echo $(false)",
                "(cd / && true) || exit 1; { false; true; } || true",
                "eval 'value=1 && cd /' && test $PWD$value = /1",
                "eval \"$(echo value=1)\"; test $value = 1; eval ''",
                "bash -c 'yes | head -1 # comment'",
                "test \"$(bash -c \"echo \\\"a  \\$0\\\" | cat\" b)\" = 'a  b'",
                "if bash -c 'false; true'; then false; fi",
                "cat <<'END'\n$(false) $(\nEND",
                "cat <<END || true\n$(false)\nEND",
                "grep -qxF 'a $(false)' <<END\n$(echo a | cat) \\$(false)\nEND",
                "false && false || true & true",
                "set -u; wait; true &\n(wait); wait $!; wait",
                "sleep 60 & kill $!; wait",
                "sleep 60 & trap \"kill $!\" EXIT",
                "sleep 60 & trap 'kill -s KILL $(jobs -p)' EXIT; exit",
                "sleep 60 & kill -9 %1; wait",
                "test \"$(cat <<END\na\nEND\n)\" = a",
                "test \"$(cat <<'END' | sort | cat\na\nEND\n)\" = a",
                "test \"$(sort <<END && true\na\nEND\n )\" = a",
                "test \"$(grep a <<END\na\nEND\n)\" = a",
                "grep -q a <(sort <<END\na\nEND\n)",
                "sleep 60 & test $(jobs -r | wc -l) = 1; kill $(jobs -p | xargs)",
                "sleep 60 & server=$!; trap 'sh -c \"kill $server\"' EXIT; true & wait $!",
                "pid=$(sleep 60 >/dev/null || true & echo $!); until grep -qx sleep /proc/$pid/comm; do true; done; kill $pid",
                "false || true & wait $!; false ||\n: & wait -n; wait",
                "set -a; set +a; f() { true; }; f",
                "test \"$(eval \"$(echo '{ sleep 0.3; printf a; } & wait')\"; printf b)\" = ab",
                "sleep 60 & (wait); echo $(wait); kill $!",
                "trap '[ -f /absent ] && false # comment' EXIT",
                "true & true & sleep 0.2; wait %1 %2",
                "sleep 60 & kill -SIGTERM -- $!",
                "IFS=; set -u; true & true & wait -n; wait",
                "test \"$(trap 'echo a $?' EXIT; (true & wait); true & wait)\" = 'a 0'",
                "trap 'exit 1' EXIT; trap - EXIT; true & wait",
                "trap 'echo failed; exit 1' ERR; true",
                "echo $(test -d /absent && false) $(command -v absent-program) $([[ a = b ]])",
                "test \"$(i=0; ((i += 1)); echo $i)\" = 1",
                "until [ -z \"$(false)\" ]; do false; done",
                "head -n 1 <(yes); diff <(passing) <(seq 100000)",
                "exec > >(tee /dev/null) 2>&1; true & wait",
                "! grep -q a /dev/null; ! echo a | grep b",
                "f() { echo a; true && true; }; f || exit 1",
                "for i in 1 2; do true || exit; done || exit 1",
                "echo a | xargs -I{} sh -c 'true; test {} = a'",
                "dash -ec 'true; true && true' || true",
                "readonly status=0 file=a pid=1 IFS; true & wait; cat <(pwd)",
                "set -- a b; trap 'test \"$*\" = \"a b\"' EXIT; exit 0",
                "set -- a b; trap 'test \"$*\" = \"a b\"' EXIT; true & exec true; wait",
                "trap 'exit 1' ERR; (exit 3) || true; exit",
                "cd $(mktemp -d); echo 'a=$a$1' >f; f=f; . \"$f\" 1; . ${f} 2; . \"$(ls)\" 3; bash -c \". $f 4; true\"; rm -r $PWD; test $a = 123",
                "f=/dev/null; . \"$f\"; . \"$(echo $f)\"; . ${absent:-/dev/null}; . <(echo a=1); test $a = 1",
                "f() { echo a >&2; echo b 2>/dev/null; true; }; f || exit 1",
                "set -x; ! grep -E 'a\\-b' /nonexistent",
                "sleep 60 & pid=$!; stop() { kill $pid; }; trap stop INT EXIT; kill -0 $pid",
                "sleep 60 & pid=$!; copy=$pid; kill $copy",
                "sleep 60 & pid=$!; stop() { kill $1; }; stop $pid",
                "sleep 60 & a=$!; sleep 60 & b=$!; for p in $a $b; do kill $p; done",
                "sleep 60 & pids=$!; sleep 60 & pids=\"$pids $!\"; kill $pids",
                "sleep 60 & pids[0]=$!; kill $pids",
                "read -r a b < <(uname -sr); head -n 1 <(git --version)"
            })
    void passesIfFailureIsHandled(String command) throws Exception {
        assertThat(runCommand(command)).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(exit 75) | head",
                "(exit 75) && true\ntrue",
                "value=$(exit 75)",
                "echo $(exit 75)",
                "(exit 75) && : ${PIPESTATUS[0]}; true",
                "set -uo pipefail; if (echo a; exit 75) | grep a; then true; fi",
                "(exit 75) & true & wait"
            })
    void keepsExitStatus(String command) throws Exception {
        assertThat(runCommand(command)).isEqualTo(75);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exit \"$(echo null)\"",
                "exit \"$unset\"",
                "code=FAILED; exit $code",
                "exit 08",
                "exit -- 0",
                "exit -- 3",
                "exit 1+1",
                "false || exit",
                "(exit 3) || exit $unset",
                "set +e; exit 0 >/nonexistent/file",
                "trap 'exit \"$unset\"' EXIT",
                "trap true EXIT; exit none",
                "x=$(exec cat <<END\na\nEND\n); test $x = a",
                "x=$(exit 3 <<END\na\nEND\n)"
            })
    void exitsWithTheStatusOfPlainBash(String command) throws Exception {
        Process plainShell = new ProcessBuilder("bash", "--posix", "-ec", command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(runCommand(command)).isEqualTo(plainShell.waitFor());
    }

    @ParameterizedTest
    @ValueSource(strings = {"PIPE", "TERM"})
    void failsIfAJobDiesOfASignalFromElsewhere(String signal) throws Exception {
        assertThat(runCommand("sh -c 'kill -" + signal + " $$' & wait")).isGreaterThan(128);
        assertThat(runCommand("echo $(sh -c 'kill -" + signal + " $$')")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '~', textBlock = """
            ! make test | grep -q FAIL @ write the output to a file
            if make | grep -v x; then exit ${PIPESTATUS[0]}; fi @ PIPESTATUS is not set
            ! grep TODO missing file | head @ end the pipeline with 'grep'
            make test | grep -q FAIL && exit 1 @ write the output to a file
            for i in 1 2; do make test && break; done @ if COMMAND; then break; fi
            make a || { make b && exit 1; make c; } @ if COMMAND; then exit; fi
            make a || (make b && exit 0) @ if COMMAND; then exit; fi
            { make a; make b; } || exit 1 @ join its commands with '&&'
            f() { make a; make b; }; f || exit 1 @ join its commands with '&&'
            for t in a b; do sh $t | tail; done || exit 1 @ before '||'
            x=$(make a; make b) || exit 1 @ before '||'
            eval 'make a; make b' || exit 1 @ before '||'
            f() { g; }; g() { make a; make b; }; f || exit 1 @ before '||'
            f() { make a; make b; }; if ! f; then exit 1; fi @ in a condition
            bash -c "$script" @ a script in a variable
            eval $script @ a script in a variable
            make test & sleep 1 @ nothing waits
            server & make test & wait $! @ nothing waits
            server & pid=$!; make test & wait $! @ nothing waits
            server & make test & wait -n @ nothing waits
            first & second & make test; kill %1 @ nothing waits
            server & pid=$!; kill -0 $pid; make test @ nothing waits
            server & pid=$!; trap 'kill $pid' INT; make test @ nothing waits
            server & pid=$!; stop() { kill $pid; }; trap stop INT TERM; make test @ nothing waits
            server & echo "pid $!"; make test & wait $! @ nothing waits
            server & a=$!; echo $a; make test & b=$!; wait "$b" @ nothing waits
            f() { echo a >log; make; }; f || exit 1 @ before '||'
            { while read -r a; do :; done <list; make; } || exit 1 @ before '||'
            if { : >log; make; }; then :; fi @ in a condition
            grep -m1 ready <(server) @ <(SERVER || true)
            timeout 60 grep -q ready < <(server) @ <(SERVER || true)
            sed '/ready/q' <(server) @ <(SERVER || true)
            head -n 1 <(server) @ <(SERVER || true)
            f_a() { make a; make b; }; "f_$t" || status=1 @ before '||'
            shopt -s lastpipe @ not supported
            cat <<<'make a; make b' | bash | tee log @ standard input
            "$BASH" -c 'make a; make b' @ this shell would ignore
            script -qec 'make a; make b' log @ this shell would ignore
            flock file -c 'make a; make b' @ this shell would ignore
            make > >(sh check.sh) @ use a pipe
            docker run image sh -c 'make a; make b' @ this shell would ignore
            bash <<<'make a; make b' @ standard input
            echo 'make a; make b' | sh @ standard input
            trap 'echo failed; exit' ERR @ may exit with status 0
            test() { make; }; test && make b @ rename it
            echo `echo \\`make\\`` @ write $(...)
            echo $((make) | cat) @ two subshells
            f() { make || exit 1; }; export -f f @ exported function
            set -ea; f() { make; } @ exported function
            (cd web; server & echo $! >pid); kill $(cat pid) @ a job in this subshell
            f() { server & echo $!; }; kill $(f) @ a job in this subshell
            if { make a; make b; } || false; then true; fi @ before '||'
            make 'test @ the single quote is not closed
            make | | cat @ expected a command
            make; fi @ closes a block that is not open
            """)
    void refusesAmbiguousOrInvalidLine(String line, String expectedFix) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ShellScript.createScript("true\n" + line + "\ntrue"))
                .withMessageContainingAll("line 2 of the command, '" + line + "'", expectedFix);
    }

    @Test
    void failedTestInAnotherShellTrapOrJobFailsTheCommandUnlessItIsRefused() throws Exception {
        assertThat(runCommand("sh -c 'sh -c false; true'")).isEqualTo(1);
        assertThat(runCommand("trap 'failing && echo done' EXIT; true")).isEqualTo(1);
        assertThat(runCommand("script='false && echo ok; echo done'; bash -c \"$script\""))
                .isEqualTo(1);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> runCommand("sh unit.sh & sleep 1"))
                .withMessageContaining("add 'wait'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s='@ && true; true'; bash -c \"$s\"",
                "s=\"@ | cat; echo 'a'\"\nfor i in 1 2; do sh -c \"${s}\" name; done",
                "s='! true || @ && true'; eval \"$s\" '; true'",
                "s='@ && true'; trap \"$s\" EXIT",
                "s='echo $(@)'; t='exit 0'; f() { : `bash -c \"$s\"`; }; f; eval \"$t\"",
                "s='a && b'; test \"$s\" = 'a && b'; @"
            })
    void checksTheScriptInAConstantVariable(String template) throws Exception {
        assertThat(runCommand(template.replace("@", "true"))).isZero();
        assertThat(runCommand(template.replace("@", "false"))).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s='a; b'; s='c; d'; bash -c \"$s\"",
                "s='a; b'; echo \"$s\"; bash -c \"$s\"",
                "s='a; b'; eval $s",
                "s=\"$t\"; bash -c \"$s\"",
                "s='a; b' true; bash -c \"$s\"",
                "test -d x && s='a; b'; bash -c \"$s\"",
                "(s='a; b'); bash -c \"$s\"",
                "bash -c \"$s\"; s='a; b'",
                "s='a; b'; . ./settings; bash -c \"$s\"",
                "s='a; b'; eval \"$(./settings)\"; bash -c \"$s\"",
                "s='a; b'; bash -c 'eval \"$s\"'"
            })
    void refusesTheScriptInAnyOtherVariable(String command) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ShellScript.createScript(command))
                .withMessageContaining("write its commands in single quotes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"make test &", "# make test", "if true; then", "echo \"a", "echo $(a", "cat <<END"})
    void refusesIncompleteCommand(String command) {
        assertThatIllegalArgumentException().isThrownBy(() -> ShellScript.createScript(command));
    }

    @ParameterizedTest
    @CsvSource({
        "f() { false || exit 3; true; }; export -f f; bash -c f, 3",
        "sleep 100 & true, 0",
        "sleep 100 & true & wait $!, 0",
        "sleep 100 & false & wait %2, 1",
        "[ -f /nonexistent ] && sh /nonexistent, 1",
        "sleep 100 & false && true; true, 1",
        "echo $((true) | cat); false; true, 1"
    })
    void runsRefusedJobOfAnEarlierRelease(String command, int expectedStatus) throws Exception {
        assertThat(new ProcessBuilder("bash", "--posix", "-c", ShellScript.createJobScript(command))
                        .start()
                        .waitFor())
                .isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '@', quoteCharacter = '~', textBlock = """
            true || (echo stale && exit 1); true @ true
            false || (echo stale && exit 1); true @ false
            false || (cat absent && exit 1); true @ false
            true || { git diff && exit 1; }; true @ true
            false || { cat absent && exit 1; }; true @ false
            if true; then echo skipped && exit 0; fi; false @ true
            . ./functions.sh; run-tests @ true
            source functions.sh; run-tests; run-lint @ true
            . ./outer.sh; run-tests @ true
            . <(cat functions.sh); run-tests @ true
            . ./functions.sh && run-tests false; true @ false
            . ./functions.sh; echo $((1/0)); true @ false
            . ./arithmetic.sh; true @ false
            test -z "$(ls | xargs grep -l FIXME)" @ true
            test -z "$(ls | xargs -r -n 1 grep -l FIXME | sort)" @ true
            test -z "$(ls | xargs -I {} grep -l FIXME {})" @ true
            test -z "$(find . -type f -exec grep -l FIXME {} +)" @ true
            test -z "$(find . -type f -exec grep -q FIXME {} ';' -print)" @ true
            test -z "$(ls | xargs grep -l run-tests)" @ false
            test -z "$(ls | xargs grep -l '[')" @ false
            test -z "$(ls absent | xargs grep -l FIXME)" @ false
            end=';'; test -z "$(find . -type f ! -exec grep -q FIXME {} $end -print)" @ false
            test "$(grep -q FIXME outer.sh; echo $?)" = 0 @ false
            test "$(grep -q FIXME outer.sh; echo $?)" = 1 @ true
            test "$(grep -q source outer.sh; echo $?)" = 0 @ true
            test "$(ls | grep -q FIXME; status=$?; echo $status)" = 1 @ true
            test "$([[ -f absent ]]; echo "${?}")" = 1 @ true
            test "$([ -f absent ] && true; echo $?)" = 1 @ true
            test "$(ls absent 2>/dev/null; echo $?)" = 2 @ true
            test "$(set +e; grep -q FIXME absent; echo $?)" = 2 @ true
            test "$(grep -q FIXME absent; echo $?)" != 0 @ false
            test "$(false | grep -q FIXME; echo $?)" != 0 @ false
            test "$({ grep -q FIXME outer.sh; }; echo $?)" = 0 @ false
            test "$(grep -q FIXME outer.sh; echo "${PIPESTATUS[0]}")" = 0 @ false
            test "$(ls | xargs grep -q FIXME; echo $?)" = 0 @ false
            test -z "$(grep -q FIXME outer.sh; if [ $? != 0 ]; then echo missing; fi)" @ false
            test -z "$(grep FIXME outer.sh; true || echo $?)" @ true
            test -z "$(ls | xargs -I% grep -l FIXME %)" @ true
            test -z "$(ls | xargs -r -I FILE grep -l FIXME FILE)" @ true
            test -z "$(ls | xargs -I% grep -l source %)" @ false
            test -z "$(echo absent | xargs -I% grep -l FIXME %)" @ false
            eval "$(cat functions.sh)"; run-tests @ true
            eval "$(cat functions.sh)"; run-tests false; true @ false
            eval "$(cat functions.sh; echo false; echo true)" @ false
            eval "$(cat absent.sh)"; true @ false
            eval "$(cat arithmetic.sh)" @ false
            eval "$(echo false)" || true @ true
            """)
    void runsCommonIdiom(String command, boolean expectedToPass, @TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("functions.sh"), "run-tests() { ${1-true}; }\nfunction run-lint { :; }\n");
        Files.writeString(directory.resolve("outer.sh"), "source functions.sh\n");
        Files.writeString(directory.resolve("arithmetic.sh"), "echo $((1/0))\ntrue\n");

        assertThat(runCommand("cd " + directory + "\n" + command) == 0).isEqualTo(expectedToPass);
    }

    @ParameterizedTest
    @CsvSource({"a b, FIXME, true", "a b, text, false", "absent, FIXME, false"})
    void runsGrepUnderXargsWithAnAtSign(String file, String pattern, boolean expectedToPass, @TempDir Path directory)
            throws Exception {
        Files.writeString(directory.resolve("a b"), "text\n");
        String command = "cd %s; test -z \"$(echo %s | xargs -I@ grep -l %s @)\"".formatted(directory, file, pattern);

        assertThat(runCommand(command) == 0).isEqualTo(expectedToPass);
    }

    @Test
    void keepsLineNumbers() throws Exception {
        Process process = new ProcessBuilder(
                        "bash", "--posix", "-c", ShellScript.createScript("true && true\n! false\necho $LINENO"))
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("3\n");
    }

    private static int runCommand(String command) throws Exception {
        return new ProcessBuilder("bash", "--posix", "-c", ShellScript.createScript(FUNCTIONS + command))
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}
