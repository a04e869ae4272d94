package io.mergeq.config.shell;

/** The options and functions that precede a script, on its first line. */
final class Prelude {
    /** A subshell reports a failed substitution to the main shell by a signal. SIGUSR2 stands for {@code EX_TEMPFAIL}. */
    private static final String STATUS_FUNCTIONS = """
            mergeq_return() { return "$1"; };
            mergeq_suspend_errexit() { mergeq_flags=$-; set +e; };
            mergeq_resume_errexit() { case $mergeq_flags in *e*) set -e;; esac; };
            mergeq_drain_input() { local status=$?; command -p cat <&0 >/dev/null 2>&1 & return "$status"; };
            mergeq_buffer_input() {
              local file;
              file=$(TMPDIR=/tmp command -p mktemp) && command exec 3<"$file" 4>|"$file" && command -p rm "$file" && command -p cat >&4 ||
                builtin kill -USR2 $$;
              command -p cat <&3;
            };
            mergeq_accept_status() { local status=$?; case $status in "$1"|"${2-}"|"${3-}") ;; *) return "$status";; esac; };
            mergeq_require_no_match() { while [ $# != 1 ]; do [ "$1" = 0 ] || return "$1"; shift; done; [ "$1" = 1 ] || [ "$1" = 2 ]; };
            mergeq_report_failure() {
              case $?:$mergeq_flags in 0:*|"${1-}":*) ;; 75:*e*) builtin kill -USR2 $$;; *e*) builtin kill -USR1 $$;; esac;
            };
            mergeq_fail() { echo "mergeq: a command substitution failed; if that is expected, end it with || true" >&2; exit "$1"; };
            trap "mergeq_fail 1" USR1; trap "mergeq_fail 75" USR2;
            """;

