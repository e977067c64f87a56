package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// maxVersionRetentionBytes bounds what every later header repeats.
const maxVersionRetentionBytes = 160

// NewRetentionChange returns the change that sets the collection's version retention.
func NewRetentionChange(collection CollectionID, retention *wire.VersionRetention) *wire.Change {
	change := &wire.Change{Collection: uint64(collection), FormatVersion: Format3.Encode()}
	change.ProtoReflect().SetUnknown(wire.Encode(&wire.ChangeExtension{VersionRetention: retention}))
	return change
}

// GetVersionRetention returns the read-only retention that c sets, or nil. c may be nil.
func (c *Change) GetVersionRetention() *wire.VersionRetention {
	if c == nil {
		return nil
	}
	return c.retention
}

func (c *Change) parseVersionRetention() error {
	var extension wire.ChangeExtension
	if !c.GetFormat().GetRules().HasVersionRetention {
		return nil
	}
	if err := extension.UnmarshalVT(c.Encoded); err != nil || extension.VersionRetention == nil {
		return err
	}
	c.retention = extension.VersionRetention
	switch r := c.retention; {
	case r.Revision == 0 || r.Seconds > uint64(MaxLogRetention/time.Second) || r.SizeVT() > maxVersionRetentionBytes:
		return fmt.Errorf("version retention must have a revision, at most 100 years and at most %d bytes", maxVersionRetentionBytes)
	case r.Seconds == 0 && len(r.PurgingCompanies) > 0:
		return errors.New("purging needs a finite version retention")
	}
	return nil
}

// deriveVersionRetention returns the retention of a child of parent that carries change, which may be nil.
func deriveVersionRetention(parent *Header, change *Change) *wire.VersionRetention {
	return cmp.Or(change.GetVersionRetention(), parent.VersionRetention)
}

// FindApprovedRetention returns the version retention with the highest revision that the company has approved, or nil.
func (c *Collection) FindApprovedRetention() (last *wire.VersionRetention) {
	for _, approval := range c.Approvals {
		if approval.retention.GetRevision() > last.GetRevision() {
			last = approval.retention
		}
	}
	return last
}
