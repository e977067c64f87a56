package users

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
)

// BenchmarkUsers reports the start of a gateway with 1,000 new users, and the median time of a write by its own
// client, by a user's token and by a JWT. Each write of a user is that user's first.
func BenchmarkUsers(b *testing.B) {
	c, provider := startClinic(b, 1), startProvider(b)
	p, profilePath := &portal{clinic: c, t: b, directory: b.TempDir()}, c.issueProfile(b, "--name portal --serve-users --role clerk --role doctor")
	usersPath, content := filepath.Join(p.directory, "users.yaml"), fmt.Appendf(nil, usersFile, provider.URL)
	for index := range 1000 {
		content = fmt.Appendf(content, "  user%d: {roles: [clerk]}\n", index)
	}
	require.NoError(b, os.WriteFile(usersPath, content, 0o600))
	startedAt := time.Now()
	p.Process = gateway.StartProcess(b, profilePath, filepath.Join(p.directory, "portal.token"), "--users", usersPath)
	b.ReportMetric(time.Since(startedAt).Seconds()*1000, "start-ms")
	userIndex := 0
	for name, getToken := range map[string]func() string{
		"client": func() string { return p.Token },
		"user":   func() string { return p.readToken(fmt.Sprint("user", userIndex)) },
		"jwt": func() string {
			claims := fmt.Sprintf(`{"iss":%q,"aud":"cordon","sub":"s%d","exp":%d,"realm":{"roles":["clerk"]}}`, provider.URL, userIndex, time.Now().Unix()+3600)
			return oidctest.SignIDToken(provider.key, "1", oidc.EdDSA, claims)
		},
	} {
		for _, byteCount := range []int{10, 100_000} {
			durations := make([]time.Duration, 41)
			for index := range durations {
				userIndex++
				token, startedAt := getToken(), time.Now()
				requireContains(b, p.send(token, "PUT hospital/record?key=billing/x", client.NewIdempotencyKey(), strings.Repeat("v", byteCount)), "200 OK")
				durations[index] = time.Since(startedAt)
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, fmt.Sprintf("%s-%dB-ms", name, byteCount))
		}
	}
}
