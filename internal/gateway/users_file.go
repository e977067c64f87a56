package gateway

import (
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"
	"slices"

	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/yamlfile"
)

// usersFile is the file of --users. docs/users.md describes it.
type usersFile struct {
	// roles uses only the Read and Write of each value.
	roles map[string]client.User
	users []listedUser
	// oidc is nil unless the gateway accepts JWTs.
	oidc *oidcSettings
}

type listedUser struct {
	name, tokenPath string
	roles           []string
}

func loadUsersFile(path string, watch watchFunc) (*usersFile, error) {
	if err := watch(path); err != nil {
		return nil, err
	}
	content, err := yamlfile.Read(path)
	if err != nil {
		return nil, err
	}
	root, err := yamlfile.Decode(content, "roles, and users or oidc")
	if err != nil {
		return nil, err
	}
	f := &usersFile{roles: map[string]client.User{}}
	parseUser := func(key, value *yaml.Node) error { return f.parseUser(filepath.Dir(path), key, value) }
	err = yamlfile.ParseFields(root, map[string]yamlfile.FieldParser{
		"roles": func(_ string, value *yaml.Node) error { return yamlfile.ParseMap("role", value, f.parseRole) },
		"users": func(_ string, value *yaml.Node) error { return yamlfile.ParseMap("user", value, parseUser) },
		"oidc":  f.parseOIDC,
	})
	for _, user := range f.users {
		for _, role := range user.roles {
			if _, isDefined := f.roles[role]; !isDefined && err == nil {
				err = fmt.Errorf("user %q has the role %q, which is not under roles", user.name, role)
			}
		}
	}
	return f, err
}

func (f *usersFile) parseRole(key, value *yaml.Node) error {
	var role client.User
	err := yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{"read": yamlfile.ParseNamesInto(&role.Read), "write": yamlfile.ParseNamesInto(&role.Write)})
	f.roles[key.Value] = role
	return err
}

func (f *usersFile) parseUser(directory string, key, value *yaml.Node) error {
	if key.Value == "" {
		return yamlfile.NewLineError(key, "a user needs a name")
	}
	user := listedUser{name: key.Value, tokenPath: url.PathEscape(key.Value) + ".token"}
	err := yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{"roles": yamlfile.ParseNamesInto(&user.roles), "token_file": yamlfile.ParseNameInto(&user.tokenPath)})
	if !filepath.IsAbs(user.tokenPath) {
		user.tokenPath = filepath.Join(directory, user.tokenPath)
	}
	f.users = append(f.users, user)
	return err
}

func (f *usersFile) parseOIDC(_ string, value *yaml.Node) error {
	f.oidc = &oidcSettings{nameClaim: "sub", rolesClaim: "roles"}
	err := yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{
		"issuer": yamlfile.ParseNameInto(&f.oidc.issuer), "audience": yamlfile.ParseNameInto(&f.oidc.audience),
		"name_claim": yamlfile.ParseNameInto(&f.oidc.nameClaim), "roles_claim": yamlfile.ParseNameInto(&f.oidc.rolesClaim),
	})
	issuer, parseErr := url.Parse(f.oidc.issuer)
	if parseErr != nil || issuer.Scheme != "https" && (issuer.Scheme != "http" || !isLoopbackHost(issuer.Host)) || f.oidc.audience == "" {
		return cmp.Or(err, yamlfile.NewLineError(value, "oidc needs an audience, and an issuer with https or on loopback"))
	}
	return err
}

// buildUser ignores the roles that f does not define, since an identity provider also has those of other applications.
func (f *usersFile) buildUser(name string, roles []string) client.User {
	user := client.User{Name: name}
	for _, role := range roles {
		if rights, isDefined := f.roles[role]; isDefined && !slices.Contains(user.Roles, role) {
			user.Roles, user.Read, user.Write = append(user.Roles, role), append(user.Read, rights.Read...), append(user.Write, rights.Write...)
		}
	}
	return user
}
