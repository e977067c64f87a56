package measure

import (
	"bytes"
	"crypto/rand"
	"testing"

	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// BenchmarkFileUpload stores 64 MiB in each iteration, and reports the processor time of the client alone. Run it with -benchtime 3x.
func BenchmarkFileUpload(b *testing.B) {
	deployment := harness.Start(b, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 1}))
	uploader, content := harness.OpenClient(b, deployment.GetClientProfilePath("a", 0)), make([]byte, 64<<20)
	require.Value(rand.Read(content))
	b.SetBytes(int64(len(content)))
	timeBefore := getProcessorTime(b)
	for b.Loop() {
		require.Value(attachment.Put(b.Context(), uploader, attachment.Options{Collection: "a", Key: rand.Text()}, bytes.NewReader(content)))
	}
	b.ReportMetric((getProcessorTime(b)-timeBefore).Seconds()*1000/float64(b.N*len(content)/1e6), "client-cpu-ms/MB")
}
