package records

// GenesisHasher computes the root that a GenesisBuilder would, without sorting
// or storing the records. It is not safe for concurrent use.
type GenesisHasher struct {
	chunker chunker
	encoder recordEncoder
}

// NewGenesisHasher returns the hasher of an empty genesis.
func NewGenesisHasher() *GenesisHasher {
	return &GenesisHasher{chunker: chunker{emitChunk: func(chunk []byte) error {
		_, err := validateChunk(chunk)
		return err
	}}}
}

// AddRecord appends a record. Records must ascend by namespace and then by key.
func (h *GenesisHasher) AddRecord(namespace Namespace, key, value []byte) error {
	return h.chunker.addRecord(h.encoder.encodeRecord(GenesisRecord{Namespace: namespace, Key: key, Value: value}))
}

// Finish returns the root. It is called once.
func (h *GenesisHasher) Finish() (GenesisRoot, error) {
	if err := h.chunker.flushChunk(); err != nil {
		return GenesisRoot{}, err
	}
	return h.chunker.list.ComputeRoot()
}

// recordEncoder reuses one buffer for the arguments of a recordVisitor.
type recordEncoder struct{ buffer []byte }

func (e *recordEncoder) encodeRecord(record GenesisRecord) (qualifiedKey, encoded []byte) {
	key, value := record.Key, record.Value
	e.buffer = appendRecord(e.buffer[:0], record)
	keyEnd := len(e.buffer) - len(value)
	return e.buffer[keyEnd-len(key)-1 : keyEnd], e.buffer
}
