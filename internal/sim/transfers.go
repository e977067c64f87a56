package sim

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// transferSource is the contract at both ends of a Channel. Each step appends a letter to the lot's record, so a repeated one shows.
const transferSource = `
def append_step(ctx, lot, step):
    ctx.put_json("lot/" + lot, (ctx.get_json("lot/" + lot) or "") + step)
def ship_keys(args):
    return [write("lot/" + args["lot"]), send("route", args["lot"])]
def ship(ctx, args):
    append_step(ctx, args["lot"], "S")
    ctx.send("route", args["lot"], args)
def receive_keys(message):
    return [write("lot/" + message["data"]["lot"])]
def receive(ctx, message):
    append_step(ctx, message["data"]["lot"], "D")
    if message["data"]["is_rejected"]:
        refuse("rejected")
def settle_keys(verdict):
    return [write("lot/" + verdict["name"])]
def settle(ctx, verdict):
    append_step(ctx, verdict["name"], "A" if verdict["accepted"] else "R")
on_message(receive)
on_verdict(settle)
`

// deliveryExtraSteps covers the check of one signature.
const deliveryExtraSteps = 1 << 16

// The records of a lot. Its source has LotShipped, LotAccepted or LotRefunded, and its destination LotDelivered. Either may have none.
const (
	LotShipped   = "S"
	LotAccepted  = "SA"
	LotRefunded  = "SR"
	LotDelivered = "D"
)

// Channel moves lots between two collections of format 4. Its relay is that of a modified client: it delivers every attestation
// that it can get, also from a copy that its company has closed, so only the executors' rules conserve the lots.
type Channel struct {
	Collections [2]*ledger.Collection
	Signers     []ledger.CompanyID
	Lots        []Lot

	world    *World
	name     string
	ends     [2]*channel.End
	programs [2]*script.Program
	// pendingCounts has the unanswered requests of each company.
	pendingCounts map[ledger.CompanyID]int
	requestCount  int
}

// Lot is sent from the end with the index Source to the other.
type Lot struct {
	Name   string
	Source int
}

