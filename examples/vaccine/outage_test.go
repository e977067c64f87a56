package main

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/supplychain"
	"pinegate.example/cordon/test/harness"
)

// testDeployment is a maker and a hospital that have approved their contracts.
type testDeployment struct {
	*harness.Deployment
	maker, hospital supplychain.Company
}

func startTestDeployment(t *testing.T) *testDeployment {
	d := &testDeployment{Deployment: harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"maker", "hospital-a"}, ShardCount: 1, SharedCollections: [][]string{{"maker", "hospital-a"}},
	}))}
	// The sender approves first.
	for index, company := range []*supplychain.Company{&d.maker, &d.hospital} {
		ledger, err := client.Open(d.GetClientProfilePath([]string{"maker", "hospital-a"}[index], 0))
		requireNoError(t, err)
		t.Cleanup(func() { _ = ledger.Close() })
		company.Client = ledger
		requireNoError(t, company.ApproveContracts(t.Context()))
	}
	return d
}

func (d *testDeployment) runAsMaker(t *testing.T, arguments ...string) (stdout, stderr string) {
	t.Helper()
	stdout, stderr, err := runVaccine(append(arguments, "--as", "maker", "--dir", d.Directory)...)
	requireNoError(t, err)
	return stdout, stderr
}

func TestTraceWhileAPartnerIsOffline(t *testing.T) {
	const pack = "urn:epc:id:sgtin:9521234.000017.A2"
	d := startTestDeployment(t)
	d.runAsMaker(t, "capture", "maker+hospital-a", xmlPath)
	expected, _ := d.runAsMaker(t, "trace", pack)
	d.KillNodes(d.ListCompanyNodes("hospital-a")...)
	stdout, stderr := d.runAsMaker(t, "trace", pack)
	if stdout != expected || !strings.Contains(stderr, "warning: maker+hospital-a did not answer") {
		t.Errorf("the trace is %q with the warnings %q, expected %q with a warning", stdout, stderr, expected)
	}
}

// The other three members of all are a quorum, so the maker cannot tell that they commit no further block.
func TestOverrideAndTraceWhileAQuorumOfPartnersIsOffline(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()
	released, recalled := s.commissionCase(t, 1, 2).Lot, s.commissionCase(t, 2, 2).Lot
	requireNoError(t, s.quality.RecallLot(ctx, recalled, "particles"))
	profilePath := filepath.Join(t.TempDir(), "pharmacist.json")
	harness.RunCommand(t, "client", "issue", "--dir", filepath.Join(s.directory, "companies", "maker"),
		"--name", "pharmacist", "--role", "pharmacist", "--output", profilePath)
	ledger, err := client.Open(profilePath)
	requireNoError(t, err)
	t.Cleanup(func() { _ = ledger.Close() })
	pharmacist := supplychain.Company{Client: ledger}
	_, err = pharmacist.WaitForRecall(ctx, recalled)
	requireNoError(t, err)
	arguments := []string{"dev", "stop", "--dir", s.directory}
	for _, partner := range []string{"supplier-a", "distributor-a", "distributor-b"} {
		arguments = append(arguments, partner+"-s0-orderer0", partner+"-s1-orderer0")
	}
	harness.RunCommand(t, arguments...)

	trace, warnings, err := runVaccine("trace", recalled.GetPackID("2-0"), "--as", "maker", "--dir", s.directory)
	requireNoError(t, err)
	if !strings.Contains(trace, "(recalled)") || !strings.Contains(warnings, "warning: all did not answer") {
		t.Errorf("the trace is %q with the warnings %q, expected the recall and a warning", trace, warnings)
	}
	if status, _, err := runVaccine("verify", recalled.GetPackID("2-0"), "--as", "maker", "--dir", s.directory); !strings.Contains(status, "in_stock") || !strings.Contains(status, "is recalled") {
		t.Errorf("the verification is %q with the error %v, expected a pack in stock of a recalled lot", status, err)
	}
	requireNoError(t, pharmacist.DispensePack(ctx, released.GetPackID("1-0"), overrideReason))
	requireRefusal(t, pharmacist.DispensePack(ctx, recalled.GetPackID("2-0"), overrideReason), "recalled")
	harness.RunCommand(t, "contract", "call", "maker", "inventory", "dispense", "--profile", profilePath, "--allow-stale", "--timeout", "5m",
		fmt.Sprintf(`{"pack": %q, "override_reason": "test"}`, released.GetPackID("1-1")))
}

