package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCachedTokens = 16384
	// maxClockSkew is how far the provider's clock may be ahead. The library alone would allow five minutes.
	maxClockSkew = 30 * time.Second
)

var errUnknownSigningKey = errors.New("no key of the identity provider has signed it")

type oidcSettings struct{ issuer, audience, nameClaim, rolesClaim string }

// oidcVerifier turns the JWTs of one OpenID Connect provider into callers.
type oidcVerifier struct {
	file *usersFile
	// owner has the profile's client. Its revocation is that of all of these callers.
	owner    *caller
	callers  *lru.Cache[tokenDigest, *caller]
	provider *providerKeys
}

// newOIDCVerifier takes the verifier that it replaces, or nil.
func newOIDCVerifier(file *usersFile, owner *caller, previous *oidcVerifier) *oidcVerifier {
	var previousKeys *providerKeys
	if previous != nil {
		previousKeys = previous.provider
	}
	callers, _ := lru.New[tokenDigest, *caller](maxCachedTokens) // New fails only for a size below 1.
	return &oidcVerifier{file: file, owner: owner, callers: callers, provider: startProviderKeys(owner.revoked, file.oidc, previousKeys)}
}

// verifyToken checks the signature, the issuer, the audience and the validity period of token, which has digest.
func (v *oidcVerifier) verifyToken(ctx context.Context, token string, digest tokenDigest) (*caller, *problem) {
	if cached, isCached := v.callers.Get(digest); isCached && time.Now().Before(cached.expiry) && cached.revoked.Err() == nil {
		return cached, nil
	}
	found, err := v.verifyWithKnownKeys(ctx, token)
	if errors.Is(err, errUnknownSigningKey) {
		if err := v.provider.refreshKeys(); err != nil {
			return nil, newProblem(codeUnavailable, "%.250v", err)
		}
		found, err = v.verifyWithKnownKeys(ctx, token)
	}
	if err != nil {
		return nil, newProblem(codeUnauthenticated, "the JWT is invalid: %.200v", err)
	}
	v.callers.Add(digest, found)
	return found, nil
}

func (v *oidcVerifier) verifyWithKnownKeys(ctx context.Context, token string) (*caller, error) {
	for _, key := range *v.provider.keys.Load() {
		verified, err := key.verifier.Verify(ctx, token)
		switch {
		case err == nil:
			found := *v.owner
			found.revoked = key.revoked
			return &found, v.setUser(&found, verified)
		// The library has no type for this error.
		case !strings.HasPrefix(err.Error(), "failed to verify signature"):
			return nil, err
		}
	}
	return nil, errUnknownSigningKey
}

func (v *oidcVerifier) setUser(c *caller, token *oidc.IDToken) (err error) {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return err
	}
	name, _ := findClaim(claims, v.file.oidc.nameClaim).(string)
	notBefore, _ := strconv.ParseFloat(fmt.Sprint(claims["nbf"]), 64) // An absent claim is zero.
	switch {
	case notBefore > float64(time.Now().Add(maxClockSkew).Unix()):
		return errors.New("the time in its claim nbf has not come")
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
