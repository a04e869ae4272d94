package io.mergeq.config.shell;

/**
 * The options and functions that precede a script, on its first line. A trap can run inside a function and see its local
 * variables, so these have the prefix {@code mq_}.
 */
final class Prelude {
    /** A subshell reports a failed substitution to the main shell by a signal. SIGUSR2 stands for {@code EX_TEMPFAIL}. */
    private static final String STATUS_FUNCTIONS = """
            mergeq_return() { return "$1"; };
            mergeq_suspend_errexit() { local mq_status=$?; mergeq_flags=$-; set +e; return "$mq_status"; };
            mergeq_resume_errexit() { local mq_status=$?; case $mergeq_flags in *e*) set -e;; esac; return "$mq_status"; };
            mergeq_drain_input() { local mq_status=$?; command -p cat <&0 >/dev/null 2>&1 & return "$mq_status"; };
            mergeq_buffer_input() {
              local mq_file;
              mq_file=$(command -p mktemp /tmp/mergeq.XXXXXXXX) && command exec 3<"$mq_file" 4>|"$mq_file" && command -p rm "$mq_file" &&
                command -p cat >&4 || builtin kill -USR2 $$;
              command -p cat <&3;
            };
            mergeq_accept_status() { local mq_status=$?; case $mq_status in "$1"|"${2-}"|"${3-}") ;; *) return "$mq_status";; esac; };
            mergeq_keep_status() {
              local mq_status=$? mq_accepted=$1; shift;
              while [ $# != 1 ]; do [ "$1" = 0 ] || mq_accepted=; shift; done;
              [[ " $mq_accepted " = *" $mq_status "* || $- != *e* ]] || exit "$mq_status";
              return "$mq_status";
            };
            mergeq_require_no_match() { while [ $# != 1 ]; do [ "$1" = 0 ] || return "$1"; shift; done; [ "$1" = 1 ]; };
            mergeq_check_search() {
              local mq_status=$? mq_element;
              [[ ${*: -1} = 0 && -o pipefail ]] || return "$mq_status";
              for mq_element; do
                [ "$mq_element" = 0 ] || {
                  echo "mergeq: a command failed before a search that matched; if that is expected, write { COMMAND || true; } | grep" >&2 || :;
                  exit "$mq_element";
                };
              done;
              return "$mq_status";
            };
            mergeq_search() { "$@" || case $? in 2) mergeq_repeat_search "$@";; *) return;; esac; };
            mergeq_repeat_search() {
              local mq_text;
              for mq_text; do case $mq_text in -|/dev/stdin|/dev/fd/*) return 2;; esac; done;
              if mq_text=$(set +x; command -p env LANGUAGE=C "$(type -P "$1")" -q --no-messages "${@:2}" 2>&1 </dev/null); then return 0; fi;
              [ -z "$(echo "$mq_text" | command -p sed '/: warning: /d')" ] || return 2; return 1;
            };
            mergeq_print_source_prefix() { case ${1-/} in */*) ;; *) [ ! -f "$1" ] || echo ./;; esac; };
            mergeq_start_source() {
              local mq_status=$?;
              [ -f "${1-}" ] && ! mergeq_needs_bash_mode "$1" || set +o posix;
              return "$mq_status";
            };
            mergeq_start_eval() {
              local mq_status=$?;
              mergeq_words=("${@:2}");
              ! mergeq_needs_bash_mode - <<<"$*" || set +o posix;
              return "$mq_status";
            };
            mergeq_needs_bash_mode() {
              command -p grep -Eq '[-.:][[:alnum:]_]* *[(] *[)]|function +[[:alnum:]_]*[-.:]|(^|[;&|[:space:]])(source|[.]) ' -- "$1";
            };
            mergeq_end_source() { local mq_status=$?; set -o posix; return "$mq_status"; };
            mergeq_report_failure() {
              case $?:$mergeq_flags in 0:*|"${1-}":*) ;; 75:*e*) builtin kill -USR2 $$;; *e*) builtin kill -USR1 $$;; esac;
            };
            mergeq_explain_failure() { echo "mergeq: a command substitution failed; if that is expected, end it with || true" >&2 || :; };
            trap "mergeq_explain_failure; exit 1" USR1; trap "mergeq_explain_failure; exit 75" USR2;
            """;

