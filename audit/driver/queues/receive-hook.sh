#!/usr/bin/env bash
# The pre-receive and post-receive hook of each repository on Gitea. It logs every update of a ref, and declines a
# mainline with a *.rejected file. If the file delay-HOOK-QUEUE exists, it removes that file and delays one push of a
# group to that queue.
hook=$(basename "$(dirname "$0")" .d)
directory=$(git config audit.directory)
repository=$(basename "$PWD" .git)
while read -r old new ref; do
  [[ $hook == post-receive ]] && echo "$EPOCHREALTIME $repository $old $new $ref" >>"$directory/ref-updates.log"
  queue=$(git config "audit.$ref.queue") || continue
  if [[ $hook == pre-receive ]] && git ls-tree -r --name-only "$new" | grep '\.rejected$'; then
    exit 1
  fi
  if [[ -n $(git rev-list --grep='^Mergeq-Bisect: skip$' "$old..$new") ]] && rm "$directory/delay-$hook-$queue" 2>/dev/null; then
    is_delayed=1
  fi
done
[[ -z $is_delayed ]] || sleep 3
