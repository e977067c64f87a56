#!/usr/bin/env bash
# Runs one workload on a new local deployment, checks its history, and prints three lines per phase.
# Usage: experiments/blockcost/run.sh WORKLOAD.json [FLAG OF "cordon bench run"...]
#
#   CORDON        the program of the nodes; default ./cordon
#   GENERATOR     the program that offers and measures the load; default $CORDON. That of v0.2.0 counts no blocks
#   RECORD_SCALE  --record-scale; default 1
#   CHECK_FLAGS   flags of "cordon bench check", such as --allow-dropped
#   DURING        a shell command that starts with the load, such as a profiler. $DEPLOYMENT is the directory
set -euo pipefail
cordon=${CORDON:-./cordon}
generator=${GENERATOR:-$cordon}
work_directory=$(mktemp -d)
export DEPLOYMENT=$work_directory/deployment
workload=--workload=$1 history=--history=$work_directory/history.jsonl record_scale=--record-scale=${RECORD_SCALE:-1}
summary=$work_directory/summary.txt log=$work_directory/log
trap '"$cordon" dev down --dir "$DEPLOYMENT" >/dev/null 2>&1 || true; rm -rf "$work_directory"' EXIT

run_workload() {
  "$cordon" bench prepare "$workload" "$record_scale" --dir "$DEPLOYMENT" && "$cordon" dev up --dir "$DEPLOYMENT" || return
  bash -c "${DURING:-}" >&3 &
  "$generator" bench run "$workload" "$record_scale" "$history" --dir "$DEPLOYMENT" "$@" >"$summary" || return
  wait
  read -ra check_flags <<<"${CHECK_FLAGS:-}"
  "$generator" bench check "$workload" "$history" "${check_flags[@]}"
}

: >"$summary"
verdict=passed
run_workload "${@:2}" 3>&1 >"$log" 2>&1 || verdict="FAILED: $(tail -n 2 "$log" | cut -c 1-300)"
awk '
  function print_phase() {
    if (heading == "" || heading ~ /^readback/) return
    printf "%s, p50/p99 ms:%s, gap %s ms\n  node cores %.2f; cores, us/tx:%s\n", heading, latencies, gap, node_cores, usage
    if (block_cost > 0) printf "  %.0f cluster blocks/s, us/block %d:%s\n", node_cores * 1e6 / block_cost, block_cost, block_costs
  }
  /^[^ ]/ { print_phase(); heading = $1 " " $8 "/" $5 " tx/s"; latencies = usage = block_costs = ""; node_cores = block_cost = 0 }
  /longest commit gap/ { gap = $12 }
  /^  (local|cross-cluster|answered) latency/ { latencies = latencies sprintf(" %s %s/%s", substr($1, 1, 5), $4, $5) }
  /^  (executor|filter|generator|orderer) / { usage = usage sprintf(" %s %s %.0f", $1, $3, $4) }
  /^  (executor|filter|orderer) / { node_cores += $3; block_cost += $6; block_costs = block_costs " " $1 " " $6 }
  END { print_phase() }' "$summary"
echo "check $verdict"
[[ $verdict == passed ]]
