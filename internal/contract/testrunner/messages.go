package testrunner

import (
	"encoding/hex"
	"fmt"
	"time"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// receiveMessage implements t.receive and t.expect_rejection.
func (f *fixture) receiveMessage(thread *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	call, unixSeconds := f.newCall(), int64(defaultTime)
	var channelName string
	var data starlark.Value
	if err := starlark.UnpackArgs(b.Name(), positional, named, "channel", &channelName, "data", &data, "time?", &unixSeconds, "collection?", &call.Collection); err != nil {
		return nil, err
	}
	encoded, err := encodeJSON(thread, data, 0)
	if err == nil {
		err = f.checkChannels([]script.Key{{Channel: channelName}})
	}
	if err != nil {
		return nil, err
	}
	call.Handler, call.TimestampNs = script.HandlerOfMessage, unixSeconds*int64(time.Second)
	call.Arguments = script.BuildMessageArguments(channelName, computeMessageID(fmt.Sprint(call.Position)), []byte(encoded))
	return f.runCall(thread, b.Name(), call)
}

// settleMessage implements t.settle.
func (f *fixture) settleMessage(thread *starlark.Thread, b *starlark.Builtin, positional starlark.Tuple, named []starlark.Tuple) (starlark.Value, error) {
	call, unixSeconds := f.newCall(), int64(defaultTime)
	var key recordKey
	var isAccepted bool
	err := starlark.UnpackArgs(b.Name(), positional, named, "channel", &key.channel, "name", &key.name, "accepted", &isAccepted,
		"time?", &unixSeconds, "collection?", &call.Collection)
	if err != nil {
		return nil, err
	}
	data, isOpen := f.records[key]
	if !isOpen {
		return nil, fmt.Errorf("settle: no message %q awaits its verdict on channel %q", key.name, key.channel)
	}
	call.Handler, call.TimestampNs = script.HandlerOfVerdict, unixSeconds*int64(time.Second)
	call.Arguments = script.BuildVerdictArguments(key.channel, key.name, computeMessageID(key.channel+key.name), []byte(data), isAccepted)
	delete(f.records, key)
	return f.runCall(thread, b.Name(), call)
}

func computeMessageID(seed string) []byte {
	return new(ledger.ComputeHash("test-message", []byte(seed)))[:]
}

// checkChannels accepts every name in a source without channels, whose lines are added for each collection.
func (f *fixture) checkChannels(keys []script.Key) error {
	if len(f.program.Channels) == 0 {
		return nil
	}
	return f.program.CheckChannels(keys)
}

// sentMessage is one call of ctx.send.
type sentMessage struct {
	script.Key
	data []byte
}

func (r *callRecords) SendMessage(index int, key script.Key, data []byte) script.SentEvent {
	r.PutRecord(index, data)
	r.messages = append(r.messages, sentMessage{key, data})
	return script.SentEvent{Channel: key.Channel, Name: key.Name, ID: hex.EncodeToString(computeMessageID(key.Channel + key.Name))}
}
