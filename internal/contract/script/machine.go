package script

import (
	"fmt"
	"sync"
	"unsafe"

	"go.starlark.net/starlark"
)

// Limits of a contract and of a call. docs/contracts.md and docs/internals/contracts.md repeat them.
const (
	MaxSourceBytes   = 128 << 10
	MaxArgumentBytes = 1 << 20
	// MaxSteps bounds the calls of one transaction together, and the top level of a source.
	MaxSteps = 2_000_000
	// MaxMemoryBytes bounds all values that one call creates, garbage included.
	MaxMemoryBytes = 16 << 20
	// MaxModuleBytes is the same for the top level, whose values stay in memory.
	MaxModuleBytes = 1 << 20
	MaxCallDepth   = 64
	// MaxValueDepth bounds the nesting of a value that is compared, encoded, decoded or frozen.
	MaxValueDepth   = 64
	MaxIntegerBits  = 256
	MaxEventCount   = 256
	MaxMessageBytes = 1 << 10
	// MaxNameBytes bounds an identifier and the name of an event.
	MaxNameBytes = 64
)

// Charges. A step is at most a few tens of nanoseconds of work. Changing one changes the results of transactions.
const (
	// bytesPerStep applies to bytes that are allocated, copied or compared.
	bytesPerStep = 16
	// elementBytes is one element of a list, with its share of spare capacity.
	elementBytes = 32
	// headerBytes is the fixed part of a list, a tuple, a dict or a string.
	headerBytes = 48
	// entryBytes is one entry of a dict, with its share of spare capacity and of the index.
	entryBytes = 192
	// callSteps is one call of a function or an operator.
	callSteps = 6
	// bigIntegerSteps and bigIntegerBytes apply to an integer of more than 32 bits.
	bigIntegerSteps = 16
	bigIntegerBytes = 96
)

// Budget is what a call or a top level is still allowed.
type Budget struct {
	Steps int
	// AllowsLossyJSON rounds JSON decimals and replaces unpaired surrogates, as blocks of format 1 do.
	AllowsLossyJSON bool
	// UsesFormat1Dialect makes Compile accept the sources, and bind the built-in functions, of format 1.
	UsesFormat1Dialect bool
	// HasFormat2KeyLimit allows a call ledger.MaxFormat2Keys, and charges every lookup for all of its keys.
	HasFormat2KeyLimit bool
	// UsesFormat2Dialect makes Compile omit ctx.roles and the functions for messages.
	UsesFormat2Dialect bool
	// UsesFormat4Dialect makes Compile omit load, sorted sets and the functions for discovered keys.
	UsesFormat4Dialect bool
	// omitsDirectCalls gives tests the reference for direct_calls.go.
	omitsDirectCalls bool
}

func (b *Budget) hasCurrentDialect() bool {
	return !b.UsesFormat1Dialect && !b.UsesFormat2Dialect && !b.UsesFormat4Dialect
}

// Consume deducts stepCount and reports whether that many steps were left.
func (b *Budget) Consume(stepCount int) bool {
	isCovered := stepCount <= b.Steps
	b.Steps = max(b.Steps-stepCount, 0)
	return isCovered
}

// machine is the state of one call. Its methods report an error by panicking with
// an *Error, which is recovered before it reaches the interpreter or a caller.
type machine struct {
	// thread must be the first field; see getMachine.
	thread starlark.Thread
	machineState
	// opaqueValue serves the types that are defined as a machine.
	opaqueValue
}

// machineState is what a machine resets between calls.
type machineState struct {
	budget Budget
	// freeBytes is what remains of limitBytes.
	freeBytes, limitBytes int

	program *Program
	// call is nil at the top level.
	call     *Call
	keys     []Key
	events   []Event
	prefixes []permittedPrefix
	sets     []*sortedSet
	// keyIndexes is by Key.getID. It is set once there are over maxSearchedKeys.
	keyIndexes map[[3]string]int
	roles      starlark.Tuple
	// parameters saves the call of an entry point an allocation.
	parameters [2]starlark.Value
	// pendingCalls and operands are the stacks of direct_calls.go.
	pendingCalls []directCall
	operands     []starlark.Value
	// buffer is the scratch space of text.go and json.go.
	buffer []byte
}

// These bound what an idle machine retains.
const maxPooledBufferBytes, maxPooledStackLength = 4 << 10, 64

var machinePool = sync.Pool{New: func() any { return new(machine) }}

// getMachine returns the machine that contains thread. Only machines run this package's
// functions. Thread.Local would add a map lookup to every operator.
func getMachine(thread *starlark.Thread) *machine { return (*machine)(unsafe.Pointer(thread)) }

// runMachine runs work within budget and limitBytes.
func runMachine(budget *Budget, limitBytes int, work func(m *machine)) (failure *Error) {
	m := machinePool.Get().(*machine)
	m.budget, m.freeBytes, m.limitBytes = *budget, limitBytes, limitBytes
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case *Error:
			failure = cause
		default:
			// The interpreter's state is unknown, so the machine is not reused.
			*budget, failure = m.budget, newError(KindFailure, internalErrorMessage)
			return
		}
		*budget = m.budget
		if cap(m.buffer) > maxPooledBufferBytes {
			m.buffer = nil
		}
		clear(m.keys)
		if clear(m.operands[:cap(m.operands)]); cap(m.operands)+cap(m.pendingCalls) > maxPooledStackLength {
			m.operands, m.pendingCalls = nil, nil
		}
		m.machineState = machineState{keys: m.keys[:0], buffer: m.buffer[:0], pendingCalls: m.pendingCalls[:0], operands: m.operands[:0]}
		machinePool.Put(m)
	}()
	work(m)
	return nil
}

func (m *machine) chargeSteps(stepCount int) {
	if m.budget.Steps -= stepCount; m.budget.Steps < 0 {
		m.failAtStepLimit()
	}
}

//go:noinline
func (m *machine) failAtStepLimit() {
	m.budget.Steps = 0
	panic(NewStepLimitError())
}

// NewStepLimitError returns the error of a call that has exhausted its budget.
func NewStepLimitError() *Error {
	return newError(KindStepLimit, fmt.Sprintf("exceeded the limit of %d steps", MaxSteps))
}

// chargeMemory charges for allocating and filling byteCount bytes.
func (m *machine) chargeMemory(byteCount int) {
	if byteCount > m.freeBytes {
		failf("exceeded the limit of %d bytes of memory", m.limitBytes)
	}
	m.freeBytes -= byteCount
	m.chargeSteps(byteCount / bytesPerStep)
}

func (m *machine) chargeString(byteCount int) { m.chargeMemory(headerBytes + byteCount) }

func (m *machine) chargeList(elementCount int) {
	m.chargeMemory(headerBytes + elementCount*elementBytes)
}

func checkValueDepth(depth int) {
	if depth > MaxValueDepth {
		failf("value contains itself or is nested more than %d levels deep", MaxValueDepth)
	}
}
