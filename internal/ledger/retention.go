package ledger

import (
	"cmp"
	"errors"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// MaxLogRetention is the longest retention other than for ever.
const MaxLogRetention = 100 * 365 * 24 * time.Hour

// BuildLogRetention returns the successor of c.LogRetention. A retention of zero means for ever.
func (c *Collection) BuildLogRetention(retention time.Duration) *wire.LogRetention {
	seconds, shortestSeconds := uint64(retention/time.Second), c.LogRetention.GetShortestSeconds()
	return &wire.LogRetention{
		Collection: uint64(c.ID), Seconds: seconds, ShortestSeconds: min(cmp.Or(seconds, shortestSeconds), cmp.Or(shortestSeconds, seconds)),
	}
}

func (d *Directory) addLogRetentions(retentions []*wire.LogRetention) error {
	for _, retention := range retentions {
		collection := d.FindCollection(CollectionID(retention.GetCollection()))
		if collection == nil || max(retention.Seconds, retention.ShortestSeconds) > uint64(MaxLogRetention/time.Second) {
			return errors.New("retention is of an unknown collection, or exceeds 100 years")
		}
		collection.LogRetention = retention
	}
	return nil
}
