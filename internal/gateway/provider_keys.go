package gateway

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
)

const (
	providerTimeout = 5 * time.Second
	// fetchRetryInterval is how long a failed fetch answers for all requests.
	fetchRetryInterval = time.Second
	keyRefreshInterval = 10 * time.Second
	// maxKeyAge is how long a fetch confirms its keys. With keyRefreshInterval and providerTimeout,
	// it bounds the use of a withdrawn key to a minute, even if the provider cannot be reached.
	maxKeyAge      = 45 * time.Second
	maxKeySetBytes = 1 << 20
)

// providerTransport opens a connection for each request. A timeout does not close one of HTTP/2, so after
// a silent failure of that connection every fetch would time out until the kernel gives it up.
type providerTransport struct{ requiresTLS bool }

func (t providerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.requiresTLS && request.URL.Scheme != "https" {
		return nil, errors.New("the issuer uses https, and this URL does not")
	}
	request = request.Clone(request.Context())
	request.Close = true
	return http.DefaultTransport.RoundTrip(request)
}

// providerKey is one signing key of an identity provider.
type providerKey struct {
	verifier *oidc.IDTokenVerifier
	// revoked ends when the key leaves its providerKeys.
	revoked context.Context
	revoke  context.CancelFunc
}

// providerKeys follows the keys that an OpenID Connect provider publishes. The library's own key set never expires.
// The first fetch waits for the first JWT, so that the gateway starts during the provider's outage.
type providerKeys struct {
	ctx      context.Context
	settings *oidcSettings
	// keys is indexed by each key's JSON and its verifier's algorithms. The map is immutable.
	keys atomic.Pointer[map[string]*providerKey]
	// confirmed is the result of the last successful fetch. A reload reads it without the mutex, which a fetch holds.
	confirmed atomic.Pointer[confirmedKeys]

	mutex    sync.Mutex
	metadata providerMetadata
	// fetchCount counts the started fetches.
	fetchCount atomic.Uint64
	failedAt   time.Time
	fetchErr   error
}

// confirmedKeys is what the provider has published at confirmedAt.
type confirmedKeys struct {
	publicKeys  []crypto.PublicKey
	algorithms  []string
	confirmedAt time.Time
}

func (c *confirmedKeys) isFresh() bool { return c != nil && time.Since(c.confirmedAt) < maxKeyAge }

type providerMetadata struct {
	KeysURL    string   `json:"jwks_uri"`
	Algorithms []string `json:"id_token_signing_alg_values_supported"`
}

// startProviderKeys refreshes the keys until ctx ends. It starts with the fresh keys of previous, which may be nil.
func startProviderKeys(ctx context.Context, settings *oidcSettings, previous *providerKeys) *providerKeys {
	p := &providerKeys{ctx: ctx, settings: settings}
	p.keys.Store(&map[string]*providerKey{})
	if previous != nil && previous.settings.issuer == settings.issuer {
		if confirmed := previous.confirmed.Load(); confirmed.isFresh() {
			p.confirmed.Store(confirmed)
			p.replaceKeys(confirmed)
		}
	}
	go func() {
		// The first refresh is immediate, so that reloads cannot postpone it.
		for ticks := time.Tick(keyRefreshInterval); ctx.Err() == nil; {
			if len(*p.keys.Load()) > 0 {
				_ = p.refreshKeys() // A request that finds no key reports the error.
			}
			select {
			case <-ctx.Done():
			case <-ticks:
			}
		}
	}()
	return p
}

// refreshKeys returns the result of a fetch that started after the call, or of one that has just failed.
func (p *providerKeys) refreshKeys() error {
	earlierCount := p.fetchCount.Load()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fetchCount.Load() > earlierCount || time.Since(p.failedAt) < fetchRetryInterval {
		return p.fetchErr
	}
	p.fetchCount.Add(1)
	fetched := &confirmedKeys{confirmedAt: time.Now()}
	if fetched.publicKeys, p.fetchErr = p.fetchKeys(); p.fetchErr == nil {
		fetched.algorithms = p.metadata.Algorithms
		p.confirmed.Store(fetched)
	} else if p.failedAt = time.Now(); p.confirmed.Load().isFresh() {
		return p.fetchErr
	}
	p.replaceKeys(fetched)
	return p.fetchErr
}

// fetchKeys repeats the discovery, since the provider may move its keys or change its algorithms.
func (p *providerKeys) fetchKeys() (keys []crypto.PublicKey, _ error) {
	ctx, cancel := context.WithTimeout(context.Background(), providerTimeout)
	defer cancel()
	providerClient := &http.Client{Transport: providerTransport{requiresTLS: strings.HasPrefix(strings.ToLower(p.settings.issuer), "https:")}}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, providerClient), p.settings.issuer)
	if err == nil {
		p.metadata = providerMetadata{}
		err = provider.Claims(&p.metadata)
	}
	if err != nil {
		return nil, fmt.Errorf("the discovery of the identity provider has failed: %w", err)
	}
	var keySet struct{ Keys []json.RawMessage }
	if err := fetchJSON(ctx, providerClient, p.metadata.KeysURL, &keySet); err != nil {
		return nil, fmt.Errorf("the identity provider's keys are unavailable: %w", err)
	}
	if keySet.Keys == nil {
		return nil, errors.New(`the identity provider's key set has no member "keys"`)
	}
	for _, encoded := range keySet.Keys {
		// RFC 7517 says to ignore a key of an unknown type.
		if key := new(jose.JSONWebKey); key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, key.Key)
		}
	}
	return keys, nil
}

func fetchJSON(ctx context.Context, providerClient *http.Client, url string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := providerClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the status is %s", response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxKeySetBytes)).Decode(target)
}

// replaceKeys keeps each providerKey that is still published, so that its callers' streams continue.
func (p *providerKeys) replaceKeys(published *confirmedKeys) {
	previous, next := *p.keys.Load(), map[string]*providerKey{}
	config := &oidc.Config{ClientID: p.settings.audience, SupportedSigningAlgs: published.algorithms}
	for _, publicKey := range published.publicKeys {
		encoded, _ := jose.JSONWebKey{Key: publicKey}.MarshalJSON() // The library encodes every key that it has decoded.
		identity := fmt.Sprint(string(encoded), slices.Sorted(slices.Values(published.algorithms)))
		key := cmp.Or(next[identity], previous[identity])
		if key == nil {
			key = &providerKey{verifier: oidc.NewVerifier(p.settings.issuer, &oidc.StaticKeySet{PublicKeys: []crypto.PublicKey{publicKey}}, config)}
			key.revoked, key.revoke = context.WithCancel(p.ctx)
		}
		next[identity] = key
	}
	p.keys.Store(&next)
	for identity, key := range previous {
		if next[identity] == nil {
			key.revoke()
		}
	}
}
