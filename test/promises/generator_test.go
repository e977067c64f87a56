package promises

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Every collection has the same few keys, so all are contended. Counters are never
// overwritten, so a lost, repeated or half-applied write shows in every later read.
var (
	itemKeys    = listKeys("item", 10)
	counterKeys = listKeys("counter", 6)
	blobKeys    = listKeys("blob", 3)
	stockKeys   = listKeys("stock", 4)
	// secretKeys are purged, and never deleted.
	secretKeys = listKeys("secret", 3)
	allKeys    = slices.Concat(itemKeys, counterKeys, blobKeys, stockKeys, secretKeys)
	// rowKeys are written rarely, so their latest versions lie in different runs of an executor's index.
	rowKeys = listKeys("row", 2*maxKeyCount)
	// longRowKeys fill a memtable, which holds keys but no large values, with few transactions.
	longRowKeys = listKeys(strings.Repeat("z", 1000), 8*maxKeyCount)
)

// sessionBytes is what one encapsulation protects, according to docs/internals/encryption.md.
const sessionBytes = 16 << 10

func listKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf("%s/%d", prefix, index))
	}
	return keys
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// generator draws the operations of one worker.
type generator struct {
	*rand.Rand
	// sources holds the collections that a read may name; "" is the transaction's own.
	sources []string
	// lastPositions holds, by source, the positions in the worker's last receipt.
	lastPositions map[string]uint64
	rowKeys       []string
}

func (g *generator) drawOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *generator) drawOperations() (operations []operation) {
	switch draw := g.IntN(100); {
	case draw < 3:
		return g.drawLargeOperations()
	case draw < 6:
		return g.drawRowOperations()
	case draw < 20:
		// One snapshot of the counters of every source.
		for _, source := range g.sources {
			for _, key := range counterKeys {
				operations = append(operations, operation{Kind: "get", Key: key, From: source})
			}
		}
		return operations
	case draw < 22:
		return []operation{g.drawIncrement(), {Kind: "add", Key: drawElement(g.Rand, stockKeys...), Amount: 1}}
	case draw < 32:
		return []operation{g.drawCall()}
	case draw < 42:
		return []operation{g.drawCall(), g.drawOperation(), drawElement(g.Rand, g.drawCall(), g.drawIncrement())}
	}
	for range 1 + g.IntN(4) {
		operations = append(operations, g.drawOperation())
	}
	if !g.drawOneIn(3) {
		// A refusal between the two must undo the first.
		operations = slices.Concat([]operation{g.drawIncrement()}, operations, []operation{g.drawIncrement()})
	}
	return operations
}

func (g *generator) drawAnyKey() string {
	return drawElement(g.Rand, drawElement(g.Rand, allKeys, allKeys, g.rowKeys)...)
}

func (g *generator) drawIncrement() operation {
	return operation{Kind: "add", Key: drawElement(g.Rand, counterKeys...), Amount: 1 + g.Int64N(1<<20)}
}

func (g *generator) drawCall() operation {
	return operation{
		Kind: "call", Function: drawElement(g.Rand, "move", "move", "move", optionalFunction), Amount: 1 + g.Int64N(1<<20),
		Key: drawElement(g.Rand, counterKeys...), From: drawElement(g.Rand, g.sources...), To: []string{drawElement(g.Rand, counterKeys...)},
	}
}

func (g *generator) drawOperation() operation {
	o := operation{Key: drawElement(g.Rand, itemKeys...), Kind: drawElement(g.Rand, "get", "get", "put", "put", "put", "delete", "add", "add",
		"transfer", "copy", "require-exists", "require-absent", "require-equals", "require-unchanged-since")}
	if o.Kind == "copy" || len(o.listWrittenKeys()) == 0 {
		o.From = drawElement(g.Rand, g.sources...)
	}
	switch o.Kind {
	case "put", "require-equals":
		o.Data = []byte(drawElement(g.Rand, "", "\x00\xfftext", "9223372036854775807", "-5", "7", "7", "100", "100", strconv.Itoa(g.IntN(1000))))
	case "add":
		o.Amount = drawElement(g.Rand, g.Int64N(41)-20, g.Int64N(41)-20, 0, math.MinInt64)
		o.Minimum, o.Maximum = drawElement(g.Rand, nil, new(int64(0))), drawElement(g.Rand, nil, new(int64(100)))
	case "transfer", "copy":
		o.Amount = drawElement[int64](g.Rand, 1, 3, 50, math.MaxInt64)
		for range 1 + g.IntN(3) {
			o.To = append(o.To, drawElement(g.Rand, itemKeys...))
		}
	case "require-unchanged-since":
		o.Position = g.lastPositions[o.From] - min(g.lastPositions[o.From], g.Uint64N(20))
	}
	return o
}

// drawRowOperations reads, writes and deletes many rows. An index holds values of up to 24 bytes itself.
func (g *generator) drawRowOperations() (operations []operation) {
	for _, index := range g.Perm(len(g.rowKeys))[:drawElement(g.Rand, 20, 60, maxKeyCount)] {
		o := operation{Kind: drawElement(g.Rand, "get", "get", "get", "put", "put", "delete"), Key: g.rowKeys[index]}
		switch o.Kind {
		case "get":
			o.From = drawElement(g.Rand, g.sources...)
		case "put":
			o.Data = g.drawBytes(drawElement(g.Rand, 0, 24, 25, g.IntN(1000)))
		}
		operations = append(operations, o)
	}
	return operations
}

func (g *generator) drawBulkOperations() (operations []operation) {
	for _, index := range g.Perm(len(g.rowKeys))[:maxKeyCount] {
		operations = append(operations, operation{Kind: "put", Key: g.rowKeys[index], Data: g.drawBytes(24 + g.IntN(2))})
	}
	return operations
}

func (g *generator) drawLargeOperations() []operation {
	o := operation{Kind: "get", Key: drawElement(g.Rand, blobKeys...), From: drawElement(g.Rand, g.sources...)}
	switch g.IntN(10) {
	case 0, 1, 2:
		o.Kind, o.From = "put", ""
		o.Data = g.drawBytes(drawElement(g.Rand, 5000, maxValueBytes, maxValueBytes, maxValueBytes+1))
	case 3:
		o.Kind, o.To = "copy", []string{drawElement(g.Rand, blobKeys...)}
	case 4:
		// At the largest value size, 8 reads are within the limit of a result and 9 are not.
		return slices.Repeat([]operation{o}, 8+g.IntN(2))
	case 5, 6:
		// The request, or a later result, ends near the boundary between two sessions.
		o.Kind, o.From, o.Data = "put", "", g.drawBytes((1+g.IntN(3))*sessionBytes-g.IntN(600))
	}
	return []operation{o, g.drawIncrement()}
}

func (g *generator) drawBytes(size int) []byte {
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, g.Uint64())
	}
	return data[:size]
}
