package promises

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	promiseOfflineReceipt = "offline receipt"
	promiseAudit          = "audit"
)

type receiptSource struct {
	company   string
	isGateway bool
}

// receiptFile discloses the result and the position of call.
type receiptFile struct {
	call    *call
	content []byte
}

// exportReceiptKeys runs before any fault or operation, so receipts must verify under the first keys.
func exportReceiptKeys(t *testing.T, d *harness.Deployment) {
	for _, company := range d.Spec.Companies {
		keys := harness.RunCommand(t, "receipt", "keys", "--profile", d.GetClientProfilePath(company, 0))
		require.NoError(t, os.WriteFile(getScratchPath(d, company+"-keys.json"), []byte(keys), 0o600))
	}
}

// verifyReceiptFiles runs "cordon receipt verify" on the saved receipts.
func (ld *load) verifyReceiptFiles(t *testing.T, d *harness.Deployment) (violations []violation) {
	commands := map[*call]*harness.Command{}
	for source, files := range ld.receiptFiles {
		for _, file := range files {
			path := getScratchPath(d, fmt.Sprint("receipt", len(commands), ".json"))
			require.NoError(t, os.WriteFile(path, file.content, 0o600))
			commands[file.call] = harness.StartCommand(t, nil, "receipt", "verify", path, "--json", "--keys", getScratchPath(d, source.company+"-keys.json"))
		}
	}
	for verified, command := range commands {
		violations = append(violations, checkVerifiedReceipt(verified, command.WaitForSuccess())...)
	}
	return violations
}

// checkVerifiedReceipt requires that output shows the disclosed parts of c, and no other.
func checkVerifiedReceipt(c *call, output string) []violation {
	var shown struct {
		Company, Collection string
		Position            uint64
		Status              client.Status
		Result              jsonItem
		Request             any
		Dependencies        map[string]uint64
	}
	err := json.Unmarshal([]byte(output), &shown)
	shown.Result.Status = shown.Status
	for index, each := range shown.Result.Values {
		var binary struct{ Base64 []byte }
		if json.Unmarshal(each.Data, &shown.Result.Values[index].Text) != nil && json.Unmarshal(each.Data, &binary) == nil {
			shown.Result.Values[index].Binary = binary.Base64
		}
	}
	if err != nil || shown.Company != c.Request.Credential.Company || shown.Collection != c.Request.Collection ||
		shown.Position != c.Position || !c.isEqual(shown.Result.convertItem(queryOutcome, "").result) || shown.Request != nil || len(shown.Dependencies) > 0 {
		return []violation{{promiseOfflineReceipt, fmt.Sprintf("%s returned %+v, and its receipt shows %s", c, c.result, output)}}
	}
	return nil
}

// auditResult is the output of "cordon audit".
type auditResult struct {
	Height, Position  uint64
	KeyEpoch          uint32 `json:"key_epoch"`
	Hash              string
	DependencyHeights map[string]uint64 `json:"dependency_heights"`
}

// startAudit returns the function that waits for the result.
func startAudit(t *testing.T, d *harness.Deployment, collection, company string, flags ...string) func() auditResult {
	command := harness.StartCommand(t, nil, append([]string{"audit", collection, "--json", "--dir", d.Directory, "--company", company}, flags...)...)
	return func() (audited auditResult) {
		require.NoError(t, json.Unmarshal([]byte(command.WaitForSuccess()), &audited))
		return audited
	}
}

func auditLog(t *testing.T, d *harness.Deployment, collection, company string, flags ...string) auditResult {
	return startAudit(t, d, collection, company, flags...)()
}

// auditLogs has each member audit each log, up to the last block that all of them have.
func (ld *load) auditLogs(t *testing.T, d *harness.Deployment, membersByCollection map[string][]string) (violations []violation) {
	started := map[flow]func() auditResult{}
	for collection, members := range membersByCollection {
		for _, member := range members {
			started[flow{member, collection}] = startAudit(t, d, collection, member)
		}
	}
	for collection, members := range membersByCollection {
		var audits []auditResult
		height := uint64(math.MaxUint64)
		for index, member := range members {
			audits = append(audits, started[flow{member, collection}]())
			height = min(height, audits[index].Height)
		}
		for index, member := range members {
			if audits[index].Height > height {
				audits[index] = auditLog(t, d, collection, member, fmt.Sprint("--height=", height))
			}
		}
		violations = append(violations, checkAudits(collection, audits, ld.Calls)...)
	}
	return violations
}

// checkAudits requires that all members verified one log, which reaches every receipt.
func checkAudits(collection string, audits []auditResult, calls []*call) []violation {
	if audits[0].Hash == "" || slices.ContainsFunc(audits, func(each auditResult) bool { return each.Hash != audits[0].Hash }) ||
		slices.ContainsFunc(calls, func(c *call) bool { return c.Request.Collection == collection && c.Position > audits[0].Position }) {
		return []violation{{promiseAudit, fmt.Sprintf("the audits of %s differ or end before a receipt: %+v", collection, audits)}}
	}
	return nil
}
