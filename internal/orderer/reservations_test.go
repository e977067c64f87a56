package orderer

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func setResultBytes(byteCount uint32) func(*wire.Envelope) {
	return func(e *wire.Envelope) { e.ResultBytes = byteCount }
}

func TestReservedResultsAreLimitedAndSharedAmongClients(t *testing.T) {
	c := startCluster(t)
	for range 16 {
		c.checkAdmission(firstClient, setResultBytes(256<<10), reasonNone)
	}
	c.checkAdmission(firstClient, setResultBytes(256<<10), reasonOverloaded)
	c.checkAdmission(firstClient, setResultBytes(1<<10), reasonOverloaded)
	// Other clients still get the largest reservation, until twice the quota is reserved.
	c.checkAdmission(secondClient, setResultBytes(3<<20), reasonNone)
	c.checkAdmission(secondClient, setResultBytes(256<<10), reasonOverloaded)
	c.checkAdmission(ledger.NewClientID(1, 3), setResultBytes(ledger.MaxReservedBytes), reasonNone)
	smallReader := ledger.NewClientID(1, 4)
	c.checkAdmission(smallReader, setResultBytes(256<<10), reasonOverloaded)
	for range 1000 {
		c.checkAdmission(smallReader, setResultBytes(256), reasonNone)
	}
	c.RunFor(time.Second)
	c.sendRelease(0, c.buildRelease(c.lastSubmission))
	c.RunFor(time.Minute)
	for range 16 {
		c.checkAdmission(firstClient, setResultBytes(256<<10), reasonNone)
	}
}

func TestLargestReservationIsAdmittedOnceAfterTheQuota(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, setResultBytes(4<<20), reasonNone)
	c.checkAdmission(secondClient, setResultBytes(ledger.MaxReservedBytes), reasonNone)
	c.checkAdmission(ledger.NewClientID(1, 3), setResultBytes(ledger.MaxReservedBytes), reasonOverloaded)
}

func TestUnansweredReservationsExcludeNoOtherClient(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, setResultBytes(7<<19), reasonNone)
	c.checkAdmission(firstClient, setResultBytes(ledger.MaxReservedBytes), reasonNone)
	c.RunFor(time.Second)
	c.checkAdmission(firstClient, setResultBytes(256<<10), reasonOverloaded)
	c.checkAdmission(secondClient, setResultBytes(256<<10), reasonNone)
	c.checkAdmission(ledger.NewClientID(1, 3), setResultBytes(256<<10), reasonOverloaded)
}

func TestReservationsOfManyClientsAreSplitIntoValidBatches(t *testing.T) {
	const clientCount, reservedBytes = 300, 64 << 10
	c := startCluster(t)
	for index := range clientCount {
		c.subject.intake.HandleSubmission(ledger.NewClientID(1, uint32(index+1)), c.encodeSubmission(privateName, 1, setResultBytes(reservedBytes)))
	}
	c.RunFor(5 * time.Second)
	c.checkPosition(clientCount)
}