    /**
     * The arrays are indexed by process id. {@code mergeq_jobs} has the shell of each job that has not been awaited, and
     * {@code mergeq_ignored} marks those whose status does not matter, such as the ones that this shell has terminated.
     * A job that nothing awaits may also end by SIGTERM from a program such as pkill(1).
     * Bash forgets the number of a job that has ended, and its own {@code wait -n} overlooks such a job.
     */
    private static final String JOB_FUNCTIONS = """
            mergeq_add_job() {
              local mq_pid mq_number=0;
              for mq_pid in "${!mergeq_jobs[@]}"; do
                [ "${mergeq_jobs[mq_pid]}" != "$BASHPID" ] || mq_number=$((mergeq_numbers[mq_pid] > mq_number ? mergeq_numbers[mq_pid] : mq_number));
              done;
              mergeq_jobs[$!]=$BASHPID; mergeq_numbers[$!]=$((mq_number + 1)); mergeq_ignored[$!]=$1; mergeq_extend_exit_trap;
            };
            mergeq_resolve_job() {
              local mq_pid; mergeq_operand=$1;
              case $1 in %[0-9]*)
                for mq_pid in "${!mergeq_jobs[@]}"; do
                  [ "${mergeq_jobs[mq_pid]}%${mergeq_numbers[mq_pid]}" != "$BASHPID$1" ] || mergeq_operand=$mq_pid;
                done;;
              %*) mergeq_operand=$(jobs -p "$1") || mergeq_operand=$1;; esac;
              mergeq_pid=${mergeq_operand#-};
              case $mergeq_pid in ""|*[!0-9]*) mergeq_pid=0;; esac;
            };
            mergeq_check_job() { local mq_status=$?; [ "${mergeq_ignored[$1]-}" = ignored ] || return "$mq_status"; };
            mergeq_wait_for_jobs() {
              local mq_pid mq_status=0;
              for mq_pid in "${!mergeq_jobs[@]}"; do
                if [ "${mergeq_jobs[mq_pid]}" != "$BASHPID" ]; then :;
                elif [ -z "${mergeq_ignored[mq_pid]}" ]; then
                  [ "$1" = all ] || echo "mergeq: waiting for job $mq_pid, which was neither awaited nor killed" >&2;
                  wait "$mq_pid" || case $1:$? in remaining:143) ;; *) mq_status=$?;; esac;
                elif [ "$1" = all ]; then wait "$mq_pid" || :; fi;
              done;
              return "$mq_status";
            };
            mergeq_wait_for_next_job() {
              local mq_pid mq_status=0;
              builtin wait -p mq_pid "$@" || mergeq_check_job "${mq_pid-0}" || mq_status=$?;
              if [ -n "${mq_pid-}" ]; then unset "mergeq_jobs[$mq_pid]";
              elif [ "$mq_status:$#" = 127:1 ]; then
                for mq_pid in "${!mergeq_jobs[@]}"; do [ "${mergeq_jobs[mq_pid]}" != "$BASHPID" ] || { wait "$mq_pid"; return; }; done;
              fi;
              return "$mq_status";
            };
            mergeq_wait_for_sourced_jobs() {
              local mq_pid mq_pids; builtin mapfile -t mq_pids <<<"$(jobs -p)";
              for mq_pid in "${mq_pids[@]}"; do [ -z "$mq_pid" ] || builtin wait "$mq_pid" 2>/dev/null || :; done;
            };
            wait() {
              local mq_operand mq_status=0 mergeq_operand mergeq_pid;
              while [ "${1-}" = -f ] || [ "${1-}" = -- ]; do shift; done;
              if [ $# = 0 ]; then mergeq_wait_for_jobs all || mq_status=$?; mergeq_wait_for_sourced_jobs;
              elif [ "$1" = -n ]; then mergeq_wait_for_next_job "$@" || mq_status=$?;
              else
                for mq_operand; do
                  mergeq_resolve_job "$mq_operand"; builtin wait "$mergeq_operand" || mergeq_check_job "$mergeq_pid" || mq_status=$?;
                  unset "mergeq_jobs[$mergeq_pid]";
                done;
              fi;
              return "$mq_status";
            };
            kill() {
              local mq_operand mq_operands=() mq_signal=TERM mergeq_operand mergeq_pid;
              case ${1-} in -l|-L) builtin kill "$@"; return;; -s|-n) mq_signal=$2; shift 2;; --) ;; -*) mq_signal=${1#-}; shift;; esac;
              [ "${1-}" != -- ] || shift;
              mq_signal=${mq_signal^^};
              for mq_operand; do
                mergeq_resolve_job "$mq_operand"; mq_operands+=("$mergeq_operand");
                case ${mq_signal#SIG} in TERM|KILL|INT|QUIT|HUP|15|9|2|3|1)
                  ! builtin kill -0 -- "$mergeq_operand" 2>/dev/null || mergeq_ignored[mergeq_pid]=${mergeq_ignored[mergeq_pid]:-killed};;
                esac;
              done;
              builtin kill -s "${mq_signal#SIG}" -- "${mq_operands[@]}";
            };
            """;

