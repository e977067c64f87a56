package confidentiality

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestKnownBugRivalsOrderVolumeChangesPacedMessages(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	idle := observeMakerB(t, orders{}, time.Millisecond, "a+s")
	busy := observeMakerB(t, orders{100, 100, 'y'}, time.Millisecond, "a+s")
	var violation error
	if !slices.Equal(idle.messages, busy.messages) {
		violation = errors.New("maker a's order volume changes the messages of maker b")
	}
	require.ExpectFailure(t, violation)
}
