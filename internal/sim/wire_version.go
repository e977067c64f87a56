package sim

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

//go:embed wire_version4.txt
var version4Schema string

// wireSchema holds the field or value numbers that a release knows, by the name of their message or enum.
type wireSchema map[protoreflect.Name][]string

var getReleasedSchemas = sync.OnceValue(func() map[wire.ProtocolVersion]wireSchema {
	return map[wire.ProtocolVersion]wireSchema{wire.Version4: parseWireSchema(version4Schema)}
})

func parseWireSchema(text string) wireSchema {
	schema := wireSchema{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		schema[protoreflect.Name(words[0])] = words[1:]
	}
	return schema
}

// checkWireVersion reports an honest node that sends anything unknown to an earlier release over a connection of that release's version.
func (w *World) checkWireVersion(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
	version := from.PredictWireVersion(to)
	if version == wire.CurrentVersion || !w.isHonest(from.GetID()) {
		return
	}
	// A company approves a format only after its upgrade. The sender's last connection to a node may precede that upgrade.
	receiver, c := w.nodesByID[to], w.monitor.findChain(ledger.CollectionID(message.Collection))
	if receiver != nil && receiver.wireVersion == wire.CurrentVersion && c != nil && c.getTip().GetFormat().GetWireVersion() == wire.CurrentVersion {
		return
	}
	// A faulty node of an earlier version can request a lane's status, and then gets it.
	if message.GetLane().GetStatus() != nil && !w.isHonest(to) {
		return
	}
	err := getReleasedSchemas()[version].checkFields(message.ProtoReflect())
	for _, approval := range message.GetApprovals().GetApprovals() {
		if change, _ := ledger.ParseChange(approval.Change); change == nil || change.GetFormat().GetWireVersion() > version {
			err = fmt.Errorf("change %x is unknown", approval.Change)
		}
	}
	if err != nil {
		w.ReportViolation("%s sent %T to %s in wire version %d: %w", from.GetID(), message.Body, to, version, err)
	}
}

func (s wireSchema) checkFields(message protoreflect.Message) (err error) {
	isKnown := func(name protoreflect.Name, number int) bool {
		if !slices.Contains(s[name], strconv.Itoa(number)) {
			err = fmt.Errorf("number %d of %s is unknown", number, name)
		}
		return err == nil
	}
	for field, value := range message.Range {
		switch {
		case !isKnown(message.Descriptor().Name(), int(field.Number())):
		case field.Message() != nil && field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = s.checkFields(value.List().Get(index).Message())
			}
		case field.Message() != nil:
			err = s.checkFields(value.Message())
		case field.Enum() != nil:
			isKnown(field.Enum().Name(), int(value.Enum()))
		}
	}
	return err
}
