package client

import (
	"context"
	"maps"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/wire"
)

// predictedSends is the result of a local run of on_verdict without any record. It implements script.Records.
// A handler that reads no record, time or position sends the same messages in every copy, and after a restore.
type predictedSends struct {
	keys []script.Key
	// dataByKey has the data of each sent message.
	dataByKey map[script.Key]string
	// isUncertain means that the handler has read or failed, so that it may send any message that it declares.
	isUncertain bool
}

func (p *predictedSends) BindKeys(keys []script.Key) error {
	p.keys = append(p.keys, keys...)
	return nil
}

func (p *predictedSends) GetRecord(index int) (data []byte, exists bool) {
	_, isSent := p.dataByKey[script.Key{Channel: p.keys[index].Channel, Name: p.keys[index].Name}]
	p.isUncertain = p.isUncertain || p.keys[index].Channel == ""
	return nil, isSent
}

func (*predictedSends) PutRecord(int, []byte) {}

func (*predictedSends) DeleteRecord(int) {}

func (p *predictedSends) SendMessage(_ int, key script.Key, data []byte) script.SentEvent {
	p.dataByKey[key] = string(data)
	return script.SentEvent{}
}

func (p *predictedSends) isEmpty() bool { return !p.isUncertain && len(p.dataByKey) == 0 }

// isEqual reports whether both runs are certain to send the same names and data on the same channels.
func (p *predictedSends) isEqual(other *predictedSends) bool {
	return !p.isUncertain && !other.isUncertain && maps.Equal(p.dataByKey, other.dataByKey)
}

// predictSends runs the handler of version for verdict. The keys of its result have each channel's address instead of its name.
func (c *Client) predictSends(ctx context.Context, source installedEnd, version *contractVersion, verdict *wire.MessageDelivery) (*predictedSends, error) {
	sends := &predictedSends{dataByKey: map[script.Key]string{}}
	routes, err := c.listDeclaredRoutes(ctx, source, version, verdict)
	if err != nil || len(routes) == 0 {
		return sends, err
	}
	program := version.program.Load()
	call := buildVerdictCall(source, program, verdict)
	call.Records = sends
	_, _, failure := program.Run(call, &script.Budget{Steps: script.MaxHandlerSteps})
	result := &predictedSends{dataByKey: map[script.Key]string{}, isUncertain: sends.isUncertain || call.HasReadBlock || failure != nil}
	for key, data := range sends.dataByKey {
		end, err := program.FindChannel(key.Channel)
		if err != nil {
			result.isUncertain = true
			continue
		}
		result.dataByKey[script.Key{Channel: string(end.GetAddress()), Name: key.Name}] = data
	}
	return result, nil
}
