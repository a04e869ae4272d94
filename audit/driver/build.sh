#!/usr/bin/env bash
# The build command: build.sh RUN_DIRECTORY. Records its checkout, its lifetime and its exit status.
# A target fails if its directory has a *.defect file, or two *.pair-N files with the same N.
run_directory=$1
output=$run_directory/executions/$MERGEQ_BUILD_ID.$$
export LC_ALL=C
{
  echo "time $EPOCHREALTIME"
  echo "change $MERGEQ_CHANGE_ID"
  env | grep -q '=mq_' && echo "token present"
  git ls-files | sed 's/^/file /'
} >>"$output"
echo "audit build $MERGEQ_BUILD_ID."

# A daemon with an empty environment writes the timestamps, so a process that outlives its build extends the lifetime.
setsid env -i "$BASH" -c 'for _ in {1..600}; do echo "time $EPOCHREALTIME"; sleep 0.1; done' >>"$output" 2>&1 &

sleep "0.$((3 + ${MERGEQ_BUILD_ID//[!0-9]/} % 7))"
# During a worker fault the build continues, so that only the watchdog can end it.
[[ $PWD =~ /(worker-[0-9]+)/ ]]
while [[ -e $run_directory/stall-${BASH_REMATCH[1]} && $SECONDS -lt 60 ]]; do sleep 0.1; done

status=0
while read -r pattern; do
  for target in $pattern; do
    if compgen -G "$target/*.defect" || ls "$target" | grep -o 'pair-[0-9]*$' | sort | uniq -d | grep .; then
      echo "$target" >>"$MERGEQ_FAILED_TARGETS_FILE"
      status=1
    fi
  done
done <"$MERGEQ_TARGETS_FILE"
echo "exit $status" >>"$output"
exit $status
