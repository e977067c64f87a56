package transport

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Orderers cannot read a credential, but their answers show positions: that of a collection in the reply to any
// submission, and that of a dependency in whether a minimum is admitted. A client's certificate therefore lists the
// collections that its credentials may use or read.

// These begin the organizational units with the hexadecimal IDs of ClientScope.Collections, and with FollowsUntil in Unix seconds.
const clientScopePrefix, followsPrefix = "collections", "follows "

// ClientScope is the collections whose positions a client may learn. The zero value allows all.
type ClientScope struct {
	Collections []ledger.CollectionID
	// FollowsUntil is zero, or the end of the credentials of a client that may also use later collections.
	FollowsUntil time.Time
}

func (s ClientScope) formatUnits() (units []string) {
	if len(s.Collections) > 0 {
		unit := []byte(clientScopePrefix)
		for _, id := range s.Collections {
			unit = fmt.Appendf(unit, " %x", uint64(id))
		}
		units = append(units, string(unit))
	}
	if !s.FollowsUntil.IsZero() {
		units = append(units, followsPrefix+strconv.FormatInt(s.FollowsUntil.Unix(), 10))
	}
	return units
}

// IsFollowing reports whether the client with certificate may use later collections at now.
func IsFollowing(certificate *x509.Certificate, now time.Time) bool {
	return slices.ContainsFunc(certificate.Subject.OrganizationalUnit, func(unit string) bool {
		text, isFound := strings.CutPrefix(unit, followsPrefix)
		endSeconds, _ := strconv.ParseInt(text, 10, 64) // A malformed time has passed.
		return isFound && now.Unix() <= endSeconds
	})
}

// HiddenCollections holds the collections whose positions a client may not learn.
type HiddenCollections map[ledger.CollectionID]bool

// FindHiddenCollections returns the collections of directory that a client's certificate omits.
// A certificate of version 0.2.0 has no list, and omits none.
func FindHiddenCollections(directory *ledger.Directory, certificate *x509.Certificate) HiddenCollections {
	if IsFollowing(certificate, time.Now()) {
		return nil
	}
	hidden := HiddenCollections{}
	for _, unit := range certificate.Subject.OrganizationalUnit {
		list, isScope := strings.CutPrefix(unit, clientScopePrefix)
		if !isScope {
			continue
		}
		for _, collection := range directory.Collections {
			hidden[collection.ID] = true
		}
		for text := range strings.FieldsSeq(list) {
			id, _ := strconv.ParseUint(text, 16, 64) // A malformed ID permits no collection.
			delete(hidden, ledger.CollectionID(id))
		}
	}
	if len(hidden) == 0 {
		return nil
	}
	return hidden
}

// isProbedBy reports whether the answer to message could show a hidden position. collection is that of message, or nil.
// A minimum of zero shows none, so the executors can report such a read as unauthorized.
func (h HiddenCollections) isProbedBy(collection *ledger.Collection, message *wire.Message) bool {
	if len(h) == 0 || collection == nil || len(message.GetSubmission()) == 0 {
		return false
	}
	if h[collection.ID] {
		return true
	}
	submission, err := ledger.ParseSubmission(collection, message.GetSubmission())
	return err == nil && slices.ContainsFunc(submission.Envelope.Minimums, func(minimum *wire.MinimumPosition) bool {
		return minimum.Position > 0 && h[ledger.CollectionID(minimum.Collection)]
	})
}