    /**
     * The arrays are indexed by process id. {@code mergeq_jobs} has the shell of each job that has not been awaited, and
     * {@code mergeq_ignored} marks those whose status does not matter, such as the ones that this shell has terminated.
     * A job that nothing awaits may also end by SIGTERM from a program such as pkill(1).
     * Bash forgets the number of a job that has ended, and its own {@code wait -n} overlooks such a job.
     */
    private static final String JOB_FUNCTIONS = """
            mergeq_add_job() {
              local pid number=0;
              for pid in "${!mergeq_jobs[@]}"; do
                [ "${mergeq_jobs[pid]}" != "$BASHPID" ] || number=$((mergeq_numbers[pid] > number ? mergeq_numbers[pid] : number));
              done;
              mergeq_jobs[$!]=$BASHPID; mergeq_numbers[$!]=$((number + 1)); mergeq_ignored[$!]=$1; mergeq_extend_exit_trap;
            };
            mergeq_resolve_job() {
              local pid; mergeq_operand=$1;
              case $1 in %[0-9]*)
                for pid in "${!mergeq_jobs[@]}"; do
                  [ "${mergeq_jobs[pid]}%${mergeq_numbers[pid]}" != "$BASHPID$1" ] || mergeq_operand=$pid;
                done;;
              %*) mergeq_operand=$(jobs -p "$1") || mergeq_operand=$1;; esac;
              mergeq_pid=${mergeq_operand#-};
              case $mergeq_pid in ""|*[!0-9]*) mergeq_pid=0;; esac;
            };
            mergeq_check_job() { local status=$?; [ "${mergeq_ignored[$1]-}" = ignored ] || return "$status"; };
            mergeq_wait_for_jobs() {
              local pid status=0;
              for pid in "${!mergeq_jobs[@]}"; do
                if [ "${mergeq_jobs[pid]}" != "$BASHPID" ]; then :;
                elif [ -z "${mergeq_ignored[pid]}" ]; then
                  [ "$1" = all ] || echo "mergeq: waiting for job $pid, which was neither awaited nor killed" >&2;
                  wait "$pid" || case $1:$? in remaining:143) ;; *) status=$?;; esac;
                elif [ "$1" = all ]; then wait "$pid" || :; fi;
              done;
              return "$status";
            };
            mergeq_wait_for_next_job() {
              local pid status=0;
              builtin wait -p pid "$@" || mergeq_check_job "${pid-0}" || status=$?;
              if [ -n "${pid-}" ]; then unset "mergeq_jobs[$pid]";
              elif [ "$status:$#" = 127:1 ]; then
                for pid in "${!mergeq_jobs[@]}"; do [ "${mergeq_jobs[pid]}" != "$BASHPID" ] || { wait "$pid"; return; }; done;
              fi;
              return "$status";
            };
            mergeq_wait_for_sourced_jobs() {
              local pid IFS=$'\\n'; for pid in $(jobs -p); do builtin wait "$pid" 2>/dev/null || :; done;
            };
            wait() {
              local operand status=0 mergeq_operand mergeq_pid;
              while [ "${1-}" = -f ] || [ "${1-}" = -- ]; do shift; done;
              if [ $# = 0 ]; then mergeq_wait_for_jobs all || status=$?; mergeq_wait_for_sourced_jobs;
              elif [ "$1" = -n ]; then mergeq_wait_for_next_job "$@" || status=$?;
              else
                for operand; do
                  mergeq_resolve_job "$operand"; builtin wait "$mergeq_operand" || mergeq_check_job "$mergeq_pid" || status=$?;
                  unset "mergeq_jobs[$mergeq_pid]";
                done;
              fi;
              return "$status";
            };
            kill() {
              local operand operands=() signal=TERM mergeq_operand mergeq_pid;
              case ${1-} in -l|-L) builtin kill "$@"; return;; -s|-n) signal=$2; shift 2;; --) ;; -*) signal=${1#-}; shift;; esac;
              [ "${1-}" != -- ] || shift;
              signal=${signal^^};
              for operand; do
                mergeq_resolve_job "$operand"; operands+=("$mergeq_operand");
                case ${signal#SIG} in TERM|KILL|INT|QUIT|HUP|15|9|2|3|1)
                  ! builtin kill -0 -- "$mergeq_operand" 2>/dev/null || mergeq_ignored[mergeq_pid]=${mergeq_ignored[mergeq_pid]:-killed};;
                esac;
              done;
              builtin kill -s "${signal#SIG}" -- "${operands[@]}";
            };
            """;

    /**
     * After a shell's own EXIT trap, {@code mergeq_exit} waits for its remaining jobs. That trap cannot replace a failure by
     * status 0. Changing the trap of SIGURG makes a subshell forget its parent's traps. As functions, {@code exit} and
     * {@code exec} also let a pending signal's trap run first.
     */
    private static final String EXIT_FUNCTIONS = """
            mergeq_extend_exit_trap() {
              trap - URG; eval "set -- $(trap -p EXIT)";
              local action=${3--};
              [ "$action" != - ] || action=:;
              case $action in mergeq_start_exit*) return 0;; esac;
              mergeq_actions[BASHPID]=$action$'\\n:'; trap 'mergeq_start_exit && :; eval "${mergeq_actions[BASHPID]}"; mergeq_exit 0' EXIT;
            };
            mergeq_start_exit() { mergeq_statuses[BASHPID]=$?; return "${mergeq_statuses[BASHPID]}"; };
            mergeq_exit() {
              local status=${1-$?} first=${mergeq_statuses[BASHPID]-};
              if [ -n "$first" ] && [ "${1-0}" = 0 ]; then status=$first; [ "$first" != 0 ] || mergeq_wait_for_jobs remaining || status=$?; fi;
              exit "$status";
            };
            mergeq_exec() {
              case " ${mergeq_jobs[*]-} " in *[!0-9]"$BASHPID"[!0-9]*) (exec "$@"); exit;; esac; exec "$@";
            };
            """;

    static final String TEXT =
            ("set -e -o pipefail; " + STATUS_FUNCTIONS + JOB_FUNCTIONS + EXIT_FUNCTIONS).replaceAll("\\s+", " ");

    private Prelude() {}
}
