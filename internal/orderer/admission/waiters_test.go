package admission

import (
	"testing"

	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/flowcontrol"
	"pinegate.example/cordon/internal/sim/simnet"
)

func TestSubmissionWithoutReplyReturnsItsCreditsWithTheRelease(t *testing.T) {
	parameters, self := ledger.Parameters{ShardCount: 1}, ledger.ClusterID{Company: 1}.Orderer(0)
	env := fetchtest.AddNode(simnet.New(1, parameters), parameters, self).Env
	queue := flowcontrol.NewAdmissionQueue(env, 1, func() bool { return false })
	w := newWaiters(env, queue)
	for height := range uint64(3) {
		added := &waiter{id: ledger.SubmissionID{byte(height)}, Ticket: flowcontrol.Ticket{Credits: 100, ByteCount: 100}}
		w.add(added)
		queue.TryAdmit(&added.Ticket)
		w.noteDelivered([]*waiter{added}, height+1)
	}
	if w.noteAnswered(2); queue.GetAdmittedBytes() != 100 || len(w.waitersByID) != 3 {
		t.Errorf("%d bytes are admitted for %d waiters, expected 100 for 3", queue.GetAdmittedBytes(), len(w.waitersByID))
	}
}
