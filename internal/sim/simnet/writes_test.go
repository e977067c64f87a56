package simnet

import (
	"testing"
	"time"
)

func TestMessagesOfOneRoundShareOneWrite(t *testing.T) {
	n, orderer, filter := newLinkedPair(t)
	cpu := CPU{CoreCount: 2, WriteCost: time.Millisecond, ReadCost: 10 * time.Millisecond, KernelCost: 100 * time.Millisecond}
	orderer.SetCPU(cpu)
	filter.SetCPU(cpu)
	orderer.sendNumbers(filter, 1, 2, 3)
	n.RunFor(time.Second)
	orderer.sendNumbers(filter, 4)
	filter.requireEvents(t, "1 2 3 4")
	if sendMs, receiveMs := orderer.GetCPUTime().Milliseconds(), filter.GetCPUTime().Milliseconds(); orderer.CountWrites() != 2 || sendMs != 202 || receiveMs != 220 {
		t.Errorf("%d writes cost the sender %d ms and the receiver %d, expected 2, 202 and 220", orderer.CountWrites(), sendMs, receiveMs)
	}
}
