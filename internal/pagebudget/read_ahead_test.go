package pagebudget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestReadAheadTakesAQuarterAndEndsWithStalledConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := &Account{Bytes: NewBudget(100, 100)}
		readAhead := account.TryReadAhead(t.Context(), 20)
		if readAhead == nil || account.TryReadAhead(t.Context(), 6) != nil {
			t.Fatal("expected room for 20 of 100 bytes, and none for 6 more")
		}
		readAhead.StartFetch()
		if time.Sleep(time.Minute); readAhead.Context.Err() != nil {
			t.Error("a slow fetch ended the right")
		}
		readAhead.FinishFetch()
		if time.Sleep(2 * stallTimeout); readAhead.Context.Err() == nil || account.Bytes.GetUsed() != 0 {
			t.Errorf("a stalled consumer still holds %d bytes", account.Bytes.GetUsed())
		}
	})
}
