package stream

import (
	"cmp"
	"slices"
)

// maxFullReserveCount accounts of a Quota get its whole reserve. More accounts divide the sum of those reserves.
const maxFullReserveCount = 8

// Quota bounds one kind of memory over all of a node's collections. Each collection has an
// Account with a reserve that no other can take, and draws on a shared pool beyond it. An owner
// that makes progress within the reserve therefore never waits for another collection.
type Quota struct {
	reservedBytes, poolBytes int
	usedPoolBytes            int
	accounts                 []*Account
}

// NewQuota returns a quota with up to reservedBytes for each account, and poolBytes for all together.
func NewQuota(reservedBytes, poolBytes int) *Quota {
	return &Quota{reservedBytes: reservedBytes, poolBytes: poolBytes}
}

func (q *Quota) getReserveBytes() int {
	return q.reservedBytes * maxFullReserveCount / max(len(q.accounts), maxFullReserveCount)
}

// Account is one collection's use of a Quota.
type Account struct {
	quota     *Quota
	usedBytes int
	evict     func()
}

// NewAccount adds an account. evict frees at least one of its entries, and may be nil if the
// owner never calls EvictExcess. All accounts must be added before any is charged.
func (q *Quota) NewAccount(evict func()) *Account {
	account := &Account{quota: q, evict: evict}
	q.accounts = append(q.accounts, account)
	return account
}

// GetUsedBytes returns the bytes that are charged to the account.
func (a *Account) GetUsedBytes() int { return a.usedBytes }

// HasRoomFor reports whether byteCount more bytes fit in the reserve, or the pool is not full.
// One entry may thus pass the pool's size, so that no entry is too large for an empty pool.
func (a *Account) HasRoomFor(byteCount int) bool {
	return a.usedBytes+byteCount <= a.quota.getReserveBytes() || a.quota.usedPoolBytes < a.quota.poolBytes
}

// AddBytes charges byteCount bytes to the account, or refunds them if byteCount is negative.
func (a *Account) AddBytes(byteCount int) {
	reserveBytes := a.quota.getReserveBytes()
	a.quota.usedPoolBytes += max(a.usedBytes+byteCount, reserveBytes) - max(a.usedBytes, reserveBytes)
	a.usedBytes += byteCount
}

// EvictExcess evicts entries of the quota's largest account until the pool is within its size.
func (a *Account) EvictExcess() {
	for q := a.quota; q.usedPoolBytes > q.poolBytes; {
		slices.MaxFunc(q.accounts, func(x, y *Account) int { return cmp.Compare(x.usedBytes, y.usedBytes) }).evict()
	}
}
