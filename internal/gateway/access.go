package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/internal/storage/durable"
)

const (
	maxTokenFileBytes = 1 << 10
	// expiryGracePeriod lets a request finish that started just before the expiry of its JWT.
	expiryGracePeriod = time.Second
)

// getTokenPattern returns the syntax of RFC 6750, at least as long as the 128 bits of rand.Text.
// It is compiled on use, since its repetition would add a millisecond to the start of every command.
var getTokenPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Za-z0-9._~+/-]{26,512}=*$`) })

// tokenDigest has a fixed length, so that a comparison does not show the token's.
type tokenDigest [sha256.Size]byte

func loadOrCreateToken(path string, watch watchFunc) (tokenDigest, error) {
	if err := cmp.Or(createToken(path), watch(path)); err != nil {
		return tokenDigest{}, err
	}
	file, err := os.Open(path)
	if err != nil {
		return tokenDigest{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return tokenDigest{}, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return tokenDigest{}, fmt.Errorf("%s has mode %04o, expected 0600; if others may have read it, remove it to get a new token", path, mode)
	}
	content, err := io.ReadAll(io.LimitReader(file, maxTokenFileBytes))
	if err != nil {
		return tokenDigest{}, err
	}
	token := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if !getTokenPattern().MatchString(token) {
		return tokenDigest{}, fmt.Errorf("%s does not hold one token of 26 to 512 letters, digits and ._~+/-; remove it to get a new token", path)
	}
	return sha256.Sum256([]byte(token)), nil
}

// createToken does nothing if path exists.
func createToken(path string) error {
	if !durable.IsAbsent(path) {
		return nil
	}
	err := durable.CreateFileWith(path, func(file *os.File) error {
		_, err := fmt.Fprintln(file, rand.Text())
		return err
	})
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// authenticateCaller requires a token. That alone defeats cross-site requests and DNS rebinding,
// since a browser adds it to no request; the other checks hold even if a page learns it.
func (g *gateway) authenticateCaller(request *http.Request) (*caller, *problem) {
	if request.Header["Origin"] != nil || request.Header["Sec-Fetch-Site"] != nil {
		return nil, newProblem(codeBrowserRequest, "the gateway serves no browser, and the request has an Origin or a Sec-Fetch-Site header")
	}
	// With TLS, the certificate binds the name.
	if request.TLS == nil && !isLoopbackHost(request.Host) {
		return nil, newProblem(codeWrongHost, "without TLS, the Host header must be localhost or a loopback address; in nginx, add: proxy_set_header Host localhost")
	}
	return g.authenticateToken(request.Context(), request.Header.Get("Authorization"))
}

func (g *gateway) authenticateToken(ctx context.Context, authorization string) (*caller, *problem) {
	scheme, token, _ := strings.Cut(authorization, " ")
	identities, token := g.identities.Load(), strings.TrimSpace(token)
	switch digest := sha256.Sum256([]byte(token)); {
	case !strings.EqualFold(scheme, "Bearer"):
	case identities.callers[digest] != nil:
		return identities.callers[digest], nil
	case identities.oidc != nil && strings.Count(token, ".") == 2:
		return identities.oidc.verifyToken(ctx, token, digest)
	}
	return nil, newProblem(codeUnauthenticated, `expected the header "Authorization: Bearer TOKEN", with the content of a token file of the gateway`)
}

// watchAccess returns a problem once authorization no longer gives the rights of from, or nil at the end of ctx.
// A reload that only replaces the caller, as for a renewed profile, ends nothing. Neither does the shutdown.
func (g *gateway) watchAccess(ctx context.Context, from *caller, authorization string) *problem {
	var expired <-chan time.Time
	if !from.expiry.IsZero() {
		expired = time.After(time.Until(from.expiry.Add(expiryGracePeriod)))
	}
	for current := from; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-expired:
			return newProblem(codeUnauthenticated, "the JWT has expired during the request")
		case <-current.revoked.Done():
		}
		if g.stopping.Err() != nil {
			return nil
		}
		var denial *problem
		if current, denial = g.authenticateToken(ctx, authorization); denial != nil {
			return denial
		}
		if !reflect.DeepEqual(current.user, from.user) || !current.hasRightsOf(from.openedProfile) {
			return newProblem(codeUnavailable, "the caller's rights have changed during the request; repeat it")
		}
	}
}

func isLoopbackHost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}
