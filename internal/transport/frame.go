package transport

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	frameHeaderBytes = 4
	// fragmentFlag in a header marks the next bytes of the stream of bulk frames.
	fragmentFlag = 1 << 31
	// MaxClientMessageBytes bounds a message from a client: one submission.
	MaxClientMessageBytes = ledger.MaxSubmissionBytes + 64
	// A frame's buffer starts at initialFrameBytes at most, and grows by
	// frameGrowthFactor only when received bytes have filled it.
	initialFrameBytes = 64 << 10
	frameGrowthFactor = 8
)

// errInvalidFrame marks input that no honest peer sends.
var errInvalidFrame = errors.New("invalid frame")

// ErrMessageSize is the error of sending a message without a body, or one that its receiver would refuse as too large.
var ErrMessageSize = errors.New("invalid message size")

// encodeFrame returns message with its length prefix.
func encodeFrame(message *wire.Message, maxBytes int) ([]byte, error) {
	size, err := computeFrameSize(message, maxBytes)
	if err != nil {
		return nil, err
	}
	frame := make([]byte, size)
	return frame, fillFrame(frame, message)
}

// computeFrameSize returns the size of message, which may have at most maxBytes, with its length prefix.
func computeFrameSize(message *wire.Message, maxBytes int) (int, error) {
	size := message.SizeVT()
	if size > maxBytes || message.GetBody() == nil {
		return 0, fmt.Errorf("%w: %T of %d bytes has no body or exceeds %d bytes", ErrMessageSize, message.GetBody(), size, maxBytes)
	}
	return frameHeaderBytes + size, nil
}

// fillFrame encodes message into frame, whose length must be the result of computeFrameSize.
func fillFrame(frame []byte, message *wire.Message) error {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	_, err := message.MarshalToSizedBufferVT(frame[frameHeaderBytes:])
	return err
}

// frameSplitter cuts a byte stream into encoded messages. Each gets a buffer of
// its own, so that a retained message pins nothing else.
type frameSplitter struct {
	maxBytes     int
	header       [frameHeaderBytes]byte
	headerLength int
	partial      []byte
	// bulk splits the content of fragments. It is nil if the peer may send none.
	bulk *frameSplitter
	// fragmentBytes is the rest of the fragment in progress.
	fragmentBytes int
}

// appendMessages consumes data and appends the messages that it completes to messages.
func (s *frameSplitter) appendMessages(messages [][]byte, data []byte) ([][]byte, error) {
	for len(data) > 0 {
		if count := min(s.fragmentBytes, len(data)); count > 0 {
			var err error
			if messages, err = s.bulk.appendMessages(messages, data[:count]); err != nil {
				return messages, err
			}
			s.fragmentBytes, data = s.fragmentBytes-count, data[count:]
			continue
		}
		count := copy(s.header[s.headerLength:], data)
		s.headerLength, data = s.headerLength+count, data[count:]
		if s.headerLength < frameHeaderBytes {
			break
		}
		header := binary.BigEndian.Uint32(s.header[:])
		if header > fragmentFlag && s.bulk != nil {
			s.fragmentBytes, s.headerLength = int(header-fragmentFlag), 0
			continue
		}
		size := int(header)
		if size < 1 || size > s.maxBytes {
			return messages, fmt.Errorf("%w: length %d is outside 1..%d", errInvalidFrame, size, s.maxBytes)
		}
		count = min(size-len(s.partial), len(data))
		if needed := len(s.partial) + count; needed > cap(s.partial) {
			capacity := min(size, max(needed, initialFrameBytes, frameGrowthFactor*cap(s.partial)))
			s.partial = append(make([]byte, 0, capacity), s.partial...)
		}
		s.partial, data = append(s.partial, data[:count]...), data[count:]
		if len(s.partial) == size {
			messages = append(messages, s.partial)
			s.partial, s.headerLength = nil, 0
		}
	}
	return messages, nil
}

var messageDescriptor = (&wire.Message{}).ProtoReflect().Descriptor()

// decodeMessage returns a message that references encoded.
func decodeMessage(sender, receiver ledger.Role, encoded []byte) (*wire.Message, error) {
	message, err := ledger.DecodeMessage(sender, receiver, encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalidFrame, err)
	}
	return message, nil
}
