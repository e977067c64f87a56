package client

import (
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/crypto"
)

const (
	// One worker in workersPerPairingTask checks pairing products. See journal/client-cost.md.
	workersPerPairingTask = 4
	// A batch of more than maxJointBatchSize signatures would delay the other clusters by more than a pairing.
	maxJointBatchSize = 6
	// After an invalid signature, a cluster's batches are verified separately for forgeryPenalty.
	forgeryPenalty = 10 * time.Second
)

// pairingQueue verifies the waiting bundles of all clusters with one pairing product. A bundle waits only for a running
// product, so the products grow when the process is short of processor time.
type pairingQueue struct {
	workers *workerPool

	mutex sync.Mutex
	// waiting holds each verifier that has queued checks and no running batch.
	waiting []*bundleVerifier
	// taskCount is the number of verifyWaiting tasks that are queued or running.
	taskCount int
}

func (q *pairingQueue) addVerifier(added *bundleVerifier) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, added)
	q.scheduleTask()
}

// scheduleTask runs under q.mutex.
func (q *pairingQueue) scheduleTask() {
	if len(q.waiting) > 0 && q.taskCount*workersPerPairingTask < q.workers.size {
		q.taskCount++
		q.workers.post(q.verifyWaiting)
	}
}

func (q *pairingQueue) verifyWaiting() {
	q.mutex.Lock()
	verifiers := q.waiting
	q.waiting = nil
	q.mutex.Unlock()

	var joint []bundleBatch
	for _, verifier := range verifiers {
		if batch := verifier.takeBatch(); batch.isSuspect || len(batch.checks) > maxJointBatchSize {
			q.workers.post(func() { verifier.finishBatch(batch.checks, batch.verifySeparately()) })
		} else {
			joint = append(joint, batch)
		}
	}
	arguments := make([]crypto.ThresholdBatch, len(joint))
	for index, batch := range joint {
		arguments[index] = batch.ThresholdBatch
	}
	areAllValid := crypto.VerifyJointly(arguments)

	q.mutex.Lock()
	q.taskCount--
	q.scheduleTask()
	q.mutex.Unlock()

	for index, batch := range joint {
		finishBatch := func() {
			verdicts := slices.Repeat([]bool{true}, len(batch.checks))
			if !areAllValid {
				verdicts = batch.verifySeparately()
			}
			batch.owner.finishBatch(batch.checks, verdicts)
		}
		if index < len(joint)-1 {
			q.workers.post(finishBatch)
		} else {
			finishBatch()
		}
	}
}
