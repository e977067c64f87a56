package bench

import (
	"context"
	"errors"
	"math"
	"runtime"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/load"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/wire"
)

// Clients is a load.Submitter with one SDK identity per simulated client. The
// identities of a company share its connections.
type Clients struct {
	// byCompany is indexed like a workload.Client.
	byCompany [][]*client.Client
}

// OpenClients loads the profile of each of w's clients. The caller must call Close.
func OpenClients(w *workload.Workload, deployment *local.Deployment) (*Clients, error) {
	c := &Clients{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for companyIndex, company := range w.Companies {
		// Package load bounds the open transactions.
		first, err := client.Open(deployment.GetClientProfilePath(company, 0), client.WithQueueLimit(math.MaxInt32))
		if err != nil {
			return nil, errors.Join(err, group.Wait(), c.Close())
		}
		identities := make([]*client.Client, w.CountClients(companyIndex))
		identities[0], c.byCompany = first, append(c.byCompany, identities)
		for index := 1; index < len(identities); index++ {
			group.Go(func() (err error) {
				identities[index], err = first.WithProfile(deployment.GetClientProfilePath(company, index))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close closes every connection.
func (c *Clients) Close() (err error) {
	for _, identities := range c.byCompany {
		err = errors.Join(err, identities[0].Close())
	}
	return err
}

// CountInvalidReceipts returns how many receipts have failed verification, over all companies.
func (c *Clients) CountInvalidReceipts() (count uint64) {
	for _, identities := range c.byCompany {
		count += identities[0].CountInvalidReceipts()
	}
	return count
}

// Submit implements load.Submitter.
func (c *Clients) Submit(ctx context.Context, arrival *workload.Arrival, onDone func(load.Outcome)) {
	source, isOrder := arrival.Source, arrival.Operation == workload.Order
	c.byCompany[arrival.Client.CompanyIndex][arrival.Client.Index].SubmitAsync(ctx, BuildTransaction(arrival), func(result client.Result) {
		outcome := convertResult(result, source)
		if isOrder && len(outcome.Values) == 1 {
			outcome.Values = splitOrderResult(outcome.Values[0].Data)
		}
		onDone(outcome)
	})
}

// BuildTransaction returns arrival as the SDK takes it.
func BuildTransaction(arrival *workload.Arrival) client.Transaction {
	keys := make([]string, len(arrival.Keys))
	for index, key := range arrival.Keys {
		keys[index] = key.String()
	}
	var operations []client.Operation
	switch arrival.Operation {
	case workload.Transfer:
		operations = append(operations, client.Transfer(keys[0], arrival.Amount, keys[1:]...))
	case workload.Order:
		operations = append(operations, buildOrderCall(arrival))
	case workload.Copy:
		operations = append(operations, client.Copy(arrival.Source.Name, arrival.SourceKey.String(), keys...))
	case workload.Put:
		for _, key := range keys {
			operations = append(operations, client.Put(key, arrival.Document))
		}
	case workload.Insert:
		for index, key := range keys {
			document := workload.AppendDocument(make([]byte, 0, arrival.ValueBytes), arrival.Keys[index].GetIndex(), arrival.ValueBytes)
			operations = append(operations, client.Put(key, document))
		}
	case workload.Get:
		for _, key := range keys {
			operations = append(operations, client.Get(key))
		}
	case workload.Add:
		for _, key := range keys {
			operations = append(operations, client.Add(key, arrival.Amount))
		}
	}
	return client.Transaction{Collection: arrival.Collection.Name, Operations: operations}
}

// convertResult takes the source collection of a copy, or nil.
func convertResult(result client.Result, source *workload.Collection) load.Outcome {
	outcome := load.Outcome{SentAt: result.SentAt}
	switch result.GetStatus() {
	case client.StatusNotSent:
		outcome.Status = history.Dropped
		if !errors.Is(result.Err, client.ErrQueueFull) && !errors.Is(result.Err, context.Canceled) && !errors.Is(result.Err, context.DeadlineExceeded) {
			outcome.Err = result.Err
		}
		return outcome
	case client.StatusUnknown:
		outcome.Status = history.Unknown
		return outcome
	case client.StatusApplied:
		outcome.Status = history.Applied
	case client.StatusRefused:
		outcome.Status = history.Refused
	}
	outcome.Position = result.Receipt.ID.Position
	if source != nil {
		outcome.SourcePosition, _ = result.Receipt.ID.GetDependencyPosition(source.Name)
	}
	for _, value := range result.Receipt.Values {
		outcome.Values = append(outcome.Values, &wire.Value{Exists: value.Exists, Data: value.Data})
	}
	return outcome
}
