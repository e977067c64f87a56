package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/node/host"
)

// clockTicksPerSecond is the unit of the CPU times in /proc.
const clockTicksPerSecond = 100

// recordPhases writes one record per phase to the standard output.
func recordPhases(arguments []string) error {
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	workloadPath := flags.String("workload", "", "the workload `file` of the run")
	socketPath := flags.String("socket", "", "the `path` of the node's administration socket")
	startSeconds := flags.Int64("start-at", 0, "the generators' --start-at, in Unix `seconds`")
	listenAddress := flags.String("listen", "", "answer other samplers' probes at this `address`")
	probedAddress := flags.String("probe", "", "measure round trips to the sampler at this `address`")
	_ = flags.Parse(arguments) // It exits on an error.
	definition, err := workload.Load(*workloadPath)
	if err != nil {
		return err
	}
	if *listenAddress != "" {
		listener, err := net.Listen("tcp", *listenAddress)
		if err != nil {
			return err
		}
		go serveEchoes(listener)
	}
	var roundTrips probe
	if *probedAddress != "" {
		go roundTrips.measureRoundTrips(*probedAddress)
	}
	client := host.NewAdminClient(*socketPath)
	client.Timeout = 5 * time.Second
	boundary := time.Unix(*startSeconds, 0)
	time.Sleep(time.Until(boundary))
	before, beforeErr := takeSample(client)
	roundTrips.takePercentiles(map[string]float64{})
	var errs []error
	for _, phase := range definition.Phases {
		boundary = boundary.Add(time.Duration(phase.DurationSeconds * float64(time.Second)))
		time.Sleep(time.Until(boundary))
		after, afterErr := takeSample(client)
		err := errors.Join(beforeErr, afterErr)
		if err == nil && before.status.PID == after.status.PID {
			roundTrips.takePercentiles(after.gauges)
			err = json.NewEncoder(os.Stdout).Encode(record{after.status.Name, phase.Name, after.computeFigures(before)})
		}
		errs = append(errs, err)
		before, beforeErr = after, afterErr
	}
	return errors.Join(errs...)
}

// sample is a node's state at a phase boundary. A record has the gauges, and the counters' increase per second.
type sample struct {
	takenAt          time.Time
	status           host.Status
	counters, gauges map[string]float64
}

func (s *sample) computeFigures(before *sample) map[string]float64 {
	figures := s.gauges
	for name, value := range s.counters {
		figures[name] = (value - before.counters[name]) / s.takenAt.Sub(before.takenAt).Seconds()
	}
	return figures
}

func takeSample(client *http.Client) (*sample, error) {
	s := &sample{counters: map[string]float64{}, gauges: map[string]float64{}}
	var stages map[string]map[string]float64
	if err := errors.Join(
		requestJSON(client, http.MethodGet, "/status", &s.status), requestJSON(client, http.MethodPost, "/latency", &stages),
	); err != nil {
		return nil, err
	}
	s.takenAt = time.Now()
	for stage, percentiles := range stages {
		if percentiles["count"] > 0 {
			s.gauges["stage "+stage+" p50"], s.gauges["stage "+stage+" p99"] = percentiles["p50_ms"], percentiles["p99_ms"]
		}
	}
	for _, collection := range s.status.Collections {
		s.counters["blocks/s"] += float64(collection.Height)
		s.gauges["highest term"] = max(s.gauges["highest term"], float64(collection.Term))
	}
	if channel := s.status.TimingChannel; channel != nil {
		s.counters["timing channel bit/s"], s.gauges["timing channel balance"] = float64(channel.BitCount), float64(channel.BalanceBits)
	}
	s.counters["socket writes/s"] = float64(s.status.Network.WriteCount)
	for kind, traffic := range s.status.Network.Traffic {
		s.counters["MB/s sent"] += float64(traffic.SentBytes) / 1e6
		s.counters["MB/s received"] += float64(traffic.ReceivedBytes) / 1e6
		s.counters[trafficPrefix+kind+" sent/s"] = float64(traffic.SentMessages)
		s.counters[trafficPrefix+kind+" MB/s sent"] = float64(traffic.SentBytes) / 1e6
	}
	return s, s.addUsage()
}

func (s *sample) addUsage() error {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	process, err := files.Proc(s.status.PID)
	if err != nil {
		return err
	}
	own, ownErr := process.Stat()
	machine, machineErr := files.Stat()
	disk, diskErr := process.IO()
	protocols, protocolsErr := process.Snmp()
	if protocols.OutSegs != nil {
		s.counters["TCP segments/s sent"] = *protocols.OutSegs
	}
	total := machine.CPUTotal
	s.counters["cores, process"] = own.CPUTime()
	s.counters["cores, machine"] = total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
	s.counters["cores, steal"] = total.Steal
	s.counters["cores, idle"], s.counters["cores, iowait"] = total.Idle, total.Iowait
	s.counters["cores, process user"] = float64(own.UTime) / clockTicksPerSecond
	s.counters["disk MB/s written"] = float64(disk.WriteBytes) / 1e6
	s.gauges["core count"], s.gauges["resident MiB"] = float64(len(machine.CPU)), float64(own.ResidentMemory()>>20)
	return errors.Join(ownErr, machineErr, diskErr, protocolsErr)
}

func requestJSON(client *http.Client, method, path string, answer any) error {
	request, err := http.NewRequestWithContext(context.Background(), method, "http://node"+path, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, json.Unmarshal(body, answer)); err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}
