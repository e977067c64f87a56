package contract

import "pinegate.example/cordon/internal/wire"

// CountReturnedValues returns how many values the built-in operations return if they apply:
// integers, whose size is bounded, and records of any size.
func (t *Transaction) CountReturnedValues() (integerCount, recordCount int) {
	for _, operation := range t.operations {
		switch kind := operation.Kind.(type) {
		case *wire.Operation_Get, *wire.Operation_Copy:
			recordCount++
		case *wire.Operation_Add:
			integerCount++
		case *wire.Operation_Transfer:
			integerCount += 1 + len(kind.Transfer.Destinations)
		}
	}
	return integerCount, recordCount
}
