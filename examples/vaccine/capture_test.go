package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/supplychain"
	"pinegate.example/cordon/test/harness"
)

const (
	testCollection = "maker+distributor-a"
	testConsortium = "{companies: [maker, distributor-a], shards: 2, orderer_faults: 0, executor_faults: 0, filter_faults: 0," +
		" collections: [{members: [maker, distributor-a]}]}"
	xmlPath, jsonPath = "epcis/testdata/shipment.xml", "epcis/testdata/shipment.jsonld"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// listTexts returns the sorted texts of a document's events.
func listTexts(t *testing.T, path string) (texts []string) {
	t.Helper()
	document, err := readDocument(path)
	requireNoError(t, err)
	for _, event := range document.Events {
		texts = append(texts, event.Original.Text)
	}
	slices.Sort(texts)
	return texts
}

func TestCaptureAndQuery(t *testing.T) {
	directory := filepath.Join(harness.ReserveMachine(t), "deployment")
	harness.StartCommand(t, nil, "dev", "up", "--foreground", "--dir", directory, "--config", writeFile(t, testConsortium)).WaitForOutput("nodes are ready")
	clients := map[string]*client.Client{}
	for _, company := range []string{"maker", "distributor-a"} {
		ledger, err := client.Open(filepath.Join(directory, "clients", company, "0.json"))
		requireNoError(t, err)
		defer ledger.Close()
		requireNoError(t, supplychain.Company{Client: ledger}.ApproveContracts(t.Context()))
		clients[company] = ledger
	}
	runAs := func(company string, arguments ...string) (stdout, stderr string, err error) {
		return runVaccine(append(arguments, "--as", company, "--dir", directory)...)
	}
	checkCapture := func(t *testing.T, collection, path, expected string) {
		t.Helper()
		if stdout, stderr, err := runAs("maker", "capture", collection, path); stdout != path+": "+expected+"\n" || err != nil {
			t.Fatalf("stdout %q, stderr %q, error %v; expected %q", stdout, stderr, err, expected)
		}
	}
	queryTexts := func(t *testing.T, company string, arguments ...string) []string {
		t.Helper()
		stdout, _, err := runAs(company, append([]string{"events"}, arguments...)...)
		requireNoError(t, err)
		return listTexts(t, writeFile(t, stdout))
	}

	t.Run("events return intact, to members only", func(t *testing.T) {
		checkCapture(t, testCollection, xmlPath, "6 events, 6 new")
		checkCapture(t, testCollection, xmlPath, "6 events, 0 new")
		checkCapture(t, "maker", jsonPath, "6 events, 6 new")
		if texts := queryTexts(t, "distributor-a"); !slices.Equal(texts, listTexts(t, xmlPath)) {
			t.Errorf("distributor-a has %q, expected the XML events", texts)
		}
		if texts := queryTexts(t, "maker", "--format", "json-2.0"); !slices.Equal(texts, listTexts(t, jsonPath)) {
			t.Errorf("maker has %q, expected the JSON events", texts)
		}
	})

	t.Run("spellings are one identifier", func(t *testing.T) {
		byURN := queryTexts(t, "distributor-a", "urn:epc:id:sgtin:9521234.000017.A2")
		byLink := queryTexts(t, "distributor-a", "https://example.com/01/9521234000174/21/A2")
		if len(byURN) != 3 || !slices.Equal(byURN, byLink) {
			t.Errorf("the URN has %d events and the link %d, expected the same 3", len(byURN), len(byLink))
		}
		// The aggregation is retracted.
		if stdout, _, err := runAs("distributor-a", "trace", "urn:epc:id:sgtin:9521234.000017.A2"); err != nil ||
			strings.Count(stdout, "\n") != 2 || !strings.Contains(stdout, "2026-03-02 13:00:00  commissioning (active)  maker") {
			t.Errorf("trace is %q, with error %v", stdout, err)
		}
	})

	t.Run("a copy that adds or omits a link attribute is not new", func(t *testing.T) {
		formatEvent := func(pack, query string) string {
			return `{"type":"ObjectEvent","action":"OBSERVE","eventTime":"2026-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00",` +
				`"epcList":["` + pack + query + `"]}`
		}
		for serial, queries := range [][2]string{{"", "?10=A"}, {"?10=A", ""}, {"?10=A", "?17=280131"}} {
			pack := fmt.Sprint("https://example.com/01/09521234000174/21/C", serial)
			first, second := formatEvent(pack, queries[0]), formatEvent(pack, queries[1])
			checkCapture(t, "maker", writeFile(t, first), "1 events, 1 new")
			checkCapture(t, "maker", writeFile(t, second), "1 events, 0 new")
			if texts := queryTexts(t, "maker", pack); !slices.Equal(texts, []string{first}) {
				t.Errorf("the events are %q, expected %q", texts, first)
			}
			checkCapture(t, "maker", writeFile(t, formatEvent(pack, "?10=B")), "1 events, 1 new")

			document := `{"type":"EPCISDocument","epcisBody":{"eventList":[` + first + "," + second + `]}}`
			checkCapture(t, "maker", writeFile(t, strings.ReplaceAll(document, "/21/C", "/21/D")), "2 events, 1 new")
		}
	})

	t.Run("an event exceeds a record and a transaction", func(t *testing.T) {
		var packs []string
		for serial := range 450 {
			packs = append(packs, fmt.Sprintf(`"urn:epc:id:sgtin:9521234.000017.%d"`, serial))
		}
		path := writeFile(t, fmt.Sprintf(`{"type":"ObjectEvent","action":"ADD","eventTime":"2026-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00",`+
			`"epcList":[%s],"note":"%s"}`, strings.Join(packs, ","), strings.Repeat("é<", 100_000)))
		checkCapture(t, testCollection, path, "1 events, 1 new")
		// These are the first and the last identifier in the index.
		for _, serial := range []string{"0", "99"} {
			if texts := queryTexts(t, "distributor-a", "urn:epc:id:sgtin:9521234.000017."+serial); !slices.Equal(texts, listTexts(t, path)) {
				t.Errorf("pack %s has %d events, expected the captured one", serial, len(texts))
			}
		}
		if _, _, err := runAs("distributor-a", "events"); err == nil || !strings.Contains(err.Error(), "--format") {
			t.Errorf("mixed formats gave the error %v", err)
		}
	})

	t.Run("a partner's invalid records are skipped", func(t *testing.T) {
		event := fmt.Sprintf(`{"format":%q,"text":%q}`, epcis.FormatJSON,
			`{"type":"ObjectEvent","action":"ADD","eventTime":"2026-03-02T08:00:00Z","eventTimeZoneOffset":"+00:00"}`)
		records := []string{"text", "{}", `{"parts":[""]}`, event}
		for index, record := range records {
			call := client.Call("events", "capture", map[string]any{"name": fmt.Sprint("distributor-a/", index), "digests": []string{}, "record": record})
			_, err := clients["distributor-a"].Submit(t.Context(), client.Transaction{Collection: testCollection, Operations: []client.Operation{call}})
			requireNoError(t, err)
		}
		stdout, stderr, err := runAs("maker", "events", "--format", "xml-1.2")
		requireNoError(t, err)
		if strings.Count(stderr, "skipped") != len(records) || !slices.Equal(listTexts(t, writeFile(t, stdout)), listTexts(t, xmlPath)) {
			t.Errorf("stderr %q, stdout %q", stderr, stdout)
		}
	})
}
