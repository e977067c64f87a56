package byzantine

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// partialValueVariants misbehave in the threshold decryption.
var partialValueVariants = []Variant{
	{"wrong-partial-values", installWrongPartialValues},
	{"withhold-partial-values", func(n *Node) {
		n.OnSend = func(_ ledger.NodeID, message *wire.Message) bool {
			return n.DropIf(message.GetExecutor().GetPartialValues() != nil)
		}
	}},
}

// installWrongPartialValues negates values, which keeps them on the curve, toward one peer only.
func installWrongPartialValues(n *Node) {
	var victim ledger.NodeID
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		values := message.GetExecutor().GetPartialValues()
		if values != nil && (victim == 0 || to == victim) {
			victim, values.Values = to, slices.Clone(values.Values)
			for value := range slices.Chunk(values.Values, thresholddh.PointSize) {
				value[len(value)-1] ^= 0x80
			}
			n.RecordAct()
		}
		return true
	}
}
