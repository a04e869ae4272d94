#!/usr/bin/env bash
# The remote's hook. Declines a mainline with a *.rejected file, and delays one landing when ../delay-push exists.
updates=$(cat)
echo "$updates" >>ref-updates.log
new_commit=$(awk '$3 == "refs/heads/main" { print $2 }' <<<"$updates")
[[ -n $new_commit ]] || exit 0
if git ls-tree -r --name-only "$new_commit" | grep '\.rejected$'; then
  exit 1
fi
if [[ $updates == *refs/mergeq/fence* ]] && rm ../delay-push 2>/dev/null; then
  sleep 2
fi
