package sdk

import (
	"errors"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const unreachedPosition = 1_000_000

func (c consortium) testReadsUnderTwoScopes(t *testing.T) {
	scoped, results := c.openClient(t, "a:a+b+c", "a:a+b"), make(chan client.Result, 200)
	for index := range cap(results) {
		read := buildTransaction(client.GetFrom([]string{"a+b+c", "a+b"}[index%2], "price"))
		scoped.SubmitAsync(newContext(t), read, func(result client.Result) { results <- result })
	}
	for range cap(results) {
		require.NoError(t, (<-results).Err)
	}
	for _, dependency := range []string{"a+b+c", "a+b"} {
		write := buildTransaction(client.GetFrom(dependency, "price"), client.Put("scoped", nil))
		write.IdempotencyKey = client.NewIdempotencyKey()
		receipt := require.Value(scoped.Submit(newContext(t), write))
		outcome, err := scoped.GetOutcome(newContext(t), "a", write.IdempotencyKey)
		if err != nil || len(outcome.Executions) != 1 || outcome.Executions[0].ID.Position != receipt.ID.Position {
			t.Errorf("a write that read %s has the outcome %+v and the error %v, expected %s", dependency, outcome, err, receipt.ID)
		}
	}
}

func (c consortium) testEveryEntryOfIDCounts(t *testing.T) {
	command := []string{
		"get", "a", "price", "--from", "a+b+c", "--profile", c.GetClientProfilePath("a", 0), "--timeout", harness.Timeout.String(), "--after",
	}
	harness.RunCommand(t, append(command, "a+b:0[a+b+c:0,0x0000000000000001:7]")...)
	for after, expected := range map[string]string{
		"a+b:0[a+b+c:1000000]": "position a+b+c:1000000", "a+b:1000000": "position a+b:1000000", "a+b:0[a+b+c:1": "not a transaction ID",
	} {
		read := harness.StartCommand(t, nil, append(command, after)...)
		if err := read.WaitForExit(); err == nil || !strings.Contains(read.GetStandardError(), expected) {
			t.Errorf("--after %s gave %q and the error %v, expected a failure with %q", after, read.GetStandardError(), err, expected)
		}
	}
}

func (c consortium) testFalsePositionIsForgotten(t *testing.T) {
	reader, read := c.openClient(t), client.GetFrom("a+b+c", "price")
	require.NoError(t, reader.ObservePosition("a+b+c", unreachedPosition))
	_, err := reader.Submit(newContext(t), buildTransaction(read))
	require.ErrorIs(t, err, client.ErrPositionNotReached)
	requireApplied(t, reader, read)
}

// testFalsePositionOfScopedProfile also uses the stall to check that a call follows an upgrade which removes the read.
func (c consortium) testFalsePositionOfScopedProfile(t *testing.T) {
	c.installContract(t, "reader", "def run_keys(args): return [read('price', 'a+b+c')]\ndef run(ctx, args): pass\n")
	scoped, run := c.openClient(t, "a:a+b+c"), client.Call("reader", "run", nil)
	requireApplied(t, scoped, run)
	require.NoError(t, scoped.ObservePosition("a+b+c", unreachedPosition))
	_, err := scoped.Submit(newContext(t), buildTransaction(run))
	require.ErrorIs(t, err, client.ErrPositionNotReached)
	requireApplied(t, scoped, run)

	harness.WaitUntil(t, func() error {
		require.NoError(t, scoped.ObservePosition("a+b+c", unreachedPosition))
		_, err := scoped.Submit(newContext(t), buildTransaction(run))
		if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonMinimumNotReached {
			return errors.Join(errors.New("the call did not wait for its minimum"), err)
		}
		return nil
	})
	require.NoError(t, scoped.ObservePosition("a+b+c", unreachedPosition))
	c.installContract(t, "reader", "def run_keys(args): return []\ndef run(ctx, args): pass\n")
	requireApplied(t, scoped, run)
}

func (c consortium) testPositionsOutsideScopeAreHidden(t *testing.T) {
	scoped := c.openClient(t, "a:a+b+c")
	if id := requireApplied(t, scoped, client.Put("scoped", nil)).ID; len(id.GetDependencyPositions()) != 1 || !strings.Contains(id.String(), "[a+b+c:") {
		t.Errorf("the ID is %s, expected only an entry of a+b+c", id)
	}
	require.ErrorIs(t, scoped.ObservePosition("a+b", 1), client.ErrUnknownCollection)
	if _, err := scoped.WithProfile(c.GetClientProfilePath("a", 0)); err == nil {
		t.Error("WithProfile accepted a profile with more collections than the certificate")
	}
	_, err := scoped.Submit(newContext(t), buildTransaction(client.GetFrom("a+b", "price")))
	if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnauthorized {
		t.Errorf("the read of a+b ended with %v, expected the reason %s", err, client.ReasonUnauthorized)
	}

	// An unscoped identity on the scoped certificate stands for a modified client. Its first read shows it a position of a+b.
	require.Value(c.openClient(t).Submit(newContext(t), client.Transaction{Collection: "a+b", Operations: []client.Operation{client.Put("price", nil)}}))
	path := c.issueScopedProfile(t, "a:a+b+c")
	profile := require.Value(config.LoadClientProfile(c.GetClientProfilePath("a", 0)))
	profile.Tls = require.Value(config.LoadClientProfile(path)).Tls
	require.NoError(t, config.SaveClientProfile(path, profile))
	prober, read := harness.OpenClient(t, path), client.GetFrom("a+b", "price")
	requireApplied(t, prober, read)
	for _, probe := range []client.Transaction{buildTransaction(read), {Collection: "a+b", Operations: []client.Operation{client.Get("price")}}} {
		_, err := prober.Submit(newContext(t), probe)
		if unknown, _ := errors.AsType[*client.UnknownError](err); unknown == nil || unknown.Reason != client.ReasonUnknownCollection {
			t.Errorf("the probe in %s ended with %v, expected the reason %s", probe.Collection, err, client.ReasonUnknownCollection)
		}
	}
}
