package mempool

import "pinegate.example/cordon/internal/ledger"

// IsFetching reports whether one voter of this cluster is fetching the body with digest for the others.
func (m *Mempool) IsFetching(digest ledger.Hash) bool {
	body := m.offered.byDigest[digest]
	return body != nil && m.offered.mayHaveBacklog() && !m.offered.hasTimedOut(body, m.env.Now())
}