    /**
     * After a shell's own EXIT trap, {@code mergeq_exit} waits for its remaining jobs. That trap cannot replace a failure by
     * status 0. Changing the trap of SIGURG makes a subshell forget its parent's traps. As functions, {@code exit} and
     * {@code exec} also let a pending signal's trap run first. They return {@code mergeq_status} to {@link #EXIT}, because
     * the trap would see the arguments of a function that exits.
     */
    private static final String EXIT_FUNCTIONS = """
            mergeq_extend_exit_trap() {
              trap - URG; eval "set -- $(trap -p EXIT)";
              local mq_action=${3--};
              [ "$mq_action" != - ] || mq_action=:;
              case $mq_action in mergeq_start_exit*) return 0;; esac;
              mergeq_actions[BASHPID]=$mq_action$'\\n:'; trap 'mergeq_start_exit && :; eval "${mergeq_actions[BASHPID]}"; mergeq_exit 0; exit "$mergeq_status"' EXIT;
            };
            mergeq_start_exit() { mergeq_statuses[BASHPID]=$?; return "${mergeq_statuses[BASHPID]}"; };
            mergeq_exit() {
              local mq_status=$? mq_first=${mergeq_statuses[BASHPID]-};
              [ "${1-}" != -- ] || shift;
              [ $# -le 1 ] || { echo "exit: too many arguments" >&2 || :; set -- 1; };
              mq_status=${1-$mq_status};
              if [ -n "$mq_first" ] && [ "${1-0}" = 0 ]; then mq_status=$mq_first; [ "$mq_first" != 0 ] || mergeq_wait_for_jobs remaining || mq_status=$?; fi;
              mergeq_status=$mq_status;
            };
            mergeq_exec() {
              case " ${mergeq_jobs[@]-} " in *[!0-9]"$BASHPID"[!0-9]*) (exec "$@") && :; mergeq_status=$?;; *) exec "$@";; esac;
            };
            """;

    /** Follows a call of {@code mergeq_exit} or {@code mergeq_exec}, which does not run if a redirection fails. */
    static final String EXIT = "; [ $? = 0 ] || exit 1; exit \"$mergeq_status\"";

    static final String TEXT =
            ("set -e -o pipefail; " + STATUS_FUNCTIONS + JOB_FUNCTIONS + EXIT_FUNCTIONS).replaceAll("\\s+", " ");

    private Prelude() {}
}
