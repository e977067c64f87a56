package company

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// RetainLog sets how long the company's orderers keep the named collection's blocks. Zero means for ever.
// The next update carries that to the nodes.
func (d *Directory) RetainLog(name string, retention time.Duration) error {
	member, err := d.join()
	if err != nil {
		return err
	}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID(name))
	switch {
	case collection == nil:
		return fmt.Errorf("the company has no collection %q", name)
	case retention < 0 || retention > ledger.MaxLogRetention || retention%time.Second != 0:
		return fmt.Errorf("the retention %v is not a whole number of seconds up to 100 years", retention)
	case !collection.GetApprovedFormat().GetRules().HasLogRetention:
		return fmt.Errorf("a retention needs the company's approval of format 3 in %q; see docs/upgrade.md", name)
	case retention == 0 && collection.LogRetention == nil:
		return nil
	}
	d.state.Collections[name].Agreement.LogRetention = collection.BuildLogRetention(retention)
	return d.saveState()
}
