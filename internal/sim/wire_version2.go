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

//go:embed wire_version2.txt
var version2Schema string

// getVersion2Numbers returns the field or value numbers that v0.2.0 knows, by the name of their message or enum.
var getVersion2Numbers = sync.OnceValue(func() map[protoreflect.Name][]string {
	numbers := map[protoreflect.Name][]string{}
	for line := range strings.Lines(version2Schema) {
		words := strings.Fields(line)
		numbers[protoreflect.Name(words[0])] = words[1:]
	}
	return numbers
})

// checkWireVersion reports an honest node that sends anything unknown to v0.2.0 over a connection of wire.Version2.
func (w *World) checkWireVersion(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
	if !from.UsesVersion2(to) || !w.isHonest(from.GetID()) {
		return
	}
	// A notice answers a request of the same type, which only a faulty client sends on such a connection.
	if message.GetChangeNotice() != nil && to.Role() == ledger.RoleClient && !w.isHonest(to) {
		return
	}
	err := checkVersion2Fields(message.ProtoReflect())
	for _, approval := range message.GetApprovals().GetApprovals() {
		if change, _ := ledger.ParseChange(approval.Change); change == nil || change.GetFormat() > ledger.Format2 {
			err = fmt.Errorf("change %x is unknown", approval.Change)
		}
	}
	if err != nil {
		w.ReportViolation("%s sent %T to %s in wire version 2: %w", from.GetID(), message.Body, to, err)
	}
}

func checkVersion2Fields(message protoreflect.Message) (err error) {
	isKnown := func(name protoreflect.Name, number int) bool {
		if !slices.Contains(getVersion2Numbers()[name], strconv.Itoa(number)) {
			err = fmt.Errorf("number %d of %s is unknown", number, name)
		}
		return err == nil
	}
	for field, value := range message.Range {
		switch {
		case !isKnown(message.Descriptor().Name(), int(field.Number())):
		case field.Message() != nil && field.IsList():
			for index := 0; index < value.List().Len() && err == nil; index++ {
				err = checkVersion2Fields(value.List().Get(index).Message())
			}
		case field.Message() != nil:
			err = checkVersion2Fields(value.Message())
		case field.Enum() != nil:
			isKnown(field.Enum().Name(), int(value.Enum()))
		}
	}
	return err
}
