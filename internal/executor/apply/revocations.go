package apply

import (
	"cmp"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// revocationKey names one system record. Each of its versions is a wire.Revocation
// of the clients that the transaction at that position added.
var revocationKey = []byte(records.CumulativeKey)

// maxRevokedPerCompany bounds the memory that one member's revocations take in one collection.
const maxRevokedPerCompany = 1_000_000

// revocationSet is a collection's revoked clients. Only the job that executes the next block uses it, so the
// check does not depend on how far ahead a block was prepared. It shrinks only when a run fails.
type revocationSet struct {
	// clients is by company.
	clients map[uint32]map[contract.ClientID]struct{}
	// position is the last one that the set covers.
	position uint64
}

func (s *revocationSet) addClients(revocation *wire.Revocation) {
	if s.clients == nil {
		s.clients = map[uint32]map[contract.ClientID]struct{}{}
	}
	if s.clients[revocation.Company] == nil {
		s.clients[revocation.Company] = map[contract.ClientID]struct{}{}
	}
	for id := range slices.Chunk(revocation.ClientIds, contract.ClientIDSize) {
		s.clients[revocation.Company][contract.ClientID(id)] = struct{}{}
	}
}

// removeClients reverses addClients for results of selectNew.
func (s *revocationSet) removeClients(revocations []*wire.Revocation) {
	for _, revocation := range revocations {
		for id := range slices.Chunk(revocation.ClientIds, contract.ClientIDSize) {
			delete(s.clients[revocation.Company], contract.ClientID(id))
		}
	}
}

// selectNew returns revocation without repeated IDs and those in the set.
func (s *revocationSet) selectNew(revocation *wire.Revocation) *wire.Revocation {
	added, isSeen := &wire.Revocation{Company: revocation.Company}, map[contract.ClientID]bool{}
	for id := range slices.Chunk(revocation.ClientIds, contract.ClientIDSize) {
		if _, found := s.clients[revocation.Company][contract.ClientID(id)]; !found && !isSeen[contract.ClientID(id)] {
			added.ClientIds, isSeen[contract.ClientID(id)] = append(added.ClientIds, id...), true
		}
	}
	return added
}

func (s *revocationSet) isEmpty() bool { return len(s.clients) == 0 }

// isRevoked reports whether the signer of opened is revoked. Admission requires that its credential is the envelope's company's.
func (s *revocationSet) isRevoked(opened *submission.Opened) bool {
	if s.isEmpty() {
		return false
	}
	_, found := s.clients[opened.Submission.Envelope.Company][opened.GetClientID()]
	return found
}

// loadThrough extends s through position. It reads storage only after a start or a state transfer.
func (s *revocationSet) loadThrough(loader Loader, position uint64) error {
	if s.position == 0 && loader.FirstHeight > 1 {
		if err := s.loadExported(loader, position); err != nil {
			return fmt.Errorf("load revocations: %w", err)
		}
	}
	for next := position; next > s.position; {
		stored, err := loader.loadSystemRecord(revocationKey, next)
		if err != nil {
			return fmt.Errorf("load revocations: %w", err)
		}
		if !stored.Exists {
			break
		}
		if err := s.addStored(stored); err != nil {
			return err
		}
		next = stored.Position - 1
	}
	s.position = position
	return nil
}

// loadExported adds the revocations from before this company joined the collection. See records.Store.ExportRecords.
func (s *revocationSet) loadExported(loader Loader, position uint64) (addErr error) {
	start, end := append(slices.Clip(revocationKey), 0), kv.GetPrefixEnd(revocationKey)
	err := loader.Store.ScanRecords(uint64(loader.Collection), records.NamespaceSystem, start, end, position, func(_ []byte, stored records.Value) bool {
		addErr = s.addStored(stored)
		return addErr == nil
	})
	return cmp.Or(err, addErr)
}

func (s *revocationSet) addStored(stored records.Value) error {
	var revocation wire.Revocation
	if revocation.UnmarshalVTUnsafe(stored.Data) != nil || len(revocation.ClientIds)%contract.ClientIDSize != 0 || stored.Position == 0 {
		return fmt.Errorf("%w: revocation of position %d", kv.ErrInconsistent, stored.Position)
	}
	s.addClients(&revocation)
	return nil
}

// applyRevocation executes an admitted revocation, which every shard does. It is idempotent, so it needs
// no outcome record, and it writes less than its own size, so no client can exhaust a budget that it needs.
func (r *Run) applyRevocation(t *plan.Transaction) *wire.Result {
	added := r.state.revocations.selectNew(&t.Body.Revocation.Revocation)
	// The union only grows, so this refusal is final, and a retry of an applied revocation never gets it.
	if len(r.state.revocations.clients[added.Company])+len(added.ClientIds)/contract.ClientIDSize > maxRevokedPerCompany {
		return &wire.Result{
			Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_OUT_OF_BOUNDS,
			Message: fmt.Sprintf("a company can revoke at most %d clients in a collection", maxRevokedPerCompany),
		}
	}
	if len(added.ClientIds) > 0 {
		r.state.revocations.addClients(added)
		r.addedRevocations = append(r.addedRevocations, added)
		r.addWrite(records.NamespaceSystem, revocationKey, t.Position, wire.Encode(added))
	}
	return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
}
