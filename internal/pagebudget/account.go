package pagebudget

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Account is one request.
type Account struct {
	// Group is equal for the requests that wait for the same nodes.
	Group     any
	StartedAt time.Time
	// Only ReserveRound uses Bytes, FetchSlots and Disconnect. Disconnect must make the consumer end the iteration.
	Bytes, FetchSlots *Budget
	Disconnect        func()
	// IsLive is set by the caller of ReserveRound while a feed has caught up. It then waits for no slot of a backlog's reader.
	IsLive bool

	transferredBytes atomic.Int64
	progressedAt     atomic.Pointer[time.Time]
	unreleasedRounds sync.WaitGroup
}

// NoteTransfer counts bytes that the caller has sent or accepted.
func (a *Account) NoteTransfer(byteCount int) {
	if total := a.transferredBytes.Add(int64(byteCount)); total%progressBytes < int64(byteCount) {
		a.progressedAt.Store(new(time.Now()))
	}
}

type accountKey struct{}

// WithAccount makes the SDK charge the iterator of the returned context to account.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// GetAccount returns the argument of WithAccount, or nil.
func GetAccount(ctx context.Context) *Account {
	account, _ := ctx.Value(accountKey{}).(*Account)
	return account
}