// CreateChannel installs the contract name in two collections that share a member, and still have their first members.
func (w *World) CreateChannel(name string, collections [2]*ledger.Collection) (*Channel, error) {
	c := &Channel{Collections: collections, world: w, name: name, pendingCounts: map[ledger.CompanyID]int{}}
	var signers []channel.Signer
	for _, company := range collections[0].ListMembers() {
		if collections[1].HasMember(company) {
			c.Signers, signers = append(c.Signers, company), append(signers, w.buildSigner(company))
		}
	}
	var locations [2]channel.Location
	var salts [2][16]byte
	for index, collection := range collections {
		locations[index] = channel.Location{ConsortiumID: w.Parameters.ConsortiumID, Collection: collection, Contract: name}
		binary.BigEndian.PutUint64(salts[index][:], w.Random.Uint64())
	}
	c.ends = channel.CreateWithSalts("route", signers, locations, salts)
	for end, collection := range collections {
		source := []byte(transferSource + c.ends[end].FormatDeclaration())
		var failure *script.Error
		if c.programs[end], failure = contract.Compile(name, source, &script.Budget{Steps: script.MaxSteps}); failure != nil {
			return nil, failure
		}
		for _, company := range collection.ListMembers() {
			c.submitRequest(company, end, &wire.Transaction{Approval: &wire.Approval{Contract: name, Source: source}}, func(receipt *submission.Receipt) {
				if receipt.Result.Verdict != wire.Verdict_VERDICT_APPLIED {
					w.ReportViolation("the approval of %s in %s was refused: %s %s", name, collection.Name, receipt.Result.Reason, receipt.Result.Message)
				}
			})
			if err := c.AwaitRequests(company); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

func (w *World) buildSigner(company ledger.CompanyID) channel.Signer {
	member := w.GetOperator(company).Member
	signer := channel.Signer{Name: member.Manifest.Name}
	executorConfig := w.GetNode(ledger.ClusterID{Company: company}.Executor(0)).Config
	for shard := range w.Parameters.ShardCount {
		keys := ledger.FindEncodedClusterKeys(executorConfig.Directory, ledger.ClusterID{Company: company, Shard: shard})
		signer.FirstReleaseKeys = append(signer.FirstReleaseKeys, keys.GetReleaseKey())
	}
	return signer
}

// AwaitRequests runs until the requests of companies, and those that follow from them, have their receipts.
func (c *Channel) AwaitRequests(companies ...ledger.CompanyID) error {
	return c.world.RunUntil(ReceiptTimeout, "the requests of channel "+c.name, func() bool {
		return !slices.ContainsFunc(companies, func(company ledger.CompanyID) bool { return c.pendingCounts[company] > 0 })
	})
}

func (c *Channel) submitRequest(company ledger.CompanyID, end int, body *wire.Transaction, onReceipt func(*submission.Receipt)) {
	c.requestCount++
	c.pendingCounts[company]++
	body.IdempotencyKey = fmt.Appendf(nil, "%s %d", c.name, c.requestCount)
	c.world.Clients[int(company-1)*ClientsPerCompany].submitKeyedBody(c.Collections[end], body, func(receipt *submission.Receipt) {
		c.pendingCounts[company]--
		onReceipt(receipt)
	})
}

// submitCall requires that the call applies, unless a closure or a removal explains its refusal.
func (c *Channel) submitCall(company ledger.CompanyID, end int, function string, arguments []byte, onApplied func()) {
	call, name := &wire.Call{Contract: c.name, Version: 1, Function: function, Arguments: arguments}, c.Collections[end].Name
	if _, err := contract.DeclareCallKeys(call, c.programs[end], name, nil); err != nil {
		c.world.ReportViolation("declare the keys of %s in %s: %w", function, name, err)
		return
	}
	body := &wire.Transaction{Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}}
	c.submitRequest(company, end, body, func(receipt *submission.Receipt) {
		switch result := &receipt.Result; {
		case result.Verdict == wire.Verdict_VERDICT_APPLIED:
			onApplied()
		case result.Reason == wire.Reason_REASON_COLLECTION_CLOSED:
		case !strings.Contains(result.Message, "was removed from the collection") && !strings.Contains(result.Message, "has left the other end"):
			c.world.ReportViolation("%s of company %d in %s was refused: %s %s", function, company, name, result.Reason, result.Message)
		}
	})
}

// ShipLot sends a new lot from the end with the index source, and relays it once it is sent. The destination rejects a third of the lots.
func (c *Channel) ShipLot(company ledger.CompanyID, source int) {
	lot := Lot{fmt.Sprint(c.name, "-", len(c.Lots)), source}
	c.Lots = append(c.Lots, lot)
	c.submitCall(company, source, "ship", fmt.Appendf(nil, `{"lot":%q,"is_rejected":%t}`, lot.Name, c.world.Random.IntN(3) == 0), func() {
		c.RelayLot(drawElement(c.world.Random, c.Signers), lot)
	})
}

// RelayLot carries the attestations of signer to the destination and back, as far as it gets them.
func (c *Channel) RelayLot(signer ledger.CompanyID, lot Lot) {
	source, destination := lot.Source, 1-lot.Source
	c.readMessage(signer, source, c.ends[source].BuildOutboxKey(lot.Name), func(sent *wire.MessageRecord, attestation *wire.MessageAttestation) {
		c.submitDelivery(signer, destination, contract.DeliveryFunction, &wire.MessageDelivery{Nonce: sent.Nonce, Data: sent.Data, Attestation: attestation}, func() {
			c.readMessage(signer, destination, channel.BuildInboxKey(sent.Id), func(received *wire.MessageRecord, attestation *wire.MessageAttestation) {
				verdict := &wire.MessageDelivery{Nonce: sent.Nonce, Data: sent.Data, Name: lot.Name, Verdict: received.Verdict, Attestation: attestation}
				c.submitDelivery(signer, source, contract.DeliveryFunction, verdict, func() {})
			})
		})
	})
}

func (c *Channel) submitDelivery(signer ledger.CompanyID, end int, function string, delivery *wire.MessageDelivery, onApplied func()) {
	c.submitDeliveryWith(signer, end, function, delivery, nil, onApplied)
}

// submitDeliveryWith sets the shard count of options, unless that is nil.
func (c *Channel) submitDeliveryWith(signer ledger.CompanyID, end int, function string, delivery *wire.MessageDelivery, options *wire.DeliveryOptions, onApplied func()) {
	if delivery.Address = c.ends[end].GetAddress(); options != nil {
		options.ShardCount = uint32(c.world.Parameters.ShardCount)
	}
	c.submitCall(signer, end, function, fmt.Appendf(nil, "%q", base64.StdEncoding.EncodeToString(wire.AppendEncoded(wire.Encode(delivery), options))), onApplied)
}

// readMessage calls onAttested only if the cluster of signer attests a record under key.
func (c *Channel) readMessage(signer ledger.CompanyID, end int, key []byte, onAttested func(*wire.MessageRecord, *wire.MessageAttestation)) {
	c.queryAttestation(signer, end, [][]byte{key}, func(page *wire.QueryPage, attestation *wire.MessageAttestation) {
		record := &wire.MessageRecord{}
		if rows, err := query.AppendRows(nil, page); err != nil || len(rows) != 1 || record.UnmarshalVT(rows[0].Data) != nil {
			c.world.ReportViolation("the query of a message in %s has a malformed page", c.Collections[end].Name)
		} else if attestation != nil {
			onAttested(record, attestation)
		} else if record.SentPosition != 0 { // The first query for another company's message may only write its marker.
			c.readMessage(signer, end, key, onAttested)
		}
	})
}

// queryAttestation gets keys from the shard of the last one, and passes onPage that key's attestation or nil. A closed copy may refuse the query.
func (c *Channel) queryAttestation(signer ledger.CompanyID, end int, keys [][]byte, onPage func(*wire.QueryPage, *wire.MessageAttestation)) {
	lastIndex := len(keys) - 1
	shard := uint32(ledger.ComputeShard(keys[lastIndex], c.world.Parameters.ShardCount))
	body := &wire.Transaction{Inspection: &wire.Inspection{}, Query: &wire.Query{Shard: shard, Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: keys}}}}
	c.submitRequest(signer, end, body, func(receipt *submission.Receipt) {
		switch page := (&wire.QueryPage{}); {
		case receipt.Result.Reason == wire.Reason_REASON_COLLECTION_CLOSED:
		case len(receipt.Result.Values) != 1 || page.UnmarshalVT(receipt.Result.Values[0].Data) != nil:
			c.world.ReportViolation("the query of a message in %s has no page: %s", c.Collections[end].Name, receipt.Result.Reason)
		case len(page.MessagePaths) != len(keys) || len(page.MessagePaths[lastIndex]) == 0:
			onPage(page, nil)
		default:
			message := receipt.GetMessage()
			onPage(page, &wire.MessageAttestation{
				Company: uint32(signer), Shard: shard, Path: page.MessagePaths[lastIndex], FirstReleaseKeys: c.world.buildSigner(signer).FirstReleaseKeys,
				StatementDigest: new(ledger.ComputeStatementDigest(message.Statement))[:], Signature: message.Signature, KeyCertificate: message.KeyCertificate,
			})
		}
	})
}

