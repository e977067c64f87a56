package apply

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/wire"
)

// fairLoad divides the load budget of a section that exceeds the pool.
type fairLoad struct {
	loader Loader
	keys   []plan.Key
	state  Snapshot
	values []*wire.Value
}

// loadFairly first gives every client an equal share of the reserve, which serves the light ones completely. The others
// then use the pool, starting with one that the height selects. Each of them thus gets all of it in some blocks.
func (l Loader) loadFairly(list plan.LoadList, state Snapshot) ([]*wire.Value, error) {
	f := fairLoad{l, list.Keys, state, make([]*wire.Value, len(list.Keys))}
	clients := slices.Clone(list.ListClientKeys())
	slices.SortStableFunc(clients, func(a, b []plan.KeyUse) int { return len(a) - len(b) })
	unserved, err := f.loadFromReserve(clients)
	if err != nil || len(unserved) == 0 {
		return f.values, err
	}
	first := plan.SelectByHeight(state.Height, len(unserved))
	return f.values, f.loadFromPool(slices.Concat(unserved[first:], unserved[:first]))
}

func (f *fairLoad) readValue(index int32) (*wire.Value, error) {
	var value [1]*wire.Value
	err := f.loader.loadBatch(f.keys[index:index+1], value[:], f.state)
	return value[0], err
}

// loadFromReserve gives each client an equal share of what the earlier ones left, and returns the remaining keys by client.
func (f *fairLoad) loadFromReserve(clients [][]plan.KeyUse) (unserved [][]plan.KeyUse, _ error) {
	reserveBytes := loadReserveBytes
	for client, uses := range clients {
		shareBytes := reserveBytes / (len(clients) - client)
		for offset, use := range uses {
			if isLoaded(f.values[use.Index], use.Need) {
				continue
			}
			value, err := f.readValue(use.Index)
			if err != nil {
				return nil, err
			}
			charge := loadChargeBytes + len(value.Data)
			if charge > shareBytes {
				unserved = append(unserved, uses[offset:])
				break
			}
			f.values[use.Index] = selectNeededPart(value, use.Need)
			shareBytes, reserveBytes = shareBytes-charge, reserveBytes-charge
		}
	}
	return unserved, nil
}

func (f *fairLoad) loadFromPool(clients [][]plan.KeyUse) error {
	pool := loadPool{remainingBytes: loadPoolBytes}
	for _, use := range slices.Concat(clients...) {
		if isLoaded(f.values[use.Index], use.Need) {
			continue
		}
		value, err := f.readValue(use.Index)
		if err != nil {
			return err
		}
		value = pool.admitValue(value, use.Need)
		if value == nil {
			break
		}
		f.values[use.Index] = value
	}
	return nil
}
