package client

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// openWithSlowOrderers returns a client whose every dial fails after dialDuration, and the number of those dials.
func openWithSlowOrderers(t *testing.T, follows bool, dialDuration time.Duration, queueLimit int) (*Client, *atomic.Int64) {
	member := provisiontest.NewConsortium(crypto.NewSuite(), provisiontest.NewPairSpec(1, 1<<30)).GetMember(1)
	env := provisiontest.NewEnvironment(member.Directory.Suite)
	env.Now = time.Now()
	path, dialCount := filepath.Join(t.TempDir(), "profile.json"), &atomic.Int64{}
	require.NoError(t, config.SaveClientProfile(path, require.Value(member.BuildClientProfile(env, provision.ClientSpec{Name: "app", Follows: follows}, provisiontest.GetUnusedAddress))))
	c := require.Value(Open(path, WithQueueLimit(queueLimit), func(o *options) {
		o.dial = func(ctx context.Context, _ *wire.ClientProfile, _ *ledger.Directory, _ ledger.NodeID) (connection, error) {
			dialCount.Add(1)
			select {
			case <-ctx.Done():
			case <-time.After(dialDuration):
			}
			return nil, errNotConnected
		}
	}))
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c, dialCount
}

func TestUnknownNamesCauseOneRefreshPerInterval(t *testing.T) {
	for follows, expectedRefreshCount := range map[bool]int{false: 0, true: 3} {
		synctest.Test(t, func(t *testing.T) {
			c, dialCount := openWithSlowOrderers(t, follows, 0, DefaultQueueLimit)
			for index := range 2500 {
				if c.CanUse(fmt.Sprint("unknown", index)) {
					t.Fatal("the client can use an unknown collection")
				}
				time.Sleep(minRefreshInterval / 1000)
			}
			if expected := expectedRefreshCount * c.engine.directory.OrdererCount(); int(dialCount.Load()) != expected {
				t.Errorf("with follows=%t, the client dialed %d times, expected %d", follows, dialCount.Load(), expected)
			}
		})
	}
}

func TestRefreshDelaysOnlyCallsOfUnknownCollections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueLimit = 3
		c, _ := openWithSlowOrderers(t, true, time.Hour, queueLimit)
		startedAt, results := time.Now(), make(chan Result, queueLimit+1)
		for range queueLimit + 1 {
			c.SubmitAsync(t.Context(), Transaction{Collection: "later", Operations: []Operation{Get("key")}}, func(result Result) { results <- result })
		}
		synctest.Wait()
		if _, err := c.newCall(t.Context(), Transaction{Collection: "maker", Operations: []Operation{GetFrom("all", "key")}}); err != nil || time.Since(startedAt) > 0 {
			t.Errorf("a call of known collections has the error %v after %s, expected none at once", err, time.Since(startedAt))
		}
		if err := (<-results).Err; !errors.Is(err, ErrQueueFull) {
			t.Errorf("the call above the queue limit has the error %v, expected %v", err, ErrQueueFull)
		}
		for range queueLimit {
			if err := (<-results).Err; !errors.Is(err, ErrUnknownCollection) || time.Since(startedAt) != refreshTimeout {
				t.Errorf("got the error %v after %s, expected %v after %s", err, time.Since(startedAt), ErrUnknownCollection, refreshTimeout)
			}
		}
	})
}
