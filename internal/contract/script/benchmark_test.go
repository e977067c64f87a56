package script

import "testing"

// integerRecords implements Records without allocating.
type integerRecords [2][]byte

func (r *integerRecords) BindKeys([]Key) error               { return nil }
func (r *integerRecords) GetRecord(index int) ([]byte, bool) { return r[index], true }
func (r *integerRecords) PutRecord(index int, data []byte)   { r[index] = data }
func (r *integerRecords) DeleteRecord(int)                   {}

func BenchmarkTransfer(b *testing.B) {
	program := compileProgram(b, `
def run_keys(args):
    return [write(args["from"]), write(args["to"])]

def run(ctx, args):
    source, destination, amount = args["from"], args["to"], args["amount"]
    if amount <= 0:
        refuse("amount must be positive")
    remaining = (ctx.get_json(source) or 0) - amount
    if remaining < 0:
        refuse("insufficient balance")
    ctx.put_json(source, remaining)
    received = (ctx.get_json(destination) or 0) + amount
    ctx.put_json(destination, received)
    return [remaining, received]
`)
	call := newCall(`{"from":"balance/{12345}","to":"balance/{67890}","amount":1}`)
	call.Records = &integerRecords{[]byte("900000000"), []byte("1000")}
	b.ReportAllocs()
	for b.Loop() {
		budget := Budget{Steps: MaxSteps}
		if _, _, failure := program.Run(call, &budget); failure != nil {
			b.Fatal(failure)
		}
	}
}

func (r *integerRecords) SendMessage(int, Key, []byte) SentEvent { return SentEvent{} }

func (r *integerRecords) BindDiscoveredKey(Key, int) (int, error) { return 0, ErrKeyNotListed }

// BenchmarkLoop has the operators, conversions and iteration of a typical validation.
func BenchmarkLoop(b *testing.B) {
	program := compileProgram(b, `
def run_keys(args): return []
def run(ctx, args):
    lines = []
    for index in range(2):
        gtin, check = "0950600013%d" % (4000 + index), 0
        for position, digit in enumerate(gtin.elems()):
            check += int(digit) * (3 if position % 2 == 0 else 1)
        lines.append({"gtin": gtin, "check": check % 10, "quantity": 1, "price": 1})
    return lines
`)
	call := newCall("null")
	b.ReportAllocs()
	for b.Loop() {
		if _, _, failure := program.Run(call, &Budget{Steps: MaxSteps}); failure != nil {
			b.Fatal(failure)
		}
	}
}
