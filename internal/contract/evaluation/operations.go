package evaluation

import (
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// ApplyOperations makes later reads of c see the writes of operations, which precede a call and are none themselves. getName returns
// the name of a dependency. A lazy cache applies only puts and deletes, since the others would cost it a round trip.
func (c *Cache) ApplyOperations(operations []*wire.Operation, getName func(ledger.CollectionID) string) {
	writing := &wire.Transaction{IdempotencyKey: []byte("discovery")}
	for _, operation := range operations {
		if purge := contract.DecodePurge(operation.GetDelete()); purge != nil {
			// A purge has the same effect on the call as a plain delete.
			operation = &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: purge.Key}}}
		}
		if operation.GetPut() != nil || operation.GetDelete() != nil || !c.IsLazy && operation.GetGet() == nil && operation.GetRequire() == nil {
			writing.Operations = append(writing.Operations, operation)
		}
	}
	if len(writing.Operations) == 0 {
		return
	}
	transaction, err := contract.Parse(wire.Encode(writing))
	if err != nil {
		c.addEntries("", nil, err, false)
		return
	}
	keys, readKeys := make([]script.Key, len(transaction.Keys)), []script.Key(nil)
	for index, key := range transaction.Keys {
		if keys[index].Name = string(key.Name); key.Collection != 0 {
			keys[index].Collection = getName(key.Collection)
		}
		if key.NeedsData && !key.IsOverwritten {
			readKeys = append(readKeys, keys[index])
		}
	}
	c.fetchRecords(readKeys, noByteLimit)
	values := make([]*wire.Value, len(keys))
	for index, record := range c.listCachedRecords(keys) {
		values[index] = &wire.Value{Exists: record.Exists, Data: record.Data}
	}
	// After a refusal there are no writes, and executors do not reach the call.
	_, writes := transaction.Execute(&contract.Environment{Rules: ledger.CurrentFormat.GetRules(), Registry: contract.NewRegistry(nil, nil)}, values)
	for _, write := range writes {
		c.SetRecord("", script.Entry{Name: keys[write.KeyIndex].Name, Data: write.Value.Data, Exists: write.Value.Exists})
	}
}
