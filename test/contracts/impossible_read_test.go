package contracts

import (
	"errors"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
)

func (c consortium) testImpossibleReadIsNotApproved(t *testing.T) {
	approver := c.openClient(t, "b", 0)
	for _, arguments := range []string{`"k", "b"`, `"k", collection = "b"`} {
		source := "def f_keys(args):\n    while args:\n        return [read(" + arguments + ")]"
		_, err := approver.ApproveContract(newContext(t), shared, client.Contract{Name: "impossible", Source: []byte(source)})
		if !errors.Is(err, client.ErrNotADependency) || !strings.Contains(err.Error(), "impossible.star:3") {
			t.Errorf("read(%s): got the error %v, expected its position and ErrNotADependency", arguments, err)
		}
	}
	approveContract(t, approver, "b", "possible", `def f_keys(read): return [read("k", "a")]`+"\n"+`KEYS = [read("k", "a+b"), read("k", "b"), read("k", "later")]`)
}
