package client

import (
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// verifiedGenerationSize is the number of bundles in each of the cache's two generations.
	verifiedGenerationSize = 1024
	// callbacksPerTask spreads the receipts of a large bundle over the workers.
	callbacksPerTask = 32
)

// bundleCheck is a signature that awaits verification, with the callbacks that need it.
type bundleCheck struct {
	key                string
	message, signature []byte
	callbacks          []func(isValid bool)
}

// bundleVerifier verifies each threshold signature of one cluster once. The
// signatures that arrive during a verification form the next batch.
type bundleVerifier struct {
	key      *ledger.ReleaseKey
	pairings *pairingQueue

	mutex sync.Mutex
	// verified and previouslyVerified hold the keys of valid signatures.
	verified, previouslyVerified map[string]struct{}
	checks                       map[string]*bundleCheck
	// queued holds the checks that are in no running batch.
	queued    []*bundleCheck
	isRunning bool
	// forgedAt is when a batch last had an invalid signature.
	forgedAt time.Time
}

func newBundleVerifier(key *ledger.ReleaseKey, pairings *pairingQueue) *bundleVerifier {
	return &bundleVerifier{key: key, pairings: pairings, verified: make(map[string]struct{}), checks: make(map[string]*bundleCheck)}
}

// verifyBundle calls done, now or on a worker, with the verdict on signature. The
// cache key covers the signature too, because a receipt's proof contains it.
func (v *bundleVerifier) verifyBundle(statement, signature []byte, done func(isValid bool)) {
	if len(signature) != crypto.ThresholdSignatureSize {
		done(false)
		return
	}
	var buffer [256]byte
	key := append(append(buffer[:0], signature...), statement...)
	v.mutex.Lock()
	_, isVerified := v.verified[string(key)]
	if _, wasVerified := v.previouslyVerified[string(key)]; isVerified || wasVerified {
		v.mutex.Unlock()
		done(true)
		return
	}
	check := v.checks[string(key)]
	if check == nil {
		check = &bundleCheck{key: string(key), message: ledger.FrameStatement(statement), signature: signature}
		v.checks[check.key], v.queued = check, append(v.queued, check)
	}
	check.callbacks = append(check.callbacks, done)
	wasRunning := v.isRunning
	v.isRunning = true
	v.mutex.Unlock()
	if !wasRunning {
		v.pairings.addVerifier(v)
	}
}

// bundleBatch holds checks that one verifier has taken from its queue.
type bundleBatch struct {
	crypto.ThresholdBatch
	owner  *bundleVerifier
	checks []*bundleCheck
	// isSuspect is set if one of owner's recent signatures was invalid.
	isSuspect bool
}

func (v *bundleVerifier) takeBatch() bundleBatch {
	v.mutex.Lock()
	batch := bundleBatch{owner: v, checks: v.queued, isSuspect: time.Since(v.forgedAt) < forgeryPenalty}
	v.queued = nil
	v.mutex.Unlock()

	batch.Verifier = v.key.ThresholdVerifier
	for _, check := range batch.checks {
		batch.Messages, batch.Signatures = append(batch.Messages, check.message), append(batch.Signatures, check.signature)
	}
	return batch
}

func (b bundleBatch) verifySeparately() []bool {
	return b.Verifier.VerifyBatch(b.Messages, b.Signatures)
}

// finishBatch records the verdicts on batch, and runs its callbacks.
func (v *bundleVerifier) finishBatch(batch []*bundleCheck, verdicts []bool) {
	v.mutex.Lock()
	for index, check := range batch {
		delete(v.checks, check.key)
		if verdicts[index] {
			v.rememberValid(check.key)
		} else {
			v.forgedAt = time.Now()
		}
	}
	hasMore := len(v.queued) > 0
	v.isRunning = hasMore
	v.mutex.Unlock()

	if hasMore {
		v.pairings.addVerifier(v)
	}
	var tasks []func()
	for index, check := range batch {
		for callbacks := range slices.Chunk(check.callbacks, callbacksPerTask) {
			tasks = append(tasks, func() {
				for _, done := range callbacks {
					done(verdicts[index])
				}
			})
		}
	}
	for _, task := range tasks[1:] {
		v.pairings.workers.post(task)
	}
	tasks[0]()
}

func (v *bundleVerifier) rememberValid(key string) {
	if len(v.verified) == verifiedGenerationSize {
		v.previouslyVerified, v.verified = v.verified, make(map[string]struct{}, verifiedGenerationSize)
	}
	v.verified[key] = struct{}{}
}
