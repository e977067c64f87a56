package eventstore

import (
	"context"
	"encoding/base64"
	"errors"
	"slices"
	"sync"

	"pinegate.example/cordon/client"
)

// A record can list a part many times, and many records can list the same parts. A view therefore assembles, for each
// company, at most maxPartReuse times the bytes of that company's distinct parts, plus partAllowanceBytes.
const (
	maxPartReuse       = 4
	partAllowanceBytes = 16 << 20
)

var errExcessiveReuse = errors.New("the company's records repeat their parts too often")

// partAccount is what one company's records have cost a view.
type partAccount struct {
	mutex                         sync.Mutex
	isCounted                     map[string]bool
	distinctBytes, assembledBytes int
}

// chargeParts adds a record with keys, which may be empty, and reports whether the company is within its bound.
func (a *partAccount) chargeParts(keys []string, partsByKey map[string][]byte) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, key := range keys {
		if a.assembledBytes += len(partsByKey[key]); !a.isCounted[key] {
			a.isCounted[key], a.distinctBytes = true, a.distinctBytes+len(partsByKey[key])
		}
	}
	return a.assembledBytes <= maxPartReuse*a.distinctBytes+partAllowanceBytes
}

// assembleParts returns the concatenation of the parts with hashes, which a record of company lists.
func (v *View) assembleParts(ctx context.Context, query client.Query, company string, hashes []string) (content []byte, _ error) {
	stored, _ := v.partAccounts.LoadOrStore([2]string{query.Collection, company}, &partAccount{isCounted: map[string]bool{}})
	account := stored.(*partAccount)
	if !account.chargeParts(nil, nil) {
		return nil, errExcessiveReuse
	}
	var keys []string
	for _, hash := range hashes {
		if len(hash) != len(computeHash("")) {
			return nil, errors.New("part name is not a SHA-256 hash")
		}
		keys = append(keys, partPrefix+hash)
	}
	distinctKeys, partsByKey := slices.Compact(slices.Sorted(slices.Values(keys))), map[string][]byte{}
	values, err := v.getValues(ctx, query, distinctKeys)
	if err != nil {
		return nil, err
	}
	for index, value := range values {
		partsByKey[distinctKeys[index]] = value.Data
	}
	if !account.chargeParts(keys, partsByKey) {
		return nil, errExcessiveReuse
	}
	for _, key := range keys {
		if content, err = base64.StdEncoding.AppendDecode(content, partsByKey[key]); err != nil {
			return nil, err
		}
	}
	return content, nil
}
