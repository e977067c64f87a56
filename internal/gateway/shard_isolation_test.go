package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// openSilentGateway returns the gateway of a consortium with shardCount shards, whose orderers never answer.
func openSilentGateway(t *testing.T, shardCount int) *gateway {
	listener := require.Value((&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	getAddress := func(_, _ ledger.NodeID) string { return listener.Addr().String() }
	env := provisiontest.NewEnvironment(crypto.NewSuite())
	env.Now = time.Now()
	consortium := require.Value(provision.ProvisionConsortium(env, provisiontest.NewPairSpec(shardCount, 0), provision.Options{GetAddress: getAddress}))
	profile := require.Value(consortium.GetMember(1).BuildClientProfile(env, provision.ClientSpec{Name: "gateway"}, getAddress))
	options := Options{ProfilePath: t.TempDir() + "/profile.json", TokenPath: t.TempDir() + "/token", Timeout: time.Hour}
	require.NoError(t, config.SaveClientProfile(options.ProfilePath, profile))
	g := require.Value(openGateway(t.Context(), options))
	t.Cleanup(g.closeClient)
	return g
}

// findTags returns a tag of each shard.
func findTags(shardCount int) []string {
	tags := make([]string, shardCount)
	for index := range 16 {
		tag := fmt.Sprintf("{%d}", index)
		tags[ledger.ComputeShard([]byte(tag), shardCount)] = tag
	}
	return tags
}

// checkSlotIsFree returns an error if target finds no slot once queries of stalledTarget hold all of theirs.
func checkSlotIsFree(t *testing.T, shardCount int, stalledTarget, target, contentType string) error {
	g := openSilentGateway(t, shardCount)
	getStatus := func(ctx context.Context, target string) int {
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/collections/maker/"+target, nil)
		request.Header.Set("Accept", contentType)
		recorder := httptest.NewRecorder()
		g.buildOwnerHandler().ServeHTTP(recorder, request)
		return recorder.Code
	}
	var stalled sync.WaitGroup
	t.Cleanup(stalled.Wait)
	// With this context, a request has status 429 exactly if no slot is free.
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	transporttest.WaitUntil(t, "queries of stalledTarget hold all of their slots", func() bool {
		for range maxGroupFetchCount {
			stalled.Go(func() { getStatus(t.Context(), stalledTarget) })
		}
		return getStatus(canceledCtx, stalledTarget) == http.StatusTooManyRequests
	})
	if getStatus(canceledCtx, target) == http.StatusTooManyRequests {
		return errors.New("a query of other shards has status 429, expected a free slot")
	}
	return nil
}

func TestSilentShardTakesNoSlotsOfAnother(t *testing.T) {
	tags := findTags(2)
	for _, test := range []struct{ target, contentType string }{
		{"history?key=TAG", ""},
		{"history?key=TAG", linesContentType},
		{"records?prefix=TAG", ""},
		{"changes?prefix=TAG", ""},
		{"values?key=TAG1&key=TAG2", ""},
	} {
		t.Run(test.target+test.contentType, func(t *testing.T) {
			formatTarget := func(shard int) string { return strings.ReplaceAll(test.target, "TAG", tags[shard]) }
			require.NoError(t, checkSlotIsFree(t, len(tags), formatTarget(1), formatTarget(0), test.contentType))
		})
	}
}

func formatValuesTarget(keys []string) string { return "values?key=" + strings.Join(keys, "&key=") }

func TestStalledScansTakeNoSlotsOfValues(t *testing.T) {
	tags := findTags(3)
	require.NoError(t, checkSlotIsFree(t, len(tags), "records", formatValuesTarget(tags[:2]), ""))
}

func TestValuesOfStoppedShardTakeNoSlotsOfOtherShards(t *testing.T) {
	tags := findTags(3)
	require.NoError(t, checkSlotIsFree(t, len(tags), formatValuesTarget(tags[1:]), formatValuesTarget(tags[:2]), ""))
}

func TestQueryOfStoppedShardIsEvictedFromLastSlot(t *testing.T) {
	tags := findTags(2)
	g := openSilentGateway(t, len(tags))
	g.fetchSlots = pagebudget.NewBudget(1, 1)
	requireStatus := func(target string, expected int) {
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		if g.buildOwnerHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/collections/maker/"+target, nil)); recorder.Code != expected {
			t.Errorf("%s got %s, expected status %d", target, recorder.Body, expected)
		}
	}
	var stalled sync.WaitGroup
	defer stalled.Wait()
	stalled.Go(func() { requireStatus("history?key="+tags[1], http.StatusTooManyRequests) })
	transporttest.WaitUntil(t, "the first query has the slot", func() bool { return g.fetchSlots.GetUsed() == 1 })
	// The SDK rejects the cursor once the request has its slot.
	requireStatus("history?cursor=invalid&key="+tags[0], http.StatusBadRequest)
}
