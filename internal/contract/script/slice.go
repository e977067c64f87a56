package script

import "go.starlark.net/starlark"

// deferredSlice lets the interpreter check the indexes of a slice without building it.
type deferredSlice struct {
	starlark.Sliceable
	start, end, step int
}

// Slice implements starlark.Sliceable.
func (s *deferredSlice) Slice(start, end, step int) starlark.Value {
	s.start, s.end, s.step = start, end, step
	return s
}

// chargeSlice is called with the operand of a slice expression, which it wraps, and then with the expression's result.
func chargeSlice(m *machine, a arguments) starlark.Value {
	switch value := a[0].(type) {
	case *deferredSlice:
		length := computeRangeLength(value.start, value.end, value.step)
		if _, isString := value.Sliceable.(starlark.String); isString {
			m.chargeSteps(length / 4)
			m.chargeString(length)
		} else {
			// A slice with a step grows by appending.
			m.chargeSteps(2 * length)
			m.chargeList(length)
		}
		return value.Sliceable.Slice(value.start, value.end, value.step)
	case starlark.Sliceable:
		return &deferredSlice{Sliceable: value}
	default:
		return value // The interpreter reports the error.
	}
}

func computeRangeLength(start, stop, step int) int {
	return max((stop-start+step-min(max(step, -1), 1))/step, 0)
}
