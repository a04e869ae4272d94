#!/usr/bin/env bash
# The build command of the workers and of the CI: pipeline.sh RUN_DIRECTORY. Records the tree of each target, its
# results and its lifetime. A target fails if it has a *.defect file, or two *.pair-N files with the same N, and once
# for each *.flaky file of the changes under test. The run waits while a *.stall file of its tree has a flag of the
# same name, or the flag stall-WORKER or stall-ci exists.
flags=$1/builds/flags
output=$1/builds/executions/$MERGEQ_BUILD_ID.$$
[[ $PWD =~ /(worker-[0-9]+)/ ]]
runner=${BASH_REMATCH[1]:-ci}
export LC_ALL=C
files=$(git ls-tree -r --name-only "$MERGEQ_COMMIT") || exit 75
directories=$(git ls-tree -d --format='%(path) %(objectname)' "$MERGEQ_COMMIT") || exit 75
{
  echo "time $EPOCHREALTIME"
  sed 's/^/tree /' <<<"$directories"
  sed 's/^/file /' <<<"$files"
} >>"$output"

is_stalled() {
  [[ -e $flags/stall-$runner ]] && return
  for path in $(grep '\.stall$' <<<"$files"); do
    [[ -e $flags/${path##*/} ]] && return
  done
  return 1
}

while ((SECONDS < 4)) || { ((SECONDS < 60)) && is_stalled; }; do
  sleep 0.2
  echo "time $EPOCHREALTIME" >>"$output"
done

targets=$(<"$MERGEQ_TARGETS_FILE")
[[ $targets != '*' ]] || targets=$(cut -d ' ' -f 1 <<<"$directories")
status=0
for target in $targets; do
  result=passed
  target_files=$(grep "^$target/" <<<"$files")
  if grep '\.defect$' <<<"$target_files" || grep -o 'pair-[0-9]*$' <<<"$target_files" | sort | uniq -d | grep .; then
    result=failed
  fi
  for path in $(grep '\.flaky$' <<<"$target_files"); do
    [[ -n $MERGEQ_MAINLINE_COMMIT ]] && git cat-file -e "$MERGEQ_MAINLINE_COMMIT:$path" 2>/dev/null && continue
    mkdir "$flags/${path##*/}" 2>/dev/null && result=failed
  done
  [[ $result == passed ]] || status=1
  echo "$result $target" >>"$output"
  [[ -z $MERGEQ_TEST_REPORTS_DIRECTORY ]] || printf '%s\t%s\n' $result "$target" >>"$MERGEQ_TEST_REPORTS_DIRECTORY/targets.tsv"
done
[[ -z $MERGEQ_TEST_REPORTS_DIRECTORY ]] || touch "$MERGEQ_TEST_REPORTS_DIRECTORY/complete"
printf 'time %s\nexit %s\n' "$EPOCHREALTIME" $status >>"$output"
exit $status
