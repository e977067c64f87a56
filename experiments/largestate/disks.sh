#!/bin/bash
# Prints, for one orderer and one executor, the stored and the written bytes per transaction of a workload.
# usage: disks.sh CORDON DIRECTORY WORKLOAD [flags of bench run]
set -e
cordon=$1 directory=$2 workload=$3
shift 3
measure_node() {
	"$cordon" dev status --dir "$directory" --json | jq -r --arg role "$1" 'map(select(.role == $role))[0] | "\(.pid) \(.data_directory)"' | {
		read -r pid path
		echo "$(du -sb --exclude='*.reserve' --exclude='bundles*' --exclude='*.log' "$path" | cut -f1) $(awk '/^write_bytes/ {print $2}' "/proc/$pid/io")"
	}
}
"$cordon" bench prepare --workload "$workload" --dir "$directory" >/dev/null 2>&1
"$cordon" dev up --dir "$directory" >/dev/null 2>&1
declare -A before=([orderer]=$(measure_node orderer) [executor]=$(measure_node executor))
"$cordon" bench run --workload "$workload" --dir "$directory" --history "$directory/history.jsonl" "$@" >/dev/null 2>&1 &
# The readback would add its own transactions.
until grep -qs '"phase":"readback"' <(tail -c 1000 "$directory/history.jsonl" 2>/dev/null); do sleep 0.2; done
count=$(wc -l <"$directory/history.jsonl")
for role in orderer executor; do
	echo "${before[$role]} $(measure_node $role)" | awk -v role=$role -v count="$count" '{printf "%s: %d transactions, %.0f bytes stored and %.0f written for each\n", role, count, ($3-$1)/count, ($4-$2)/count}'
done
wait
"$cordon" dev down --dir "$directory" >/dev/null 2>&1
rm -r "$directory"
