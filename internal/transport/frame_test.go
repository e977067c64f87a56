package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestDeclaredLengthIsNotAllocated(t *testing.T) {
	splitter := frameSplitter{maxBytes: ledger.MaxMessageBytes}
	_, err := splitter.appendMessages(nil, append(binary.BigEndian.AppendUint32(nil, ledger.MaxMessageBytes), 1))
	if err != nil || cap(splitter.partial) > initialFrameBytes {
		t.Fatalf("one byte of a frame allocated %d bytes, error %v", cap(splitter.partial), err)
	}
}

func TestMessageWithTooManyFieldsIsRefused(t *testing.T) {
	for count, expected := range map[int]error{ledger.MaxMessageFields / 2: nil, ledger.MaxMessageFields: errInvalidFrame} {
		votes := &wire.Votes{BlockHash: make([]byte, 4<<20), Signatures: slices.Repeat([]*wire.Signature{{}}, count)}
		if _, err := decodeMessage(ledger.RoleOrderer, ledger.RoleOrderer, wire.Encode(&wire.Message{Body: &wire.Message_Votes{Votes: votes}})); !errors.Is(err, expected) {
			t.Fatalf("%d signatures: error = %v, expected %v", count, err, expected)
		}
	}
}

// The messages of a stream do not depend on how it is cut, and each has a buffer of exactly its size.
func FuzzFrames(f *testing.F) {
	frame, _ := encodeFrame(&wire.Message{Collection: 7, Body: &wire.Message_Votes{Votes: &wire.Votes{Signatures: []*wire.Signature{{Signer: 1}}}}}, 100)
	f.Add(slices.Concat(frame, frame, frame[:9]), uint8(2))
	f.Add([]byte{0, 0, 0, 1, 0xff, 0, 0, 0, 0}, uint8(0))
	f.Fuzz(func(t *testing.T, stream []byte, chunkBytes uint8) {
		expected, expectedErr := (&frameSplitter{maxBytes: 1 << 10}).appendMessages(nil, stream)
		splitter := frameSplitter{maxBytes: 1 << 10}
		var messages [][]byte
		var err error
		for chunk := range slices.Chunk(stream, int(chunkBytes)+1) {
			if messages, err = splitter.appendMessages(messages, chunk); err != nil {
				break
			}
		}
		if !slices.EqualFunc(messages, expected, bytes.Equal) || (err == nil) != (expectedErr == nil) {
			t.Fatalf("chunks gave %x and %v, expected %x and %v", messages, err, expected, expectedErr)
		}
		for _, encoded := range messages {
			if cap(encoded) != len(encoded) {
				t.Fatalf("message of %d bytes pins %d", len(encoded), cap(encoded))
			}
			wire.ExceedsFieldLimit(&wire.Message{}, encoded, len(encoded)/4)
			if message, err := decodeMessage(ledger.RoleOrderer, ledger.RoleOrderer, encoded); err == nil {
				new(trafficTable).findEntry(encoded).ReceivedMessages++
				if again, err := decodeMessage(ledger.RoleOrderer, ledger.RoleOrderer, wire.Encode(message)); err == nil && !proto.Equal(message, again) {
					t.Fatalf("message %x changes when it is encoded again", encoded)
				}
			}
		}
	})
}

func FuzzIdentity(f *testing.F) {
	authority, err := NewAuthority(bytes.NewReader(make([]byte, 1<<10)), "maker", time.Now())
	if err != nil {
		f.Fatal(err)
	}
	identity, err := authority.IssueClient(bytes.NewReader(make([]byte, 1<<10)), 1, "client", nil, time.Now(), ClientScope{})
	if err != nil {
		f.Fatal(err)
	}
	directory := &ledger.Directory{Companies: []*ledger.Company{{ID: 1, TLSAuthorities: [][]byte{authority.Certificate}}}}
	f.Add(identity.Certificate, identity.PrivateKey)
	f.Fuzz(func(t *testing.T, certificate, privateKey []byte) {
		a, err := newAuthenticator(directory, ledger.NewClientID(1, 0), &wire.TlsIdentity{Certificate: certificate, PrivateKey: privateKey})
		if err == nil && a.certificate.Leaf.Subject.CommonName != "client" {
			t.Fatal("an altered certificate was accepted")
		}
	})
}

func TestTrafficTableHasEveryMessageField(t *testing.T) {
	for index := range messageDescriptor.Fields().Len() {
		if field := messageDescriptor.Fields().Get(index); int(field.Number()) >= len(trafficTable{})-1 {
			t.Errorf("field %s has no entry of its own", field.Name())
		}
	}
}
