#!/bin/sh
# Builds and tests the targets of a mergeq build. The arguments are passed to `bazel test`.
exec python3 "$(dirname "$(readlink -f "$0")")/build_targets.py" "$@"
