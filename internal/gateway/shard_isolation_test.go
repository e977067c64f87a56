package gateway

import (
	"context"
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
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport/transporttest"
)

// openSilentGateway returns the gateway of a consortium with two shards, whose orderers never answer.
func openSilentGateway(t *testing.T) *gateway {
	listener := require.Value((&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	getAddress := func(_, _ ledger.NodeID) string { return listener.Addr().String() }
	env := provisiontest.NewEnvironment(crypto.NewSuite())
	env.Now = time.Now()
	consortium := require.Value(provision.ProvisionConsortium(env, provisiontest.NewPairSpec(2, 0), provision.Options{GetAddress: getAddress}))
	profile := require.Value(consortium.GetMember(1).BuildClientProfile(env, provision.ClientSpec{Name: "gateway"}, getAddress))
	options := Options{ProfilePath: t.TempDir() + "/profile.json", TokenPath: t.TempDir() + "/token", Timeout: time.Hour}
	require.NoError(t, config.SaveClientProfile(options.ProfilePath, profile))
	g := require.Value(openGateway(t.Context(), options))
	t.Cleanup(func() { g.ledger.Close() })
	return g
}

func TestSilentShardTakesNoSlotsOfAnother(t *testing.T) {
	var tags [2]string
	for index := range 16 {
		tag := fmt.Sprintf("{%d}", index)
		tags[ledger.ComputeShard([]byte(tag), len(tags))] = tag
	}
	for _, test := range []struct{ target, contentType string }{
		{"history?key=TAG", ""},
		{"history?key=TAG", linesContentType},
		{"records?prefix=TAG", ""},
		{"changes?prefix=TAG", ""},
		{"values?key=TAG1&key=TAG2", ""},
	} {
		t.Run(test.target+test.contentType, func(t *testing.T) {
			g := openSilentGateway(t)
			getStatus := func(ctx context.Context, shard int) int {
				target := "/v1/collections/maker/" + strings.ReplaceAll(test.target, "TAG", tags[shard])
				request, recorder := httptest.NewRequestWithContext(ctx, http.MethodGet, target, nil), httptest.NewRecorder()
				request.Header.Set("Accept", test.contentType)
				g.mux.ServeHTTP(recorder, request)
				return recorder.Code
			}
			var stalled sync.WaitGroup
			t.Cleanup(stalled.Wait)
			// With this context, a request has status 429 exactly if no slot is free.
			canceledCtx, cancel := context.WithCancel(t.Context())
			cancel()
			transporttest.WaitUntil(t, "queries of shard 1 hold all of their slots", func() bool {
				for range maxPageCount {
					stalled.Go(func() { getStatus(t.Context(), 1) })
				}
				return getStatus(canceledCtx, 1) == http.StatusTooManyRequests
			})
			if getStatus(canceledCtx, 0) == http.StatusTooManyRequests {
				t.Error("a query of shard 0 has status 429, expected a free slot")
			}
		})
	}
}
