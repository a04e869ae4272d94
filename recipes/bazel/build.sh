#!/bin/sh
# Builds and tests the targets of a mergeq build. The arguments are passed to `bazel query` and `bazel test`.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# Bazel matches the expression against the whole list, which it formats as [a, b].
# The options override those that an rc file sets for interactive queries.
bazel query "$@" --output=label --noline_terminator_null --noconsistent_labels --noinfer_universe_scope --universe_scope= \
    '//... except attr(tags, "(^\[|, )manual(, |\]$)", //...)' >"$directory/rules"
# The target command does not see the packages of a submodule, so any change can affect them.
git config --file .gitmodules --get-regexp '^submodule\..*\.path$' >"$directory/submodules" || true
python3 - "$MERGEQ_TARGETS_FILE" "$directory/rules" "$directory/submodules" >"$directory/selected" <<'END'
import itertools, sys

requested, rules, submodules = (set(open(path, "rb").read().splitlines()) for path in sys.argv[1:])
for name in sorted(requested - rules - {b"*"}):
    sys.stderr.buffer.write(b"Skipping " + name + b", which is manual or no rule of this tree.\n")
prefixes = tuple(b"//" + line.split(b".path ", 1)[1] + separator for line in submodules for separator in (b":", b"/"))
for rule in sorted(rules):
    if b"*" in requested or rule in requested or rule.startswith(prefixes):
        # Bazel 7 misreads a pattern that is not ASCII, so such a rule is selected with its package or a parent directory.
        package = rule.split(b":", 1)[0]
        if not package.isascii():
            rule = b"/".join([*itertools.takewhile(bytes.isascii, package.split(b"/")), b"..."])
        sys.stdout.buffer.write((rule if rule.isascii() else package + b":all") + b"\n")
END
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
    1 | 3) python3 - "$directory/events" >>"${MERGEQ_FAILED_TARGETS_FILE:-/dev/null}" <<'END' ;;
import json, sys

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
        labels.add(subject["label"].lstrip("@"))
text = "".join(label + "\n" for label in sorted(labels))
try:
    # Bazel 7 prints each byte of UTF-8 as one character.
    text = text.encode("latin-1").decode()
except UnicodeError:
    pass
sys.stdout.buffer.write(text.encode())
END
esac
[ $status = 0 ] || exit $status