// RelayDeparture submits the departure of signer from the end with the index destination to the other end, if its copy attests one.
// It then asks that end to refund each of its open lots, also those that signer has attested.
func (c *Channel) RelayDeparture(signer ledger.CompanyID, destination int) {
	source := 1 - destination
	c.queryAttestation(signer, destination, [][]byte{c.ends[destination].BuildDepartureKey()}, func(_ *wire.QueryPage, attestation *wire.MessageAttestation) {
		if attestation == nil {
			return
		}
		c.submitDelivery(signer, source, contract.DepartureFunction, &wire.MessageDelivery{Attestation: attestation}, func() {
			c.world.Counters["transfer/departure"]++
			c.requestRefunds(signer, source)
		})
	})
}

// RelayRemoval has member record that the end with the index source has removed signers, and ask for all refunds.
func (c *Channel) RelayRemoval(member ledger.CompanyID, source int) {
	c.submitDeliveryWith(member, source, contract.DepartureFunction, &wire.MessageDelivery{}, &wire.DeliveryOptions{IsRemoval: true}, func() {
		c.world.Counters["transfer/removal"]++
		c.requestRefunds(member, source)
	})
}

func (c *Channel) requestRefunds(company ledger.CompanyID, source int) {
	for _, lot := range c.Lots {
		if lot.Source == source {
			c.requestRefund(company, lot)
		}
	}
}

