package script

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"unicode/utf8"

	"go.starlark.net/starlark"

	"pinegate.example/cordon/internal/channel"
)

// Handler names a function that only a verified delivery runs.
type Handler string

// The handlers. Each is also the name of the function that registers it.
const (
	HandlerOfMessage Handler = "on_message"
	HandlerOfVerdict Handler = "on_verdict"
)

const (
	// MaxHandlerSteps bounds one run of a handler. It leaves a transaction the steps to verify the delivery.
	MaxHandlerSteps = MaxSteps / 2
	// DeliveryKeyCount is how many of a transaction's keys a delivery takes besides its handler's.
	DeliveryKeyCount = 2
	// SentEventName is the name of the event that ctx.send emits. Its data is a SentEvent.
	SentEventName = "@sent"
	// sendSteps is the charge for the hashes of a message or a channel.
	sendSteps = 64
)

// SentEvent identifies a message at its source.
type SentEvent struct {
	Channel string `json:"channel"`
	Name    string `json:"name"`
	// ID and Address, which is that of the sending end, are hexadecimal.
	ID      string `json:"id"`
	Address string `json:"address"`
}

// BuildMessageArguments returns the argument of a message's handler.
func BuildMessageArguments(channelName string, id, data []byte) []byte {
	return fmt.Appendf(nil, `{"channel":%s,"id":"%x","data":%s}`, quoteJSON(channelName), id, data)
}

// BuildVerdictArguments returns the argument of a verdict's handler.
func BuildVerdictArguments(channelName, name string, id, data []byte, isAccepted bool) []byte {
	return fmt.Appendf(nil, `{"channel":%s,"id":"%x","data":%s,"name":%s,"accepted":%t}`, quoteJSON(channelName), id, data, quoteJSON(name), isAccepted)
}

func quoteJSON(text string) []byte {
	quoted, _ := json.Marshal(text) // A string always has an encoding.
	return quoted
}

// listMessageFunctions returns the functions that format 3 adds.
func listMessageFunctions() []*function {
	defineRegistration := func(handler Handler) *function {
		return newFunction(string(handler)+"(function)", func(m *machine, a arguments) starlark.Value {
			m.getCompiledProgram().registerHandler(handler, convertValue[*starlark.Function](a[0], "a function of the contract"))
			return starlark.None
		})
	}
	return []*function{
		newFunction("channel(name, signers, key)", declareChannel),
		defineRegistration(HandlerOfMessage),
		defineRegistration(HandlerOfVerdict),
		newFunction("send(channel, name)", func(m *machine, a arguments) starlark.Value {
			key := Key{Channel: checkName("channel", a.getString(0), MaxNameBytes), Name: checkName("name", a.getString(1), channel.MaxNameBytes), IsWritten: true}
			m.chargeMemory(headerBytes)
			m.chargeSteps(len(m.program.Channels))
			return &keyValue{Key: key}
		}),
		newFunction("ctx.send(channel, name, data)", sendMessage),
	}
}

func checkName(parameter, name string, maxBytes int) string {
	if len(name) < 1 || len(name) > maxBytes || !utf8.ValidString(name) {
		failf("%s must be UTF-8 of 1 to %d bytes", parameter, maxBytes)
	}
	return name
}

func (m *machine) getCompiledProgram() *Program {
	if m.call != nil {
		failf("only the top level of a contract can call it")
	}
	return m.program
}

func declareChannel(m *machine, a arguments) starlark.Value {
	program, name := m.getCompiledProgram(), checkName("name", a.getString(0), MaxNameBytes)
	var signers []string
	for signer := range convertValue[*starlark.List](a[1], "a list of company names").Elements() {
		m.chargeSteps(callSteps)
		signers = append(signers, checkName("a signer", arguments{signer}.getString(0), channel.MaxNameBytes))
	}
	m.chargeList(len(a.getString(2)))
	m.chargeSteps(sendSteps + len(program.Channels))
	end, err := channel.Parse(name, signers, a.getString(2))
	if err != nil {
		failf("%v", err)
	}
	if slices.ContainsFunc(program.Channels, func(other *channel.End) bool {
		return other.Name == name || bytes.Equal(other.GetAddress(), end.GetAddress())
	}) {
		failf("the name or the key of channel %s is declared twice", quoteText(name))
	}
	program.Channels = append(program.Channels, end)
	return starlark.None
}

func (p *Program) registerHandler(handler Handler, run *starlark.Function) {
	if p.HasHandler(handler) {
		failf("a contract has only one such handler")
	}
	p.handlers[handler] = entryPoint{run: run}
}

// separateHandlers removes the registered functions from the entry points, so that no client can call them.
func (p *Program) separateHandlers() {
	for _, handler := range [...]Handler{HandlerOfMessage, HandlerOfVerdict} {
		run := p.handlers[handler].run
		if run == nil {
			continue
		}
		if p.handlers[handler] = p.entryPoints[run.Name()]; p.handlers[handler].run != run {
			failAt(run.Position(), "%s needs a global function %s of its own, and %[2]s%s", handler, run.Name(), keysSuffix)
		}
		delete(p.entryPoints, run.Name())
	}
}

// HasHandler reports whether the contract has registered handler.
func (p *Program) HasHandler(handler Handler) bool { return p.handlers[handler].run != nil }

// FindChannel returns the channel that the contract declares under name.
func (p *Program) FindChannel(name string) (*channel.End, error) {
	if index := slices.IndexFunc(p.Channels, func(end *channel.End) bool { return end.Name == name }); index >= 0 {
		return p.Channels[index], nil
	}
	return nil, fmt.Errorf("%s declares no channel %s; add the line that 'cordon channel create' prints", p.fileName, quoteText(name))
}

// CheckChannels returns an error if one of keys is a message on a channel that the contract does not declare.
func (p *Program) CheckChannels(keys []Key) (err error) {
	for index := 0; index < len(keys) && err == nil; index++ {
		if name := keys[index].Channel; name != "" {
			_, err = p.FindChannel(name)
		}
	}
	return err
}

func sendMessage(m *machine, a arguments) starlark.Value {
	key := Key{Channel: checkName("channel", a.getString(1), MaxNameBytes), Name: a.getString(2)}
	index := m.findKey(key)
	switch {
	case index < 0:
		failf("%s%s does not declare send(%s, %s)", m.call.Function, keysSuffix, quoteText(key.Channel), quoteText(key.Name))
	case !m.program.HasHandler(HandlerOfVerdict):
		failf("a contract that sends needs %s, because the destination may reject the message", HandlerOfVerdict)
	}
	data := m.encodeJSON(a[3])
	if len(data) > channel.MaxDataBytes {
		failf("data of %d bytes exceeds %d", len(data), channel.MaxDataBytes)
	}
	// The handler of the verdict must be able to decode the data within its argument, or nothing could be refunded.
	stepsBefore := m.budget.Steps
	if m.decodeJSON(slices.Concat([]byte("["), data, []byte("]"))); stepsBefore-m.budget.Steps > MaxHandlerSteps/2 {
		failf("decoding data takes more than %d steps", MaxHandlerSteps/2)
	}
	if _, isOpen := m.call.Records.GetRecord(index); isOpen {
		panic(newError(KindRefusal, fmt.Sprintf("message %s on channel %s still awaits its verdict", quoteText(key.Name), quoteText(key.Channel))))
	}
	m.chargeSteps(sendSteps)
	event, _ := json.Marshal(m.call.Records.SendMessage(index, key, data)) // It has only strings.
	m.chargeString(len(event))
	m.addEvent(SentEventName, func() []byte { return event })
	return starlark.None
}
