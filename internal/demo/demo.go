package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/deploy/local"
)

// stepTimeout bounds the start of the nodes, and each transaction.
const stepTimeout = time.Minute

// Run runs the demo, with this program as the node executable.
// However it ends, it leaves no process and no file.
func Run(ctx context.Context, output io.Writer) (err error) {
	ctx, stop := console.CancelOnHangup(ctx)
	defer stop()
	directory, err := os.MkdirTemp("", "cordon-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	deployment, err := local.Prepare(ctx, directory, local.NewExampleSpec(), local.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, local.KillNodes(deployment.Nodes...)) }()

	s := &story{output: output, deployment: deployment, clients: map[string]*client.Client{}}
	s.printLine("Two rival makers, %s and %s, share one %s. Each company runs %d shards, and each", makerA, makerB, supplier, deployment.Spec.ShardCount)
	s.printLine("shard has 4 orderers, 4 firewall filters and 3 executors: %d processes in all.", len(deployment.Nodes))
	s.printLine("%s\n", console.BoundaryWarning)
	display := console.NewProgressDisplay(output)
	options := local.StartOptions{Attached: true, Timeout: stepTimeout, OnProgress: display.Update}
	err = local.StartNodes(ctx, options, deployment.Nodes...)
	if display.Finish(); err != nil {
		return err
	}
	for _, company := range deployment.Spec.Companies {
		companyClient, err := client.Open(deployment.GetClientProfilePath(company, 0))
		if err != nil {
			return err
		}
		defer companyClient.Close()
		s.clients[company] = companyClient
	}
	if err := s.runSteps(ctx); err != nil {
		return err
	}
	s.printLine("\nEvery step was verified. To run a consortium of your own: cordon dev up")
	return nil
}

// story holds the running consortium, and one client per company.
type story struct {
	output     io.Writer
	deployment *local.Deployment
	clients    map[string]*client.Client
	// orderPosition is the position of the order in its collection.
	orderPosition uint64
}

func (s *story) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(s.output, format+"\n", arguments...)
}

// submit runs one transaction of company.
func (s *story) submit(ctx context.Context, company, collection string, operations ...client.Operation) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return s.clients[company].Submit(ctx, client.Transaction{Collection: collection, Operations: operations})
}

// action is a transaction that must apply and return expectedValues.
type action struct {
	company, collection, description string
	operations                       []client.Operation
	expectedValues                   []string
}

// applyActions runs, verifies and prints each action, and returns the last receipt.
func (s *story) applyActions(ctx context.Context, actions ...action) (receipt *client.Receipt, err error) {
	for _, a := range actions {
		s.printLine("   %s %s", a.company, a.description)
		startTime := time.Now()
		if receipt, err = s.submit(ctx, a.company, a.collection, a.operations...); err != nil {
			return nil, err
		}
		if receipt.Status != client.StatusApplied {
			return nil, fmt.Errorf("transaction %s was refused: %s", receipt.ID, receipt.Reason)
		}
		var values []string
		for _, value := range receipt.Values {
			values = append(values, string(value.Data))
		}
		if !slices.Equal(values, a.expectedValues) {
			return nil, fmt.Errorf("transaction %s returned %q, expected %q", receipt.ID, values, a.expectedValues)
		}
		outcome := "applied"
		if len(values) > 0 {
			outcome = strings.Join(values, ", ")
		}
		s.printLine("     -> %s  (%d ms)  %s", outcome, time.Since(startTime).Milliseconds(), receipt.ID)
	}
	return receipt, nil
}
