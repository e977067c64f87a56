package pagebudget

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
)

// startHolder overdraws amount in the state that startWait sets. The returned context ends at its eviction, which releases it.
func startHolder(t *testing.T, budget *Budget, account *Account, amount int64, startWait func(*Holder, func())) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	holder := budget.NewHolder(account, cancel)
	startWait(holder, cancel)
	account.StartedAt = time.Now()
	holder.Overdraw(amount)
	context.AfterFunc(ctx, holder.Release)
	time.Sleep(time.Millisecond)
	return ctx
}

func requireEvicted(t *testing.T, contexts []context.Context, expected ...int) {
	t.Helper()
	var actual []int
	for index, ctx := range contexts {
		if ctx.Err() != nil {
			actual = append(actual, index)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the evicted holders are %v, expected %v", actual, expected)
	}
}

func acquireWithin(t *testing.T, budget *Budget, group string, amount int64, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return budget.NewHolder(&Account{Group: group}, func() {}).Acquire(ctx, amount)
}

func TestOnlyShortageEvictsNewestStalledCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, accounts := NewBudget(100, 100), [5]Account{}
		var contexts []context.Context
		for index := range accounts {
			contexts = append(contexts, startHolder(t, budget, &accounts[index], 20, (*Holder).StartCallerWait))
		}
		time.Sleep(time.Minute)
		requireEvicted(t, contexts)
		accounts[4].NoteTransfer(progressBytes)
		accounts[3].NoteTransfer(progressBytes - 1)
		require.NoError(t, acquireWithin(t, budget, "", 20, time.Millisecond))
		requireEvicted(t, contexts, 3)
		if acquireWithin(t, budget, "", 50, time.Minute) == nil {
			t.Error("a waiter took the half of the oldest callers")
		}
		requireEvicted(t, contexts, 2, 3, 4)
	})
}

func TestOverdraftIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100, 100)
		var contexts []context.Context
		for range 5 {
			contexts = append(contexts, startHolder(t, budget, &Account{}, 50, (*Holder).StartCallerWait))
		}
		requireEvicted(t, contexts, 0)
		time.Sleep(stallTimeout + recheckInterval)
		if used := budget.GetUsed(); used != 100 {
			t.Errorf("%d are used after stallTimeout, expected the limit", used)
		}
	})
}

func TestLedgerWaitIsEvictedOnlyForGroupWithoutShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100, 100)
		var contexts []context.Context
		for range 10 {
			contexts = append(contexts, startHolder(t, budget, &Account{Group: "shared"}, 10, (*Holder).StartLedgerWait))
		}
		for index, test := range []struct {
			group      string
			timeout    time.Duration
			isAdmitted bool
		}{{"private", stallTimeout / 2, false}, {"shared", time.Minute, false}, {"private", time.Millisecond, true}, {"private", time.Minute, false}} {
			if err := acquireWithin(t, budget, test.group, 10, test.timeout); (err == nil) != test.isAdmitted {
				t.Errorf("request %d has the error %v", index, err)
			}
		}
		requireEvicted(t, contexts, 0)
	})
}

func TestRandomRequestsStayWithinLimitsAndLeaveNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(100, 60)
		var requests sync.WaitGroup
		for seed := range uint64(2000) {
			requests.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				time.Sleep(time.Duration(random.Int64N(int64(time.Minute))))
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.Int64N(int64(5*time.Second))))
				defer cancel()
				holder := budget.NewHolder(&Account{Group: seed % 5, StartedAt: time.Now()}, cancel)
				defer holder.Release()
				if holder.Acquire(ctx, 1+random.Int64N(20)) != nil {
					return
				}
				budget.mutex.Lock()
				if budget.used > budget.limit || holder.group.used > budget.groupLimit {
					t.Errorf("%d are used, and %d by one group", budget.used, holder.group.used)
				}
				budget.mutex.Unlock()
				if seed%2 == 0 {
					holder.StartCallerWait(cancel)
				}
				<-ctx.Done()
			})
		}
		if requests.Wait(); budget.GetUsed() != 0 || len(budget.holders)+len(budget.groups)+len(budget.waitingGroups) > 0 {
			t.Error("state remains after the last release")
		}
	})
}
