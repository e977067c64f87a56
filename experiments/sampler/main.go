// Command sampler explains a benchmark run on separate Linux machines.
//
// On each node's machine, "sampler record" notes the CPU time, memory, traffic and stage latencies of every phase of
// the workload. "sampler summarize" prints the collected records as one table per phase. "sampler clusters" prints from
// a history when each cluster finished each phase.
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	err := errors.New("usage: sampler record FLAGS, sampler summarize [-traffic] FILE..., or sampler clusters FLAGS")
	commands := map[string]func(arguments []string) error{"record": recordPhases, "summarize": summarizeRecords, "clusters": summarizeClusters}
	if len(os.Args) > 1 && commands[os.Args[1]] != nil {
		err = commands[os.Args[1]](os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "sampler:", err)
		os.Exit(1)
	}
}

// record holds one node's figures for one phase, by name.
type record struct {
	Node, Phase string
	Figures     map[string]float64
}

// trafficPrefix starts the names of the figures per message type.
const trafficPrefix = "traffic "
