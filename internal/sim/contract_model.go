package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// poolModel is the contract of buildPoolSource and the rules of its installation, in
// Go and without shards. It shares no code with package contract.
type poolModel struct {
	world      *World
	collection *ledger.Collection
	// balances gives the records that the other loads write.
	balances  *queryModel
	installed poolVersion
	// approvals holds each company's pending revision.
	approvals map[ledger.CompanyID]int
	amounts   map[string]int
	// setMembers is sorted.
	setMembers []int
	// approvalPositions holds the position of each company's last approval.
	approvalPositions map[ledger.CompanyID]uint64
	lastWritePosition uint64
}

// checkContracts replays the contract load in position order, and compares every receipt and
// the final records. It needs every receipt, and adds the applied writes to the query model.
func (w *World) checkContracts() error {
	load := &w.contracts
	m := &poolModel{
		world: w, collection: load.collection, approvals: map[ledger.CompanyID]int{}, amounts: map[string]int{},
		approvalPositions: map[ledger.CompanyID]uint64{},
		balances:          &queryModel{world: w, collections: map[string]*collectionModel{}},
	}
	slices.SortFunc(load.records, func(a, b *contractRecord) int { return cmp.Compare(a.Receipt.Position, b.Receipt.Position) })
	var writers []*Transaction
	appliedKeys := map[string]bool{}
	for _, record := range load.records {
		if err := m.checkRecord(record); err != nil {
			return fmt.Errorf("contract load at %s:%d: %w", m.collection.Name, record.Receipt.Position, err)
		}
		if key := string(record.body.IdempotencyKey); record.writes != nil {
			if appliedKeys[key] {
				return fmt.Errorf("%s applied twice", key)
			}
			appliedKeys[key], writers = true, append(writers, record.Transaction)
		}
	}
	w.queries.notes = append(w.queries.notes, writers...)
	return m.checkStoredAmounts()
}

func (m *poolModel) checkRecord(record *contractRecord) error {
	result := &record.Receipt.Result
	switch {
	case record.isApproval:
		var entry wire.ContractEntry
		isMalformed := len(result.Values) != 1 || entry.UnmarshalVT(result.Values[0].Data) != nil
		m.addApproval(record, &entry)
		if isMalformed || convertPoolVersion(&entry) != m.installed || len(entry.Approvals) != len(m.approvals) {
			return fmt.Errorf("approval gave %v, expected version %v and the approvals %v", result, m.installed, m.approvals)
		}
		return nil
	case record.call == nil && record.putKey == "":
		if actual := decodePoolVersion(record.Receipt); actual != m.installed {
			return fmt.Errorf("inspection gave version %v, expected %v", actual, m.installed)
		}
		return nil
	}
	expected := m.executeRecord(record)
	m.world.Counters["contract/"+expected.Reason.String()]++
	if !bytes.Equal(wire.Encode(result), wire.Encode(expected)) {
		return fmt.Errorf("got %v, expected %v", result, expected)
	}
	return nil
}

func (m *poolModel) addApproval(record *contractRecord, actual *wire.ContractEntry) {
	revision := record.version.revision
	if m.installed.number > 0 && revision == m.installed.revision {
		delete(m.approvals, record.company)
		return
	}
	m.approvals[record.company], m.approvalPositions[record.company] = revision, record.Receipt.Position
	if revision%2 == 0 && !m.isProtected() {
		m.dropOutdatedApprovals(record, actual)
	}
	for _, seat := range m.collection.Committee {
		if approved, found := m.approvals[seat.Company]; !found || approved != revision {
			return
		}
	}
	m.installed = poolVersion{m.installed.number + 1, revision}
	m.world.Counters[fmt.Sprint("contract/version ", m.installed.number)]++
	clear(m.approvals)
}

func (m *poolModel) isProtected() bool { return m.installed.number > 0 && m.installed.revision%2 == 0 }

// dropOutdatedApprovals drops the approvals that precede a write. A write that an earlier transaction of the same
// section only declares counts if its copy was admitted. The model does not know that, so only then it follows actual.
func (m *poolModel) dropOutdatedApprovals(record *contractRecord, actual *wire.ContractEntry) {
	for company, revision := range m.approvals {
		if company == record.company || revision != record.version.revision {
			continue
		}
		isKept := slices.ContainsFunc(actual.Approvals, func(a *wire.PendingApproval) bool { return a.Company == uint32(company) })
		isDropped := !isKept && convertPoolVersion(actual) == m.installed
		switch position := m.approvalPositions[company]; {
		case position < m.lastWritePosition:
			m.world.Counters["contract/outdated approval"]++
			delete(m.approvals, company)
		case isDropped && m.hasDeclaredWrite(position, record.Receipt.Position):
			m.world.Counters["contract/approval outdated by a declared write"]++
			delete(m.approvals, company)
		}
	}
}

