#!/bin/sh
# Builds and tests the targets of a mergeq build. The arguments are passed to `bazel query` and `bazel test`.
set -eu
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

# Bazel matches the expression against the whole list, which it formats as [a, b].
bazel query "$@" '//... except attr(tags, "(^\[|, )manual(, |\]$)", //...)' >"$directory/rules"
if grep -qFx '*' "$MERGEQ_TARGETS_FILE"; then
    cp "$directory/rules" "$directory/selected"
else
    # The list can name targets that this tree lacks. Status 1 means that none remains.
    grep -Fxf "$MERGEQ_TARGETS_FILE" "$directory/rules" >"$directory/selected" || exit $(($? != 1))
fi
# Status 4 means that the targets were built and none of them is a test.
bazel test "$@" --test_output=errors --skip_incompatible_explicit_targets --target_pattern_file="$directory/selected" || [ $? -eq 4 ]
