# Functions that run the stages of .ci/run. A failed stage does not stop the others.

log_directory=bin/ci-logs
rm -rf "$log_directory"
mkdir -p "$log_directory"

# run_stage COMMAND... saves the command's output and time, and prints the output if it succeeds.
run_stage() {
  local command="$*" start_seconds=$SECONDS result=ok
  local name=${command#nice -n * }
  local log=$log_directory/${name//[^a-z0-9_]/-}
  echo "FAILED without a result: $name" >"$log.FAILED" # in case this shell is killed
  local times TIMEFORMAT='duration %0R s, CPU %0U+%0S s'
  times=$({ time "$@" </dev/null >"$log.log" 2>&1; } 2>&1) || result=FAILED
  printf '%-6s start %4d s, %-34s %s\n' "$result" "$start_seconds" "$times" "$name" >"$log.$result"
  if [[ $result == ok ]]; then
    rm "$log.FAILED"
    cat "$log.ok" "$log.log"
  else
    echo "$(cat "$log.FAILED"); its output is in $log.log, and follows at the end"
  fi
}

# start_stage COMMAND... runs a stage in the background on a large machine. Together the stages need about 75 GB.
start_stage() {
  if (($(nproc) >= 24 && $(getconf _PHYS_PAGES) * $(getconf PAGE_SIZE) >= 96 * 10 ** 9)); then
    (trap - INT && run_stage "$@") & # a background job would ignore Ctrl-C
  else
    run_stage "$@"
  fi
}

# report_stages prints the output of each failed stage and the time of every stage. It fails if a stage did.
report_stages() {
  shopt -s nullglob
  local failure failures=("$log_directory"/*.FAILED)
  for failure in "${failures[@]}"; do
    printf '\n======== %s\n' "$(cat "$failure")"
    cat "${failure%.FAILED}.log"
  done
  printf '\n======== failed stages: %d, total time: %d s\n' ${#failures[@]} $SECONDS
  sort -n -k 3 "$log_directory"/*.ok "${failures[@]}"
  ((${#failures[@]} == 0))
}
