package require

import (
	"errors"
	"testing"
)

// failureRecorder records a fatal error instead of ending the test.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Fatalf(string, ...any) { r.hasFailed = true }

func TestExpectFailureAcceptsOnlyTheExpectedViolation(t *testing.T) {
	for violation, isFailureExpected := range map[error]bool{
		nil:                                 true,
		errors.New("file not found"):        true,
		errors.New("node is at height 151"): false,
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, violation, `at height \d+`)
		if recorder.hasFailed != isFailureExpected {
			t.Errorf("violation %v: hasFailed = %t, expected %t", violation, recorder.hasFailed, isFailureExpected)
		}
	}
}
