package company

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Retention is what a company approves for one collection. A duration of zero means for ever, and nil leaves it unchanged.
type Retention struct {
	// Log is how long the company's orderers keep a block, and Versions how long a past position stays readable.
	Log, Versions *time.Duration
	// Purgers names the members that may purge. It and Revision belong to Versions.
	Purgers []string
	// AllowsProtectedPurges accepts that new Purgers can delete protected records while the collection is in format 3.
	AllowsProtectedPurges bool
	// EndsHold lets a closed copy delete the versions that it has kept for a collection which the company had yet to start.
	EndsHold bool
	// Revision must be equal at all members. Zero means the one after the company's last.
	Revision uint32
}

// issuedRetention lets a node tell a new log retention from that of an old copy of the directory.
type issuedRetention struct {
	Seconds uint64 `json:"seconds"`
	// Revision is that of the first update with it. A node that has reached that revision accepts no change to it.
	Revision uint64 `json:"revision"`
}

// recordIssuedRetentions assigns revision to each log retention that differs from that of the last update.
func (d *Directory) recordIssuedRetentions(revision uint64) {
	for _, c := range d.state.Collections {
		if retention := c.Agreement.LogRetention; retention != nil && (c.IssuedRetention == nil || c.IssuedRetention.Seconds != retention.Seconds) {
			c.IssuedRetention = &issuedRetention{retention.Seconds, revision}
		}
	}
}

// listRetentionRevisions returns the value of envelope.Content.RetentionRevisions.
func (d *Directory) listRetentionRevisions() map[string]uint64 {
	revisions := map[string]uint64{}
	for name, c := range d.state.Collections {
		if c.IssuedRetention != nil {
			revisions[name] = c.IssuedRetention.Revision
		}
	}
	return revisions
}

// Retain approves retention for the named collection, and returns the company's last revision of the version retention.
// The next update carries that to the nodes.
func (d *Directory) Retain(name string, retention Retention) (revision uint32, _ error) {
	member, err := d.join()
	if err != nil {
		return 0, err
	}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
	if collection == nil {
		return 0, fmt.Errorf("the company has no collection %q", name)
	}
	if !collection.GetApprovedFormat().GetRules().HasLogRetention {
		return 0, fmt.Errorf("a retention needs the company's approval of format 3 in %q; see docs/upgrade.md", name)
	}
	for _, duration := range []*time.Duration{retention.Log, retention.Versions} {
		if duration != nil && (*duration < 0 || *duration > ledger.MaxLogRetention || *duration%time.Second != 0) {
			return 0, fmt.Errorf("the retention %v is not a whole number of seconds up to 100 years", *duration)
		}
	}
	log, versions := collection.LogRetention, collection.FindApprovedRetention()
	if retention.Log != nil && (*retention.Log > 0 || log != nil) {
		log = collection.BuildLogRetention(*retention.Log)
	}
	if retention.Versions != nil {
		if versions, err = retention.buildVersionRetention(member.Directory, collection); err != nil {
			return 0, err
		}
	}
	if retention.EndsHold {
		if versions, err = buildHoldEnd(collection, versions); err != nil {
			return 0, err
		}
	}
	if len(versions.GetPurgingCompanies()) > 0 && log.GetSeconds() == 0 {
		return 0, errors.New("purging needs a finite retention of the log, which holds every value's ciphertext")
	}
	if err := d.checkNewPurgers(collection, versions); err != nil && !retention.AllowsProtectedPurges {
		return 0, err
	}
	if versions != nil {
		if err := d.ApproveChanges(ledger.NewRetentionChange(collection.ID, versions)); err != nil {
			return 0, err
		}
	}
	d.state.Collections[name].Agreement.LogRetention = log
	return versions.GetRevision(), d.saveState()
}

// buildHoldEnd returns the revision after versions, which may be nil, that ends the hold of a closed copy.
func buildHoldEnd(collection *ledger.Collection, versions *wire.VersionRetention) (*wire.VersionRetention, error) {
	// An added member may have approved no retention.
	versions = cmp.Or(versions, ledger.NewGenesisHeader(collection).VersionRetention)
	switch last := provision.FindLastMembershipChange(collection); {
	case last == nil || !last.Closes:
		return nil, fmt.Errorf("--end-hold needs a closed collection; a hold in %q ends once the late member starts or is removed", collection.Name)
	case versions == nil || !collection.GetApprovedFormat().GetRules().HasVersionHolds:
		return nil, fmt.Errorf("%q has no hold, which needs format 4 and a retention of versions", collection.Name)
	case versions.EndsHold:
		return versions, nil
	}
	return &wire.VersionRetention{Revision: versions.Revision + 1, Seconds: versions.Seconds, PurgingCompanies: versions.PurgingCompanies, EndsHold: true}, nil
}

// buildVersionRetention returns the last approved retention, which may be nil, if r repeats it.
func (r Retention) buildVersionRetention(directory *ledger.Directory, collection *ledger.Collection) (*wire.VersionRetention, error) {
	last := collection.FindApprovedRetention()
	next := &wire.VersionRetention{Revision: cmp.Or(r.Revision, last.GetRevision()+1), Seconds: uint64(*r.Versions / time.Second), EndsHold: last.GetEndsHold()}
	for _, name := range r.Purgers {
		index := slices.IndexFunc(directory.Companies, func(company *ledger.Company) bool {
			return company.Name == name && collection.HasRemainingMember(company.ID)
		})
		if index < 0 {
			return nil, fmt.Errorf("%.80q is not a member of %q", name, collection.Name)
		}
		next.PurgingCompanies = append(next.PurgingCompanies, uint32(directory.Companies[index].ID))
	}
	next.PurgingCompanies = slices.Compact(slices.Sorted(slices.Values(next.PurgingCompanies)))
	isUnchanged := next.Seconds == last.GetSeconds() && slices.Equal(next.PurgingCompanies, last.GetPurgingCompanies())
	if isUnchanged && (r.Revision == 0 || r.Revision == last.GetRevision()) {
		return last, nil
	}
	if next.Revision <= last.GetRevision() {
		return nil, fmt.Errorf("revision %d does not exceed the company's last one, %d", next.Revision, last.GetRevision())
	}
	return next, nil
}
