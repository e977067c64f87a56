package bench

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/wire"
)

const orderContractName = "bench-orders"

//go:embed order.star
var orderSource []byte

// An order's ID is unique among the parts of a run, and among runs on one deployment.
var (
	orderIDPrefix = rand.Uint32()
	orderCount    atomic.Uint64
)

type orderArguments struct {
	From      workload.Key `json:"from"`
	To        workload.Key `json:"to"`
	ID        string       `json:"order"`
	LineCount int64        `json:"lines"`
}

// buildOrderCall stores the order on the shard of the buyer's balance.
func buildOrderCall(arrival *workload.Arrival) client.Operation {
	id := fmt.Sprintf("%08x-%d/{%d}", orderIDPrefix, orderCount.Add(1), arrival.Keys[0].GetIndex())
	return client.Call(orderContractName, "place", orderArguments{arrival.Keys[0], arrival.Keys[1], id, arrival.Amount})
}

// splitOrderResult converts the JSON list of the new balances to the values that a transfer returns.
func splitOrderResult(result []byte) (balances []*wire.Value) {
	for balance := range bytes.SplitSeq(bytes.Trim(result, "[]"), []byte(",")) {
		balances = append(balances, &wire.Value{Exists: true, Data: balance})
	}
	return balances
}

// installOrderContract installs the contract in every collection in which w places orders.
func (c *Clients) installOrderContract(ctx context.Context, w *workload.Workload) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	var group errgroup.Group
	for _, collection := range w.Collections {
		placesOrders := func(entry workload.MixEntry) bool {
			return entry.Operation == workload.Order && slices.Contains(entry.Collections, collection.Name)
		}
		if !slices.ContainsFunc(w.Phases, func(phase workload.Phase) bool { return slices.ContainsFunc(phase.Mix, placesOrders) }) {
			continue
		}
		group.Go(func() error {
			for _, member := range collection.Members {
				if err := approveOrderContract(ctx, c.byCompany[slices.Index(w.Companies, member)][0], collection.Name); err != nil {
					return fmt.Errorf("approve contract %s in collection %q as %s: %w", orderContractName, collection.Name, member, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// approveOrderContract repeats an approval that a concurrent one of another part has made refused.
func approveOrderContract(ctx context.Context, identity *client.Client, collection string) error {
	for {
		_, err := identity.ApproveContract(ctx, collection, client.Contract{Name: orderContractName, Source: orderSource})
		if refusal, isRefused := errors.AsType[*client.RefusedError](err); !isRefused || refusal.Receipt.Reason != client.ReasonConditionFailed {
			return err
		}
	}
}
