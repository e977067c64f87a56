package promises

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
)

const (
	contractName = "stock"
	// optionalFunction is absent from every third generation.
	optionalFunction = "optional"
	// maxGeneration is below the limit of 100 versions in 48 hours.
	maxGeneration = 60
	// upgradePauseFactor is the least time between two upgrades, in units of worker.maxPause.
	upgradePauseFactor = 20
)

// contractSource follows the assignment of GENERATION. Each upgrade changes the first key,
// and so often the replying shard, the protected prefixes and the result. No request
// writes under "unwritten/", so that prefix must never delay an upgrade.
const contractSource = `
PROTECTED_PREFIXES = ["stock/", "item/9"] if GENERATION % 2 else ["stock/", "unwritten/"]

def compute_stock_key(args):
    return "stock/%d" % ((args["amount"] + GENERATION) % 4)

def move_keys(args):
    return [write(compute_stock_key(args)), write(args["counter"]), read(args["key"], args["source"])]

def move(ctx, args):
    seen, amount = ctx.get_json(args["key"], args["source"]) or 0, args["amount"]
    ctx.emit("moved", [GENERATION, ctx.company, ctx.client, ctx.collection, ctx.position] + list(ctx.roles))
    if amount % 5 != 0:
        for key in [compute_stock_key(args), args["counter"]]:
            ctx.put_json(key, (ctx.get_json(key) or 0) + amount)
    if amount % 7 == 0:
        refuse(str(seen))
    if amount % 11 == 0:
        fail(str(seen))
    return seen + GENERATION
`

func hasOptionalFunction(generation int64) bool { return generation%3 != 2 }

func buildSource(generation int64) []byte {
	source := fmt.Appendf(nil, "GENERATION = %d\n%s", generation, contractSource)
	if hasOptionalFunction(generation) {
		source = append(source, "def optional_keys(args):\n    return move_keys(args)\ndef optional(ctx, args):\n    return move(ctx, args)\n"...)
	}
	return source
}

func buildArguments(r *request, o operation) map[string]any {
	source := o.From
	if source == "" {
		source = r.Collection
	}
	return map[string]any{"amount": o.Amount, "counter": o.To[0], "key": o.Key, "source": source}
}

func computeStockKey(o operation, generation int64) string { return stockKeys[(o.Amount+generation)%4] }

type approval struct {
	generation int64
	position   uint64
}

// contractState is the model of a collection's one contract.
type contractState struct {
	traffic
	members   []string
	approvals map[string]approval
	// generation is that of the installed source, or 0.
	generation                   int64
	wasAnyFunctionRemoved        bool
	wasOptionalFunctionInstalled bool
}

// approveGeneration is the model of the approval c. If the generation protects a new key of a shared collection, a write
// of that key during the review refuses the approval. A write that is only declared has the same effect, and outdates
// earlier approvals, if it precedes an approval in its section. The model never accepts an early installation.
func (s *collectionState) approveGeneration(c *call, generation int64) client.Reason {
	isAdded := func(key string) bool { return isProtectedBy(generation, key) && !s.isProtected(key) }
	mayBeDelayed := len(s.members) > 1 && (isAdded("stock/0") || isAdded("item/9"))
	company := c.Request.Credential.Company
	writePosition := uint64(0)
	for key, versions := range s.versions {
		if isAdded(key) {
			writePosition = max(writePosition, versions[len(versions)-1].Position)
		}
	}
	if mayBeDelayed && c.Reason == client.ReasonConditionFailed &&
		(writePosition > s.periods[c.Request].startPosition || s.mayFollowDeclaredWrite(isAdded, c.Position, c)) {
		return c.Reason
	}
	s.approvals[company] = approval{generation, c.Position}
	isMissing := func(member string) bool {
		return s.approvals[member].generation != generation || s.approvals[member].position < writePosition
	}
	if slices.ContainsFunc(s.listMembersAt(c.Position), isMissing) {
		return ""
	}
	if c.IsAwaitingMembers {
		if !mayBeDelayed || !s.mayFollowDeclaredWrite(isAdded, s.findFirstApproval()+1, c) {
			return "installation without pending approvals"
		}
		return ""
	}
	s.generation, s.wasAnyFunctionRemoved = generation, s.wasAnyFunctionRemoved || !hasOptionalFunction(generation)
	s.wasOptionalFunctionInstalled = s.wasOptionalFunctionInstalled || hasOptionalFunction(generation)
	return ""
}