// hasDeclaredWrite reports whether the section of endPosition orders, between the two positions,
// a transaction that declares a write under poolPrefix.
func (m *poolModel) hasDeclaredWrite(startPosition, endPosition uint64) bool {
	isPoolWrite := func(key contract.Key) bool { return key.IsWritten && bytes.HasPrefix(key.Name, []byte(poolPrefix)) }
	for position, t := range m.world.contracts.deliveries.listSectionTransactions(endPosition) {
		if startPosition < position && position < endPosition && slices.ContainsFunc(t.body.Keys, isPoolWrite) {
			return true
		}
	}
	return false
}

func (m *poolModel) executeRecord(record *contractRecord) *wire.Result {
	refuse := func(reason wire.Reason, message string) *wire.Result {
		return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: reason, Message: message}
	}
	call, revision := record.call, m.installed.revision
	if call == nil {
		if m.isProtected() {
			return refuse(wire.Reason_REASON_KEY_PROTECTED, "only contract pool can write a key of this operation")
		}
		m.setAmount(record, record.putKey, 0)
		return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
	}
	source, destination := formatPoolKey(call.from+revision), formatPoolKey(call.to+revision)
	remaining := m.amounts[source] - call.amount
	switch {
	case record.version != m.installed:
		refusal := refuse(wire.Reason_REASON_CONTRACT_UPGRADED, fmt.Sprintf("version %d of contract pool has been replaced", record.version.number))
		refusal.Provisional = true
		return refusal
	case remaining < -10:
		return refuse(wire.Reason_REASON_CONTRACT_REFUSED, "short")
	case call.amount == 0:
		return refuse(wire.Reason_REASON_CONTRACT_FAILED, "pool.star:14:25: in move: floored division by zero")
	}
	m.setAmount(record, source, remaining)
	m.setAmount(record, destination, m.amounts[destination]+call.amount)
	if revision >= revisionCount {
		m.toggleMember(record, call.amount)
	}
	receipt, readPosition := record.Receipt, record.Receipt.Position
	if position, isDependency := receipt.FindPosition(call.source.ID); isDependency {
		readPosition = position
		m.world.Counters["contract/dependency read"]++
	}
	value := fmt.Appendf(nil, "[%d,%d,%q,%d,%s,%s]", revision, remaining, m.world.Topology.Companies[record.company-1],
		m.world.findHeader(m.collection, receipt.Position).TimestampNs, m.balances.getCollection(call.source).findLastWriters(readPosition)[call.key].writes[call.key],
		m.encodeMembers())
	return &wire.Result{
		Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{{Exists: true, Data: value}},
		Events: []*wire.Event{{Contract: poolContract, Name: "moved", Data: []byte(strconv.Itoa(6 / call.amount))}},
	}
}

func (m *poolModel) setAmount(record *contractRecord, key string, amount int) {
	if record.writes == nil {
		record.writes = map[string][]byte{}
	}
	m.lastWritePosition = record.Receipt.Position
	m.amounts[key], record.writes[key] = amount, []byte(strconv.Itoa(amount))
}

// toggleMember follows setAmount.
func (m *poolModel) toggleMember(record *contractRecord, member int) {
	if index, isMember := slices.BinarySearch(m.setMembers, member); isMember {
		m.setMembers = slices.Delete(m.setMembers, index, index+1)
	} else {
		m.setMembers = slices.Insert(m.setMembers, index, member)
	}
	m.world.Counters["contract/sorted set"]++
	if record.writes[poolSetName] = nil; len(m.setMembers) > 0 {
		record.writes[poolSetName] = fmt.Appendf(nil, `{"size":%d,"type":"int","last_page":0,"members":%s}`, len(m.setMembers), m.encodeMembers())
	}
}

func (m *poolModel) encodeMembers() string {
	return strings.ReplaceAll(fmt.Sprint(m.setMembers), " ", ",")
}

// checkStoredAmounts finds a copy that applied although no receipt says so.
func (m *poolModel) checkStoredAmounts() error {
	for _, n := range m.world.Nodes {
		if m.collection == nil || n.isByzantine || n.ID.Role() != ledger.RoleExecutor || !m.collection.HasMember(n.ID.Cluster().Company) {
			continue
		}
		for index := range poolKeyCount {
			key, expected := formatPoolKey(index), ""
			if amount, exists := m.amounts[key]; exists && ledger.ComputeShard([]byte(key), m.world.Parameters.ShardCount) == n.ID.Cluster().Shard {
				expected = strconv.Itoa(amount)
			}
			stored, err := records.NewStore(n.Store).GetRecord(uint64(m.collection.ID), records.NamespaceUser, []byte(key), kv.LatestVersion)
			if err != nil || string(stored.Data) != expected {
				return cmp.Or(err, fmt.Errorf("%s stores %q under %s, expected %q", n.ID, stored.Data, key, expected))
			}
		}
	}
	return nil
}
