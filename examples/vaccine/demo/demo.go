// Package demo follows one lot of vaccine through Pinegate's eight companies on a
// local cluster. It prints a claim only after it has checked it.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/supplychain"
)

// chapterTimeout detects a stalled cluster.
const chapterTimeout = 3 * time.Minute

var companyNames = []string{"maker", "supplier-a", "supplier-b", "distributor-a", "distributor-b", "distributor-c", "hospital-a", "hospital-b"}

// Options configures Run.
type Options struct {
	// Directory, if set, must not exist. The stopped deployment remains there.
	Directory string
	// Executable is the cordon command. If empty, Run builds it.
	Executable string
}

// Run runs the demo. However it returns, it leaves no process behind.
func Run(ctx context.Context, output io.Writer, options Options) (err error) {
	if _, err := os.Stat(options.Directory); err == nil {
		return fmt.Errorf("%s already exists; the demo needs a new directory", options.Directory)
	}
	temporaryDirectory, err := os.MkdirTemp("", "vaccine-demo-")
	if err != nil {
		return err
	}
	c := &cluster{options.Executable, cmp.Or(options.Directory, filepath.Join(temporaryDirectory, "deployment")), temporaryDirectory}
	s := &story{output: output, cluster: c, companies: map[string]supplychain.Company{}}
	defer func() {
		if s.closeClients(); ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		err = errors.Join(err, c.stop(), os.RemoveAll(temporaryDirectory))
	}()

	fmt.Fprintln(output, "Starting Pinegate: a maker, two suppliers, three distributors and two hospital networks.")
	if err := c.start(ctx); err != nil {
		return err
	}
	for index, chapter := range s.listChapters() {
		fmt.Fprintf(output, "\n%d. %s\n", index+1, chapter.title)
		chapterCtx, cancel := context.WithTimeout(ctx, chapterTimeout)
		chapter.run(chapterCtx)
		if cancel(); s.err != nil {
			return s.err
		}
	}
	fmt.Fprintln(output, "\nEvery claim was checked.")
	if options.Directory != "" {
		fmt.Fprintf(output, "To start this deployment again: cordon dev up --dir %s\n", options.Directory)
	}
	return nil
}

// story keeps its first error, after which it prints nothing. That lets a chapter read as a list of steps.
type story struct {
	output  io.Writer
	cluster *cluster
	err     error

	companies           map[string]supplychain.Company
	quality, pharmacist supplychain.Company
	lot, laterLot       supplychain.Lot
	// refusedDispensing is the receipt for the regulator.
	refusedDispensing *client.Receipt
}

// check reports whether err is nil and the story has not failed before.
func (s *story) check(err error) bool {
	s.err = cmp.Or(s.err, err)
	return s.err == nil
}

func (s *story) checkEqual(subject string, actual, expected any) {
	if actual != expected {
		s.check(fmt.Errorf("%s is %v, expected %v", subject, actual, expected))
	}
}

// checkRefusal requires that a contract refused with message, and returns the receipt.
func (s *story) checkRefusal(err error, message string) *client.Receipt {
	refusal, isRefusal := errors.AsType[*client.RefusedError](err)
	if !isRefusal {
		s.check(errors.Join(fmt.Errorf("expected the refusal %q", message), err))
		return nil
	}
	s.checkEqual("the refusal", refusal.Receipt.Message, message)
	return refusal.Receipt
}

func (s *story) printClaim(format string, arguments ...any) {
	if s.err == nil {
		fmt.Fprintf(s.output, "   "+format+"\n", arguments...)
	}
}

// observeLatest makes company's dependency reads see everything that has completed in
// collection. The story is faster than real goods, and could otherwise outrun those reads.
func (s *story) observeLatest(ctx context.Context, company supplychain.Company, collection string) {
	_, err := company.GetPosition(ctx, collection)
	s.check(err)
}

func (s *story) installContracts(ctx context.Context) {
	for _, name := range companyNames {
		ledger, err := client.Open(s.cluster.getProfilePath(name, "0"))
		if !s.check(err) {
			return
		}
		s.companies[name] = supplychain.Company{Client: ledger}
	}
	s.quality, s.pharmacist = s.openRole(ctx, "maker", "quality"), s.openRole(ctx, "hospital-a", "pharmacist")
	// Each sender precedes its receivers.
	for _, name := range companyNames {
		s.check(s.companies[name].ApproveContracts(ctx))
	}
	s.printClaim("All %d companies approve the contracts of their collections.", len(s.companies))
}

// openRole returns a client that shares the connections of company.
func (s *story) openRole(ctx context.Context, company, role string) supplychain.Company {
	path, err := s.cluster.issueProfile(ctx, company, role)
	if !s.check(err) {
		return supplychain.Company{}
	}
	ledger, err := s.companies[company].WithProfile(path)
	s.check(err)
	return supplychain.Company{Client: ledger}
}

func (s *story) closeClients() {
	for _, company := range s.companies {
		_ = company.Close()
	}
}
