package daemon

import (
	"errors"

	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// salvageVotes creates an orderer's store in path, if the corrupt one has readable voting records.
func (d *daemon) salvageVotes(path string) error {
	options := pebblekv.LogOptions()
	options.Logger, options.IsReadOnly = d.logger, true
	damaged, err := pebblekv.Open(d.config.DataDirectory, options)
	if isDiskFull(err) {
		return err
	}
	if err != nil {
		d.logger.Warn("the corrupt store's voting records are unreadable", "cause", err)
		return nil
	}
	records := orderer.SalvageVotes(damaged, d.directory)
	if _ = damaged.Close(); records.Len() == 0 {
		return nil
	}
	options.IsReadOnly = false
	store, err := pebblekv.Open(path, options)
	if err != nil {
		return err
	}
	return errors.Join(store.Apply(records), store.Sync(), store.Close())
}
