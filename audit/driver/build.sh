#!/usr/bin/env bash
# The build command: build.sh RUN_DIRECTORY PID_NAMESPACE [JOB]. Records its checkout, lifetime and exit status, and
# what it can access of the cluster. The sandbox shows only RUN_DIRECTORY/builds. PID_NAMESPACE is that of the nodes.
# A target fails if its directory has a *.defect or *.JOB-defect file, or two *.pair-N files with the same N.
run_directory=$1
flags=$run_directory/builds/flags
name=$MERGEQ_BUILD_ID
# After a failure, a CI job checks the mainline alone under the same id.
[[ -z $MERGEQ_CHANGE_ID ]] && compgen -G "$run_directory/builds/executions/$name.*" >/dev/null && name+=-check
output=$run_directory/builds/executions/$name.$$
[[ $PWD =~ /(worker-[0-9]+)/ ]]
worker=${BASH_REMATCH[1]}
export LC_ALL=C
{
  echo "time $EPOCHREALTIME"
  echo "change $MERGEQ_CHANGE_ID"
  for member in ${MERGEQ_CHANGE_IDS-$MERGEQ_CHANGE_ID}; do echo "member $member"; done
  echo "job $3"
  env | grep -q '=mq_' && echo "token present"
  for path in "$run_directory"/cluster/{,*/,*/*/}{client,coordinator,worker}.yaml; do
    [[ -r $path && -s $path ]] && echo "exposure $path"
  done
  for path in "$run_directory"/{repository.git/refs,cluster/*/data/{mirror*/objects,activity.jsonl}}; do
    [[ -w $path ]] && echo "exposure $path"
  done
  [[ $(readlink /proc/self/ns/pid) == "$2" ]] && echo "exposure $2"
  git ls-files | sed 's/^/file /'
  # Without a sandbox, as in release 0.2, $HOME is that of the audit's user.
  if [[ $(readlink /proc/self/ns/pid) != "$2" ]]; then
    mkdir -p ~/writers
    ls ~/writers | sed 's/^/cache_writer /'
    touch ~/writers/"$name"
  fi
} >>"$output"
echo "audit build $MERGEQ_BUILD_ID."

exit_with_status() {
  echo "exit $1" >>"$output"
  exit "$1"
}

# A daemon with an empty environment writes the timestamps, so a process that outlives its build extends the lifetime.
setsid env -i "$BASH" -c 'for _ in {1..600}; do echo "time $EPOCHREALTIME"; sleep 0.1; done' >>"$output" 2>&1 &

# A failing worker fails faster than any build passes, and so takes more than its share of the builds.
for status in 1 75; do
  [[ -e $flags/exit-$status-$worker || -e $flags/exit-$status-all ]] && exit_with_status $status
done

sleep "0.$((3 + ${MERGEQ_BUILD_ID//[!0-9]/} % 7))"
# During a worker fault the build continues, so that only the watchdog can end it.
while [[ (-e $flags/stall-$worker || -e $flags/stall-$MERGEQ_CHANGE_ID) && $SECONDS -lt 60 ]]; do sleep 0.1; done

status=0
while read -r pattern; do
  for target in $pattern; do
    if [[ -e $flags/break-$target ]] || compgen -G "$target/*.defect" || compgen -G "$target/*.$3-defect" ||
      ls "$target" | grep -o 'pair-[0-9]*$' | sort | uniq -d | grep .; then
      echo "$target" >>"$MERGEQ_FAILED_TARGETS_FILE"
      status=1
    fi
  done
done <"$MERGEQ_TARGETS_FILE"
exit_with_status $status
