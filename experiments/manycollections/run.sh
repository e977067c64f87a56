#!/usr/bin/env bash
# Runs a workload with many collections on a new local deployment, and checks its history.
# Usage: experiments/manycollections/run.sh WORKLOAD.json [FLAG OF "cordon bench run"...]
#
#   CORDON        the program; default ./cordon
#   RECORD_SCALE  --record-scale; default 1
#   DURING, AFTER shell commands that start with the load, and after it. $DEPLOYMENT is the directory
set -euo pipefail
cordon=${CORDON:-./cordon}
work_directory=$(mktemp -d)
export DEPLOYMENT=$work_directory/deployment
workload=--workload=$1 history=$work_directory/history.jsonl record_scale=--record-scale=${RECORD_SCALE:-1} log=$work_directory/log
trap '[[ $? == 0 ]] || tail -n 3 "$log" | cut -c 1-300; "$cordon" dev down --dir "$DEPLOYMENT" >/dev/null 2>&1; rm -rf "$work_directory"' EXIT

"$cordon" bench prepare "$workload" "$record_scale" --dir "$DEPLOYMENT" >"$log" 2>&1
prepared_at=$SECONDS
"$cordon" dev up --dir "$DEPLOYMENT" >"$log" 2>&1
echo "prepare $prepared_at s, start $((SECONDS - prepared_at)) s"
bash -c "${DURING:-}" &
"$cordon" bench run "$workload" "$record_scale" --history "$history" --dir "$DEPLOYMENT" "${@:2}" >"$log" 2>&1
wait
awk '/^[^ ]/ { phase = $1 } /^  (executor|filter|generator|orderer) / { if (phase != last) printf "%s%s", last ? "; " : "cores ", phase; last = phase; printf " %s %.1f", substr($1, 1, 1), $3 } END { print "" }' "$log"
python3 "$(dirname "$0")/summarize.py" "$history"
echo "new leader lines: $(find "$DEPLOYMENT" -name '*.log' -not -path '*/data/*' -exec cat {} + | grep -ac 'new leader' || true)"
bash -c "${AFTER:-}"
"$cordon" bench check "$workload" --history "$history" >"$log" 2>&1
echo "check passed"
