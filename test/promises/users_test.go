package promises

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

// usersFile gives the user cem of a gateway the rights that openUsers gives ben.
const usersFile = `
roles:
  clerk: {write: ["*:counter/", "*:stock/"]}
  auditor: {read: ["*:item/"]}
users:
  cem: {roles: [auditor, clerk]}
`

func (c *credential) isUser() bool { return strings.Contains(c.Name, ":") }

// openUsers returns the users of one profile. Ana claims every key, so only the profile limits her.
// She also claims the role purger, which no user can exercise.
func (ld *load) openUsers(t *testing.T, d *harness.Deployment, company string) []*session {
	profilePath := issueProfile(t, d, &credential{Name: "portal", Company: company, Roles: []string{"clerk", "auditor", purgerRole}},
		"--serve-users", "--read=*:", "--write=*:counter/", "--write=*:stock/", "--write=*:item/", "--write=*:secret/")
	portal := harness.OpenClient(t, profilePath)
	openUser := func(user client.User, prefixes map[string]bool) *session {
		c := &credential{Name: "portal:" + user.Name, Company: company, Roles: user.Roles, Prefixes: prefixes}
		openClient := func() *client.Client { return require.Value(harness.OpenClient(t, profilePath).WithUser(user)) }
		return ld.addSession(&session{Client: require.Value(portal.WithUser(user)), credential: c, profilePath: profilePath, openClient: openClient})
	}
	ana := openUser(client.User{Name: "ana", Roles: []string{purgerRole}, Write: []string{"*:"}},
		map[string]bool{"": false, "counter/": true, "stock/": true, "item/": true, "secret/": true})
	ben := openUser(client.User{Name: "ben", Roles: []string{"auditor", "clerk"}, Read: []string{"*:item/"}, Write: []string{"*:counter/", "*:stock/"}},
		map[string]bool{"counter/": true, "stock/": true, "item/": false})
	if company != d.Spec.Companies[0] {
		return []*session{ana, ben}
	}

	usersPath, cem := filepath.Join(t.TempDir(), "users.yaml"), new(*ben.credential)
	cem.Name = "portal:cem"
	require.NoError(t, os.WriteFile(usersPath, []byte(usersFile), 0o600))
	process := gateway.StartProcess(t, copyProfileFromImage(t, profilePath), filepath.Join(t.TempDir(), "token"), "--users", usersPath, "--timeout", finalTimeout.String())
	token := require.Value(os.ReadFile(filepath.Join(filepath.Dir(usersPath), "cem.token")))
	return []*session{ana, ben, ld.addSession(&session{gateway: process, userToken: strings.TrimSpace(string(token)), credential: cem})}
}

// submitUserRequest often repeats the idempotency key that another user of the same profile has just used.
func (w *worker) submitUserRequest() {
	s := drawElement(w.Rand, w.users...)
	r := w.newRequest(s, drawElement(w.Rand, w.drawOperations(), []operation{w.drawIncrement(), w.drawIncrement()}, []operation{w.drawCall()}))
	// The key of lastUserRequest is new, so that no user has two requests with equal keys and operations.
	if last := w.lastUserRequest; last != nil && last.Credential != s.credential && w.drawOneIn(2) {
		r.IdempotencyKey, r.HasGeneratedKey, w.lastUserRequest = last.IdempotencyKey, false, nil
	} else {
		w.lastUserRequest = r
	}
	w.submitRequest(s, r)
}

func (c *credential) canPurge() bool { return !c.isUser() && slices.Contains(c.Roles, purgerRole) }
