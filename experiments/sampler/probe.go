package main

import (
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	probePeriod       = 25 * time.Millisecond
	probeMessageBytes = 200
)

// probe measures bare TCP round trips to another sampler, which show how noisy the two machines are.
type probe struct {
	mutex        sync.Mutex
	roundTripsMs []float64
}

// serveEchoes answers other samplers' probes until the program ends.
func serveEchoes(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		// The wrappers keep io.Copy from splicing, which a node's messages do not.
		go func() { _, _ = io.Copy(struct{ io.Writer }{connection}, struct{ io.Reader }{connection}) }()
	}
}

// measureRoundTrips runs until the program ends.
func (p *probe) measureRoundTrips(peerAddress string) {
	for ; ; time.Sleep(time.Second) {
		if connection, err := net.Dial("tcp", peerAddress); err == nil {
			for p.measureRoundTrip(connection) == nil {
				time.Sleep(probePeriod)
			}
			_ = connection.Close()
		}
	}
}

func (p *probe) measureRoundTrip(connection net.Conn) error {
	message, sentAt := make([]byte, probeMessageBytes), time.Now()
	if _, err := connection.Write(message); err != nil {
		return err
	}
	if _, err := io.ReadFull(connection, message); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.roundTripsMs = append(p.roundTripsMs, time.Since(sentAt).Seconds()*1000)
	return nil
}

// takePercentiles adds the round trips since the previous call to figures.
func (p *probe) takePercentiles(figures map[string]float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.roundTripsMs); count > 0 {
		slices.Sort(p.roundTripsMs)
		figures["round trip p50"], figures["round trip p99"] = p.roundTripsMs[count/2], p.roundTripsMs[count*99/100]
	}
	p.roundTripsMs = nil
}
