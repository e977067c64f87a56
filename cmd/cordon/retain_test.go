package main

import (
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/company"
)

func TestRetainStatesThatAnEarlierRevisionCanApply(t *testing.T) {
	for revision, expected := range map[uint32]bool{1: false, 2: true} {
		text := describeRetention(company.Retention{Versions: new(time.Duration)}, revision)
		if actual := strings.Contains(text, "can still apply"); actual != expected {
			t.Errorf("the text for revision %d is %q; mentions an earlier revision: %t, expected %t", revision, text, actual, expected)
		}
	}
}