// requestRefund reads the lot's message with a scan, since the source answers no get of a departed signer.
func (c *Channel) requestRefund(signer ledger.CompanyID, lot Lot) {
	key := c.ends[lot.Source].BuildOutboxKey(lot.Name)
	scan := &wire.Query{Shard: uint32(ledger.ComputeShard(key, c.world.Parameters.ShardCount)), Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: key}}}
	c.submitRequest(signer, lot.Source, &wire.Transaction{Inspection: &wire.Inspection{}, Query: scan}, func(receipt *submission.Receipt) {
		page, sent := &wire.QueryPage{}, &wire.MessageRecord{}
		if len(receipt.Result.Values) != 1 || page.UnmarshalVT(receipt.Result.Values[0].Data) != nil {
			c.world.ReportViolation("the scan of a message in %s has no page: %s", c.Collections[lot.Source].Name, receipt.Result.Reason)
			return
		}
		// A lot that was refused has no message, and a settled one has no nonce.
		rows, err := query.AppendRows(nil, page)
		if err == nil && len(rows) > 0 && string(rows[0].Key) == string(key) && sent.UnmarshalVT(rows[0].Data) == nil && len(sent.Nonce) > 0 {
			rejection := &wire.MessageDelivery{Nonce: sent.Nonce, Data: sent.Data, Name: lot.Name, Verdict: wire.MessageVerdict_MESSAGE_VERDICT_REJECTED}
			options := &wire.DeliveryOptions{}
			for index := range c.world.Consortium.Members {
				options.MarkingCompanies = append(options.MarkingCompanies, uint32(index+1))
			}
			c.submitDeliveryWith(signer, lot.Source, contract.DeliveryFunction, rejection, options, func() { c.world.Counters["transfer/refund-request"]++ })
		}
	})
}

// ReadLots returns the record of each of Lots in the copy that company has of the end with the index end.
func (c *Channel) ReadLots(company ledger.CompanyID, end int) (records []string, err error) {
	body, hasReceipt := &wire.Transaction{}, false
	for _, lot := range c.Lots {
		body.Operations = append(body.Operations, &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Key: []byte("lot/" + lot.Name)}}})
	}
	c.submitRequest(company, end, body, func(receipt *submission.Receipt) {
		for _, value := range receipt.Result.Values {
			records = append(records, strings.Trim(string(value.Data), `"`))
		}
		if hasReceipt = true; len(records) != len(c.Lots) {
			err = errors.New("the read of the lots was refused: " + receipt.Result.Reason.String())
		}
	})
	waitErr := c.world.RunUntil(ReceiptTimeout, "the lots of channel "+c.name, func() bool { return hasReceipt })
	return records, cmp.Or(waitErr, err)
}
