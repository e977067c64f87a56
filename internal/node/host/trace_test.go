package host_test

import (
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

func TestTraceListsStagesAndMessagesOfBlocks(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	h := newTestHost(t, consortium, maker.Executor(0))
	h.config.AdminSocket = filepath.Join(t.TempDir(), "admin.sock")
	values := &wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceValues{SliceValues: &wire.SliceValues{Height: 7, Values: []byte("secret")}}}
	h.startMachine(t.Context(), t, func(env node.Env) {
		var timer node.Timer
		timer = env.NewTimer(func() {
			node.RecordBlockStage(env, node.StageShardSection, 0xab, 7, 0)
			env.Send(buildAck(consortium.Private, 1), maker.Executor(1))
			env.Send(&wire.Message{Collection: consortium.Private, Body: &wire.Message_Executor{Executor: values}}, maker.Executor(1))
			timer.Reset(time.Millisecond)
		})
		timer.Reset(0)
	})
	waitForStatus(t, h.config.AdminSocket)
	requestTrace := func(seconds string) (statusCode int, body []byte) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://node/trace?seconds="+seconds, nil)
		requireNoError(t, err)
		response, err := host.NewAdminClient(h.config.AdminSocket).Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		requireNoError(t, err)
		return response.StatusCode, body
	}

	var trace []byte
	transporttest.WaitUntil(t, "a trace has events", func() bool {
		_, trace = requestTrace("0.02")
		return len(trace) > 0
	})
	expected := `^(\d{16}\tfinish\texecutor/shard_section\t0{14}ab\t7\tmaker-s0-executor0\n\d{16}\tsend\tslice_values\t\w{16}\t7\tmaker-s0-executor1\n)+$`
	if !regexp.MustCompile(expected).Match(trace) {
		t.Errorf("trace is %q, expected a match of %q", trace, expected)
	}
	for _, seconds := range []string{"", "0", "61", "NaN"} {
		if statusCode, body := requestTrace(seconds); statusCode != http.StatusBadRequest {
			t.Errorf("seconds=%s: status %d and body %q, expected %d", seconds, statusCode, body, http.StatusBadRequest)
		}
	}
}