func TestEventUnderItsLegacyIDIsReadOnceAndRetracted(t *testing.T) {
	// The first version of the package epcis computed legacyID for event.
	const legacyID = "ea47d0e0f9a4683945e6351da9c300d34372184558fbad83e0311aa70c36a151"
	const event = `{"type":"ObjectEvent","eventTime":"2026-01-01T00:00:00Z","eventTimeZoneOffset":"+00:00","action":"ADD",` +
		`"epcList":["urn:example:pack"],"sensorElementList":[{"sensorReport":[{"type":"gs1:Temperature","value":26.0}]}]}`
	d := startTestDeployment(t)
	call := client.Call("events", "capture", map[string]any{
		"name": "maker/" + legacyID, "digests": []string{fmt.Sprintf("%.16x", sha256.Sum256([]byte("urn:example:pack")))},
		"record": fmt.Sprintf(`{"format":%q,"text":%q}`, epcis.FormatJSON, event),
	})
	_, err := d.maker.Submit(t.Context(), client.Transaction{Collection: "maker", Operations: []client.Operation{call}})
	requireNoError(t, err)
	checkSingleEvent := func() {
		t.Helper()
		if stdout, stderr := d.runAsMaker(t, "trace", "urn:example:pack"); strings.Count(stdout, "ObjectEvent") != 1 {
			t.Fatalf("the trace is %q with the warnings %q, expected one event", stdout, stderr)
		}
	}
	checkSingleEvent()
	respelled := strings.Replace(event, "26.0", "26", 1)
	d.runAsMaker(t, "capture", "maker", writeFile(t, respelled))
	checkSingleEvent()
	d.runAsMaker(t, "capture", "maker", writeFile(t, `{"errorDeclaration":{"declarationTime":"2026-03-02T00:00:00Z"},`+respelled[1:]))
	stdout, _, err := runVaccine("trace", "urn:example:pack", "--as", "maker", "--dir", d.Directory)
	if err == nil || !strings.Contains(err.Error(), "holds no event") {
		t.Errorf("after the retraction the trace is %q with the error %v, expected no event", stdout, err)
	}
}

func TestCorrectionOfALegacyEventIsStored(t *testing.T) {
	const pack = "https://id.gs1.org/01/09521234000174/21/1"
	const corrective = `{"type":"ObjectEvent","eventTime":"2026-01-01T00:00:00Z","eventTimeZoneOffset":"+00:00","action":"ADD",` +
		`"epcList":["` + pack + `"]}`
	erroneous := strings.Replace(corrective, "/21/", "/10/WRONG/21/", 1)
	legacyID, err := epcis.ComputeLegacyID(epcis.Original{Format: epcis.FormatJSON, Text: erroneous})
	requireNoError(t, err)
	d := startTestDeployment(t)
	call := client.Call("events", "capture", map[string]any{
		"name": "maker/" + legacyID, "digests": []string{fmt.Sprintf("%.16x", sha256.Sum256([]byte(pack)))},
		"record": fmt.Sprintf(`{"format":%q,"text":%q}`, epcis.FormatJSON, erroneous),
	})
	_, err = d.maker.Submit(t.Context(), client.Transaction{Collection: "maker", Operations: []client.Operation{call}})
	requireNoError(t, err)
	d.runAsMaker(t, "capture", "maker", writeFile(t, `{"errorDeclaration":{"declarationTime":"2026-03-02T00:00:00Z"},`+erroneous[1:]))
	for _, expected := range []string{"1 new", "0 new"} {
		if stdout, _ := d.runAsMaker(t, "capture", "maker", writeFile(t, corrective)); !strings.Contains(stdout, expected) {
			t.Errorf("capture printed %q, expected %q", stdout, expected)
		}
	}
	if stdout, stderr := d.runAsMaker(t, "trace", pack); strings.Count(stdout, "ObjectEvent") != 1 {
		t.Errorf("the trace is %q with the warnings %q, expected one event", stdout, stderr)
	}
}
