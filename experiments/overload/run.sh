#!/usr/bin/env bash
# Runs a workload of workloads/overload and a light client on a new local deployment, checks the history, and prints one line per burst.
# Usage: experiments/overload/run.sh WORKLOAD.json COMPANY COLLECTION [FLAG OF "cordon bench run"...]
#
#   CORDON, OVERLOAD  the programs; default ./cordon and ./overload
#   RECORD_SCALE      --record-scale; default 1
set -euo pipefail
cordon=${CORDON:-./cordon} overload=${OVERLOAD:-./overload}
work_directory=$(mktemp -d)
deployment=$work_directory/deployment history=$work_directory/history.jsonl.zst log=$work_directory/log
workload=--workload=$1 record_scale=--record-scale=${RECORD_SCALE:-1}
light_pid=
clean_up() {
  [[ $? == 0 ]] || tail -n 3 "$log"
  [[ -z $light_pid ]] || kill "$light_pid" 2>/dev/null || true
  "$cordon" dev down --dir "$deployment" >/dev/null 2>&1 || true
  rm -rf "$work_directory"
}
trap clean_up EXIT
{
  "$cordon" bench prepare "$workload" "$record_scale" --dir "$deployment"
  "$cordon" client issue --name light --dir "$deployment/companies/$2" --output "$work_directory/light.json"
  "$cordon" dev up --dir "$deployment"
  "$overload" light "$work_directory/light.json" "$3" >"$work_directory/light.jsonl" &
  light_pid=$!
  "$cordon" bench run "$workload" "$record_scale" --history "$history" --dir "$deployment" "${@:4}" >"$work_directory/summary.txt"
  kill "$light_pid"
  wait "$light_pid"
  light_pid=
} >"$log" 2>&1
"$overload" report "$history" "$work_directory/light.jsonl" &
awk '/^  (executor|filter|orderer) / && $5 / $2 > peak[$1] { peak[$1] = $5 / $2 }
  END { printf "most MiB per node after a phase: orderer %d, filter %d, executor %d\n", peak["orderer"], peak["filter"], peak["executor"] }' "$work_directory/summary.txt"
"$cordon" bench check "$workload" --history "$history" --allow-dropped >"$log" 2>&1
wait $!
echo "check passed"
