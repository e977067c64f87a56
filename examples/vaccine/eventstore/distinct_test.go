package eventstore

import (
	"context"
	"testing"

	"pinegate.example/cordon/client"
)

func TestEventOfManyPacksIsLoadedOnce(t *testing.T) {
	scan := func(_ context.Context, pack string) ([]client.Record, error) {
		return []client.Record{{Key: eventPrefix + "a/lot"}, {Key: eventPrefix + "a/" + pack}, {Key: eventPrefix + "b/" + pack}}, nil
	}
	if records, err := mergeScans(t.Context(), map[string]bool{"1": true, "2": true}, "a", scan); len(records) != 3 || err != nil {
		t.Errorf("the records are %v with the error %v, expected a's three", records, err)
	}
}