func isProtectedBy(generation int64, key string) bool {
	return generation > 0 && strings.HasPrefix(key, "stock/") || generation%2 == 1 && key == "item/9"
}

func (s *contractState) isProtected(key string) bool { return isProtectedBy(s.generation, key) }

// findUncallableCode returns the problem code with which a gateway refuses r, if r calls a function that no installed
// generation has had. No client can encode such a request. For any other request it returns "".
func (s *contractState) findUncallableCode(r *request) string {
	switch {
	case s.generation == 0 && r.hasOperation("call"):
		return codeUnknownContract
	case !s.wasOptionalFunctionInstalled && r.callsOptionalFunction():
		return codeInvalidRequest
	}
	return ""
}

func (r *request) callsOptionalFunction() bool {
	return slices.ContainsFunc(r.Operations, func(o operation) bool { return o.Function == optionalFunction })
}

// findRemovedFunction returns the index of r's first call if some upgrade has removed a function that r calls, and otherwise -1.
func (s *contractState) findRemovedFunction(r *request) int {
	if !s.wasAnyFunctionRemoved || !r.callsOptionalFunction() {
		return -1
	}
	return slices.IndexFunc(r.Operations, func(o operation) bool { return o.Kind == "call" })
}

// executeContract is the model of contractSource. seen is the counter that the call reads.
func (t *transaction) executeContract(o operation, seen value) ([]value, client.Reason) {
	generation, r := t.state.generation, t.call.Request
	if generation == 0 || o.Function == optionalFunction && !hasOptionalFunction(generation) {
		return nil, "not installed"
	}
	data := fmt.Appendf(nil, "[%d,%q,%q,%q,%d", generation, r.Credential.Company, r.Credential.Name, r.Collection, t.call.Position)
	for _, role := range r.Credential.Roles {
		data = fmt.Appendf(data, ",%q", role)
	}
	data = append(data, ']')
	t.events += formatEvents(client.Event{Contract: contractName, Name: "moved", Data: data})
	if o.Amount%5 != 0 {
		for _, key := range []string{computeStockKey(o, generation), o.To[0]} {
			t.addAmount(key, big.NewInt(o.Amount), nil, nil, "")
		}
	}
	number := new(big.Int)
	number.SetString("0"+seen.Text, 10)
	switch {
	case o.Amount%7 == 0:
		t.message = number.String()
		return nil, client.ReasonContractRefused
	case o.Amount%11 == 0:
		t.message = number.String()
		return nil, client.ReasonContractFailed
	}
	return []value{newValue([]byte(number.Add(number, big.NewInt(generation)).String()), 0)}, ""
}

func approveGeneration(ctx context.Context, s *session, r *request) (*client.Receipt, error) {
	approval, err := s.ApproveContract(ctx, r.Collection, client.Contract{Name: contractName, Source: buildSource(r.Operations[0].Amount)})
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return refused.Receipt, nil
	}
	if err != nil {
		return nil, err
	}
	return approval.Receipt, nil
}

func buildApproval(owner *credential, collection string, generation int64) *request {
	return &request{
		Credential: owner, Collection: collection, IdempotencyKey: fmt.Sprint("approval-", generation),
		Operations: []operation{{Kind: "approve", Amount: generation}},
	}
}

// upgradeContract has members approve one generation per interval, and resolves each approval before the next.
func (r *recorder) upgradeContract(ctx context.Context, members []*worker, interval time.Duration) {
	for generation := int64(1); generation <= maxGeneration && ctx.Err() == nil; generation++ {
		r.submitApprovals(members, generation)
		sleepUntilCanceled(ctx, interval)
	}
}

func (r *recorder) submitApprovals(members []*worker, generation int64) {
	for _, w := range members {
		a := r.submitRequest(w.primary, buildApproval(w.primary.credential, w.flow.collection, generation), finalTimeout)
		if a.Status == client.StatusUnknown {
			r.waitForEndOfLongOutage(w.flow.company) // An approval needs every shard of its company.
			r.resolveAttempt(a, finalTimeout)
		}
	}
}
