#!/bin/bash
# Measures workloads/orders.json with another number of lines and another rate, and checks the history.
#
#   run.sh NODE_CORDON BENCH_CORDON LINES RATE SECONDS CORES [EXECUTOR_CORES]
#
# All processes run on CORES, a list as for taskset. With EXECUTOR_CORES, the executor runs on those instead, and has the
# settings of a machine of its own. NODE_CORDON may be an earlier release, whose bench has no orders.
set -euo pipefail
node_cordon=$1 bench_cordon=$2 line_count=$3 rate=$4 duration_s=$5 cores=$6 executor_cores=${7:-}
directory=$(mktemp -d)
node_pids=()
trap 'kill "${node_pids[@]}"; wait; rm -rf "$directory"' EXIT

sed "s/\"lines\": 2/\"lines\": $line_count/; s/\"rate\": 2000,/\"rate\": 1000,/; s/\"duration_s\": 15, \"rate\": 20000/\"duration_s\": $duration_s, \"rate\": $rate/" \
  "$(dirname "$0")/../../workloads/orders.json" > "$directory/orders.json"
sed 's/"operation": "order", "lines": [0-9]*/"operation": "transfer"/' "$directory/orders.json" > "$directory/transfers.json"
"$node_cordon" bench prepare --workload "$directory/transfers.json" --dir "$directory/trial" > /dev/null 2>&1
for config in "$directory"/trial/nodes/*/config.json; do
  node_cores=$cores
  if [[ $config == *executor* && -n $executor_cores ]]; then
    node_cores=$executor_cores
    sed -i 's/"nodes_on_machine": *[0-9]*/"nodes_on_machine": 1/' "$config"
  fi
  taskset -c "$node_cores" "$node_cordon" node --config "$config" > "$config.log" 2>&1 &
  node_pids+=($!)
done
flags=(--workload "$directory/orders.json" --history "$directory/history.jsonl")
taskset -c "$cores" "$bench_cordon" bench run "${flags[@]}" --dir "$directory/trial" 2> /dev/null | sed -n '/^two-lines/,/^$/p'
"$bench_cordon" bench check "${flags[@]}" --allow-dropped | tail -n 1
