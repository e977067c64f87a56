package main

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
	"pinegate.example/cordon/examples/vaccine/supplychain"
	"pinegate.example/cordon/test/harness"
)

func TestRecallIsAlwaysShown(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()
	lot := s.commissionCase(t, 1, 2).Lot
	requireNoError(t, s.quality.RecallLot(ctx, lot, "particles"))
	runAs := func(t *testing.T, company string, arguments ...string) (output string) {
		t.Helper()
		stdout, stderr, err := runVaccine(append(arguments, "--as", company, "--dir", s.directory)...)
		requireNoError(t, err)
		return stdout + stderr
	}
	requireRecall := func(t *testing.T) string {
		t.Helper()
		trace := runAs(t, "maker", "trace", lot.GetPackID("1-0"))
		if strings.Count(trace, "(recalled)") != 1 {
			t.Fatalf("the trace is %.2000q, expected one recall", trace)
		}
		return trace
	}
	updateCompany := func(t *testing.T, company string, arguments ...string) {
		directory, updates := "--dir="+filepath.Join(s.directory, "companies", company), filepath.Join(t.TempDir(), "updates")
		harness.RunCommand(t, append(arguments, directory)...)
		harness.RunCommand(t, "company", "update", directory, "--output", updates)
		harness.RunCommand(t, "dev", "apply", "--dir", s.directory, updates)
	}

	closeCollection := func(t *testing.T, collection string, companies ...string) {
		for _, company := range companies {
			updateCompany(t, company, "collection", "close", "--collection", collection)
		}
		harness.WaitUntil(t, func() error {
			_, err := s.maker.GetAt(ctx, client.Query{Collection: collection, Via: "maker"})
			if failure, _ := errors.AsType[*client.QueryError](err); failure == nil || failure.Reason != client.ReasonDependencyClosed {
				return errors.Join(errors.New("the collection is open"), err)
			}
			return nil
		})
	}

	t.Run("one large event is decoded once", func(t *testing.T) {
		view, err := eventstore.OpenView(ctx, s.maker.Client, nil)
		requireNoError(t, err)
		first, firstErr := view.Find(ctx, lot.GetID())
		second, secondErr := view.Find(ctx, lot.GetID())
		if requireNoError(t, errors.Join(firstErr, secondErr)); first[0].Event != second[0].Event {
			t.Error("two lookups have separate copies of an event")
		}
	})
	t.Run("a record that repeats a part", func(t *testing.T) {
		original := epcis.Original{Format: epcis.FormatJSON, Text: `{"type":"ObjectEvent","eventTime":"2026-03-02T08:00:00Z",` +
			`"eventTimeZoneOffset":"+00:00","action":"OBSERVE","quantityList":[{"epcClass":"` + lot.GetID() + `"}]}`}
		event, parseErr := epcis.ParseEvent(original)
		content, encodeErr := json.Marshal(original)
		padding, last := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(" ", 180<<10))), base64.StdEncoding.EncodeToString(content)
		computeHash := func(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }
		record, err := json.Marshal(map[string]any{"parts": append(slices.Repeat([]string{computeHash(padding)}, 100), computeHash(last))})
		requireNoError(t, errors.Join(parseErr, encodeErr, err))
		arguments := map[string]any{"name": "distributor-a/" + event.ID, "digests": []string{computeHash(lot.GetID())[:32]}, "record": string(record)}
		for _, call := range []client.Operation{client.Call("events", "put_part", padding), client.Call("events", "put_part", last), client.Call("events", "capture", arguments)} {
			_, err := s.distributor.Submit(ctx, client.Transaction{Collection: "all", Operations: []client.Operation{call}})
			requireNoError(t, err)
		}
		if trace := requireRecall(t); !strings.Contains(trace, "skipped the invalid record") {
			t.Errorf("the trace is %q, expected a warning", trace)
		}
	})
	t.Run("a closed collection", func(t *testing.T) {
		closeCollection(t, "maker+distributor-b", "maker", "distributor-b")
		requireRecall(t)
	})
	t.Run("a retention has passed the recall", func(t *testing.T) {
		recalledAt, err := s.maker.GetPosition(ctx, "all")
		requireNoError(t, err)
		for _, company := range []string{"maker", "supplier-a", "distributor-a", "distributor-b"} {
			updateCompany(t, company, "collection", "retain", "--collection", "all", "--versions", "20s")
		}
		harness.WaitUntil(t, func() error {
			_, err := s.maker.Submit(ctx, client.Transaction{Collection: "all", Operations: []client.Operation{client.Add("count", 1)}})
			for _, collection := range s.maker.ListCollections() {
				_ = s.maker.AdvanceRetention(ctx, collection) // The query shows whether it works.
			}
			if _, queryErr := s.maker.GetAt(ctx, client.Query{Collection: "all", At: &recalledAt}); !errors.Is(queryErr, client.ErrHistoryPruned) {
				return errors.Join(errors.New("the recall has its history"), err, queryErr)
			}
			return nil
		})
		requireRecall(t)
		_, err = s.maker.WaitForRecall(ctx, lot)
		requireNoError(t, err)
	})
	t.Run("a closed copy of all refutes no recall", func(t *testing.T) {
		released, path := s.commissionCase(t, 2, 2).Lot, filepath.Join(t.TempDir(), "recall.json")
		closeCollection(t, "all", "maker", "supplier-a", "distributor-a", "distributor-b")
		requireNoError(t, os.WriteFile(path, []byte(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"ObjectEvent",`+
			`"eventTime":"2036-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00","action":"OBSERVE","disposition":"recalled",`+
			`"quantityList":[{"epcClass":"`+released.GetID()+`"}]}]}}`), 0o600))
		runAs(t, "maker", "capture", "maker+distributor-a", path)
		if trace := runAs(t, "maker", "trace", released.GetPackID("2-0")); !strings.Contains(trace, "(recalled)") || !strings.Contains(trace, "warning: all ") {
			t.Errorf("the trace is %q, expected a recall and a warning about all", trace)
		}
		requireRecall(t)
	})
}

func TestWaitForRecallReturnsForRecordWithoutEvent(t *testing.T) {
	consortium := writeFile(t, "{companies: [maker, hospital-a], orderer_faults: 0, executor_faults: 0, filter_faults: 0,"+
		" collections: [{name: all, members: [maker, hospital-a]}]}")
	directory := filepath.Join(harness.ReserveMachine(t), "deployment")
	harness.StartCommand(t, nil, "dev", "up", "--foreground", "--dir", directory, "--config", consortium).WaitForOutput("nodes are ready")
	ledger, err := client.Open(filepath.Join(directory, "clients", "maker", "0.json"))
	requireNoError(t, err)
	defer func() { _ = ledger.Close() }()
	lot := supplychain.Lot{GTIN: "09521234000174", Number: "1"}
	// Like an imported record, this one has no event.
	_, err = ledger.Submit(t.Context(), client.Transaction{Collection: "all", Operations: []client.Operation{client.Put("lot/"+lot.GetID(), []byte("recalled"))}})
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = supplychain.Company{Client: ledger}.WaitForRecall(ctx, lot)
	requireNoError(t, err)
}
