#!/bin/sh
# Builds and tests the targets of a mergeq build. The arguments are passed to `bazel query` and `bazel test`.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# Bazel matches the expression against the whole list, which it formats as [a, b].
bazel query "$@" '//... except attr(tags, "(^\[|, )manual(, |\]$)", //...)' >"$directory/rules"
python3 "$(dirname "$0")/select_rules.py" "$directory/rules" >"$directory/selected"
[ -s "$directory/selected" ] || exit 0
# In a check of the mainline, a cached pass would hide a test that its environment has broken.
[ -n "${MERGEQ_CHANGE_ID-unset}" ] || set -- "$@" --nocache_test_results
echo 0 >"$directory/status"
{
    bazel test "$@" --keep_going --test_output=errors --skip_incompatible_explicit_targets \
        --build_event_json_file="$directory/events" --target_pattern_file="$directory/selected" 2>&1 || echo $? >"$directory/status"
} | tee "$directory/output"
status=$(cat "$directory/status")
# Compilers and tests name their errors' locations as PATH:LINE.
grep -avi warning "$directory/output" | grep -aoE '[[:alnum:]_./@+-]+\.[[:alpha:]][[:alnum:]]*:[0-9]+' |
    awk '!seen[$0]++' >>"${MERGEQ_ERROR_LOCATIONS_FILE:-/dev/null}" || true
case $status in
    # Status 4 means that the targets were built and none of them is a test.
    0 | 4) status=0 ;;
    1 | 3) python3 - "$directory/events" "$(dirname "$0")" >>"${MERGEQ_FAILED_TARGETS_FILE:-/dev/null}" <<'END' ;;
import json, sys

sys.path.insert(0, sys.argv[2])
from print_targets import decode_name

labels = set()
for event in map(json.loads, open(sys.argv[1], encoding="utf-8")):
    (kind, subject), = event["id"].items()
    if kind == "testSummary":
        failed = event.get("testSummary", {}).get("overallStatus") in ("FAILED", "TIMEOUT", "FAILED_TO_BUILD")
    elif kind in ("targetConfigured", "targetCompleted") and "aborted" in event:
        failed = event["aborted"].get("reason") in ("LOADING_FAILURE", "ANALYSIS_FAILURE")
    else:
        failed = kind == "targetCompleted" and not event["completed"].get("success")
    if failed:
        labels.add(decode_name(subject["label"]).lstrip("@"))
sys.stdout.buffer.write("".join(label + "\n" for label in sorted(labels)).encode())
END
esac
[ $status = 0 ] || exit $status
