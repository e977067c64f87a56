package demo

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
)

// Two spellings of pack 2, and of one event about it. %s is the event's time.
const (
	packURN  = "urn:epc:id:sgtin:9521234.000017.2"
	packLink = "https://maker.example/01/" + vaccineGTIN + "/10/L26/21/2"

	xmlEvent = `<ObjectEvent><eventTime>%s</eventTime><eventTimeZoneOffset>+01:00</eventTimeZoneOffset>
  <epcList><epc>` + packURN + `</epc></epcList>
  <action>OBSERVE</action><bizStep>urn:epcglobal:cbv:bizstep:inspecting</bizStep></ObjectEvent>`
	jsonEvent = `{"type": "ObjectEvent", "eventTime": "%s", "eventTimeZoneOffset": "+01:00",
  "epcList": ["` + packLink + `"], "action": "OBSERVE", "bizStep": "inspecting"}`
)

func (s *story) captureEvents(ctx context.Context) {
	eventTime := time.Now().Format(time.RFC3339Nano)
	captureText := func(text string, expectedNewCount int) {
		if document, err := epcis.Read(strings.NewReader(text)); s.check(err) {
			newCount, err := eventstore.Capture(ctx, s.companies["hospital-a"].Client, "distributor-a+hospital-a", document.Events)
			s.check(err)
			s.checkEqual("the number of new events", newCount, expectedNewCount)
		}
	}
	xmlText := fmt.Sprintf(xmlEvent, eventTime)
	captureText(xmlText, 1)
	s.printClaim("hospital-a captures an inspection as XML, for %s.", packURN)
	captureText(fmt.Sprintf(jsonEvent, eventTime), 0)
	s.printClaim("The same event as JSON-LD, for %s, adds nothing.", packLink)

	view, err := eventstore.OpenView(ctx, s.companies["distributor-a"].Client, nil)
	if !s.check(err) {
		return
	}
	entries, err := view.Find(ctx, packLink)
	if s.check(err) {
		entries = eventstore.RemoveCopies(entries, "")
		s.checkEqual("the latest event", len(entries) > 0 && entries[len(entries)-1].Original.Text == xmlText, true)
		s.printClaim("distributor-a finds it by that link, and gets the XML back byte for byte.")
	}
}

func (s *story) tracePack(ctx context.Context) {
	for _, expected := range []struct{ company, trace string }{
		{"maker", "supplier-a: shipping > supplier-b: shipping > maker: creating_class_instance, commissioning, packing, shipping > distributor-a: receiving > maker: recalled"},
		{"distributor-a", "distributor-a and maker: commissioning > maker: packing, shipping > distributor-a: receiving, unpacking, packing, shipping > hospital-a: receiving, inspecting > maker: recalled"},
		{"hospital-a", "distributor-a: commissioning, packing, shipping > hospital-a: receiving, unpacking, inspecting > maker: recalled"},
		{"hospital-b", "nothing"},
	} {
		view, err := eventstore.OpenView(ctx, s.companies[expected.company].Client, nil)
		if !s.check(err) {
			return
		}
		entries, err := view.Trace(ctx, packURN)
		s.check(err)
		s.checkEqual("the trace of "+expected.company, summarizeTrace(entries), expected.trace)
		s.printClaim("%-14s %s", expected.company, strings.ReplaceAll(expected.trace, " > ", fmt.Sprintf("\n%18s", "")))
	}
}

// summarizeTrace groups consecutive events by the companies that captured them.
func summarizeTrace(entries []eventstore.TraceEvent) string {
	var groups []string
	for index, entry := range entries {
		step := cmp.Or(entry.Disposition, entry.BusinessStep)
		if index > 0 && slices.Equal(entries[index-1].Companies, entry.Companies) {
			groups[len(groups)-1] += ", " + step
		} else {
			groups = append(groups, strings.Join(entry.Companies, " and ")+": "+step)
		}
	}
	return cmp.Or(strings.Join(groups, " > "), "nothing")
}

func (s *story) verifyReceipt(ctx context.Context) {
	// Of the collections in the transaction ID, the receipt discloses only "all".
	content, err := s.refusedDispensing.BuildFile(client.Disclosure{Request: true, Result: true, Dependencies: []string{"all"}})
	s.check(err)
	keys, err := s.cluster.runCordon(ctx, "receipt", "keys", "--as", "hospital-a", "--dir", s.cluster.directory)
	s.check(err)
	receiptPath, keysPath := filepath.Join(s.cluster.directory, "receipt.json"), filepath.Join(s.cluster.directory, "hospital-a-keys.json")
	s.check(os.WriteFile(receiptPath, content, 0o600))
	s.check(os.WriteFile(keysPath, keys, 0o600))
	s.closeClients()
	s.check(s.cluster.stop())
	s.printClaim("Every node is now stopped. The regulator has the refusal's receipt and the hospital's public keys.")

	var verified struct {
		Company, Status string
		Dependencies    map[string]uint64
		Result          struct{ Message string }
	}
	output, err := s.cluster.runCordon(ctx, "receipt", "verify", receiptPath, "--keys", keysPath, "--json")
	if s.check(err) && s.check(json.Unmarshal(output, &verified)) {
		position, _ := s.refusedDispensing.ID.GetDependencyPosition("all")
		s.checkEqual("the verified result", verified.Company+" "+verified.Status+": "+verified.Result.Message, "hospital-a refused: the lot is recalled")
		s.checkEqual("the disclosed dependencies", fmt.Sprint(verified.Dependencies), fmt.Sprint(map[string]uint64{"all": position}))
		s.checkEqual("the disclosure of the pack", strings.Contains(string(output), s.lot.GetPackID("2")), true)
		s.checkEqual("the disclosure of the distributor", strings.Contains(string(output), "distributor"), false)
		s.printClaim("cordon receipt verify: hospital-a refused pack 2 at all:%d, because %s.", position, verified.Result.Message)
		s.printClaim("The receipt does not name the hospital's distributor.")
	}
}
