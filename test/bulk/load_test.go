package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/bulk"
	"pinegate.example/cordon/internal/require"
)

func (d *deployment) testLoadCommand(t *testing.T) {
	const prices = "\ufeffPrices\r\n\r\nGTIN;Price\r\n1;10\r\n2;20\r\n"
	buildLoad := func(content string, flags ...string) []string {
		return append([]string{"load", collection, writeFile(t, "prices.csv", []byte(content)), "--key", "gtin", "--value", "price", "--prefix", "price/"}, flags...)
	}
	require.Value(d.client.ApproveContract(newContext(t), collection, client.Contract{Name: "rates", Source: []byte(`PROTECTED_PREFIXES = ["price/9"]`)}))
	d.requireCommand(t, 0, "Checked 2 records", buildLoad(prices, "--check")...)
	d.requireCommand(t, 1, "line 6: it has the same key as line 4", buildLoad(prices+"1;30\r\n")...)
	d.requireCommand(t, 1, "line 6: it has the same key as line 4", buildLoad(prices+"1;30\r\n", "--check")...)
	d.requireCommand(t, 1, "line 6", buildLoad(prices+"3;30;extra\r\n")...)
	d.requireCommand(t, 1, `only contract rates can write the keys with the prefix "price/9"`, buildLoad(prices+"9;90\r\n")...)
	if values := d.scanRecords(t, "price/", nil); len(values) > 0 {
		t.Fatalf("a check or an invalid file has written %v", values)
	}
	// The third load has the content of the first, and must write it again.
	for _, content := range []string{prices, "GTIN;Price\n1;11\n2;21\n", prices} {
		d.requireCommand(t, 0, "Loaded 2 records", buildLoad(content)...)
	}
	if values, expected := d.scanRecords(t, "price/", nil), (map[string]string{"price/1": "10", "price/2": "20"}); !maps.Equal(values, expected) {
		t.Errorf("got %v, expected %v", values, expected)
	}
}

func (d *deployment) testResumedLoadKeepsLaterWrites(t *testing.T) {
	const recordCount = 40_000
	spool, expected := require.Value(bulk.NewSpool()), map[string]string{}
	defer func() { require.NoError(t, spool.Close()) }()
	for index := range recordCount {
		key, value := fmt.Sprint("unit/", index), fmt.Sprint(index)
		expected[key] = value
		require.NoError(t, spool.AddRecord([]byte(key), []byte(value)))
	}
	ctx, cancel := context.WithCancel(newContext(t))
	defer cancel()
	options := bulk.Options{Collection: collection, IdempotencyKey: "units", OnProgress: func(int) { cancel() }}
	if _, err := spool.Load(ctx, d.client, options); !errors.As(err, new(*bulk.IncompleteError)) {
		t.Fatalf("the interrupted load returned %v, expected an IncompleteError", err)
	}
	written := d.scanRecords(t, "unit/", nil)
	if len(written) == 0 || len(written) == recordCount {
		t.Fatalf("the interrupted load wrote %d of %d records", len(written), recordCount)
	}
	for key := range written {
		d.putRecord(t, key, []byte("later"))
		expected[key] = "later"
		break
	}
	options.OnProgress = nil
	result := require.Value(spool.Load(newContext(t), d.client, options))
	if values := d.scanRecords(t, "unit/", &result.Position); result.WrittenCount != recordCount || !maps.Equal(values, expected) {
		t.Errorf("the resumed load reports %d records, and its %d records differ from the %d expected ones", result.WrittenCount, len(values), recordCount)
	}
}
