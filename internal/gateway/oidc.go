package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCachedTokens = 16384
	providerTimeout = 5 * time.Second
	// discoveryRetryInterval is how long a failed discovery of the provider answers for all requests.
	discoveryRetryInterval = time.Second
)

type oidcSettings struct{ issuer, audience, nameClaim, rolesClaim string }

// oidcVerifier turns the JWTs of one OpenID Connect provider into callers.
type oidcVerifier struct {
	file *usersFile
	// owner has the profile's client. Its revocation is that of all of these callers.
	owner   *caller
	callers *lru.Cache[tokenDigest, *caller]

	// The provider is discovered on first use, so that the gateway starts during its outage.
	mutex        sync.Mutex
	verifier     *oidc.IDTokenVerifier
	discoveredAt time.Time
	discoveryErr error
}

func newOIDCVerifier(file *usersFile, owner *caller) *oidcVerifier {
	callers, _ := lru.New[tokenDigest, *caller](maxCachedTokens) // New fails only for a size below 1.
	return &oidcVerifier{file: file, owner: owner, callers: callers}
}

func (v *oidcVerifier) discoverProvider() (*oidc.IDTokenVerifier, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.verifier == nil && time.Since(v.discoveredAt) > discoveryRetryInterval {
		var provider *oidc.Provider
		ctx := oidc.ClientContext(context.Background(), &http.Client{Timeout: providerTimeout})
		if provider, v.discoveryErr = oidc.NewProvider(ctx, v.file.oidc.issuer); v.discoveryErr == nil {
			v.verifier = provider.Verifier(&oidc.Config{ClientID: v.file.oidc.audience})
		}
		v.discoveredAt = time.Now()
	}
	return v.verifier, v.discoveryErr
}

// verifyToken checks the signature, the issuer, the audience and the validity period of token, which has digest.
func (v *oidcVerifier) verifyToken(ctx context.Context, token string, digest tokenDigest) (*caller, *problem) {
	if cached, isCached := v.callers.Get(digest); isCached && time.Now().Before(cached.expiry) {
		return cached, nil
	}
	verifier, err := v.discoverProvider()
	if err != nil {
		return nil, newProblem(codeUnavailable, "the discovery of the identity provider has failed: %.200v", err)
	}
	verified, err := verifier.Verify(ctx, token)
	// The library has no type for this error.
	if err != nil && strings.HasPrefix(err.Error(), "failed to verify signature: fetching keys") {
		return nil, newProblem(codeUnavailable, "the identity provider's keys are unavailable: %.200v", err)
	}
	found := *v.owner
	if err == nil {
		err = v.setUser(&found, verified)
	}
	if err != nil {
		return nil, newProblem(codeUnauthenticated, "the JWT is invalid: %.200v", err)
	}
	v.callers.Add(digest, &found)
	return &found, nil
}

func (v *oidcVerifier) setUser(c *caller, token *oidc.IDToken) (err error) {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return err
	}
	name, _ := findClaim(claims, v.file.oidc.nameClaim).(string)
	switch {
	case name == "":
		return fmt.Errorf("it has no string in the claim %q", v.file.oidc.nameClaim)
	case v.file.oidc.nameClaim == "email" && fmt.Sprint(claims["email_verified"]) != "true":
		return errors.New("its email address is not verified")
	}
	claimed := findClaim(claims, v.file.oidc.rolesClaim)
	list, _ := claimed.([]any)
	var roles []string
	for _, element := range append(list, claimed) {
		if role, isString := element.(string); isString {
			roles = append(roles, role)
		}
	}
	c.user, c.expiry = v.file.buildUser(name, roles), token.Expiry
	c.ledger, err = c.ledger.WithUser(c.user)
	return err
}

// findClaim returns the claim with name, or else a nested one, as in realm_access.roles.
func findClaim(claims map[string]any, name string) any {
	outer, inner, isNested := strings.Cut(name, ".")
	if nested, _ := claims[outer].(map[string]any); isNested && claims[name] == nil {
		return findClaim(nested, inner)
	}
	return claims[name]
}
