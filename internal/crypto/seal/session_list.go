package seal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// SessionBytes is the size of the range of a SessionList that one session encrypts.
const SessionBytes = 16 << 10

const (
	// requestSegmentBytes is the plaintext of a request segment whose ciphertext fills a session's range.
	requestSegmentBytes = SessionBytes - Overhead
	// replySegmentOverhead is the size of a reply segment's nonce and tag.
	replySegmentOverhead = nonceSize + Overhead
	positionSize         = 8
)

// SessionList encrypts one request and its replies, so that no session's keys disclose more than
// SessionBytes of them. The request's ciphertext and then the replies' reservations form one range of
// offsets, and session i encrypts the segments that lie between offsets i*SessionBytes and (i+1)*SessionBytes.
type SessionList []*Session

// Reservation is the range of offsets of one reply in a SessionList.
type Reservation struct {
	Start, End int
}

// ComputeRequestSize returns the size of the ciphertext of a request with plaintextSize bytes.
func ComputeRequestSize(plaintextSize int) int {
	return plaintextSize + Overhead*((plaintextSize+requestSegmentBytes-1)/requestSegmentBytes)
}

// SealRequest encrypts plaintext, for whose ComputeRequestSize the list must have enough sessions. In each
// session, counter must seal only this request. The caller authenticates the length of the result.
// The result is valid until the next use of buffer.
func (l SessionList) SealRequest(buffer *RequestBuffer, counter uint64, plaintext, additionalData []byte) []byte {
	nonce, ciphertext := buffer.prepareOutput(counter, ComputeRequestSize(len(plaintext)))
	for index := 0; len(plaintext) > 0; index++ {
		size := min(len(plaintext), requestSegmentBytes)
		ciphertext = l[index].requestCipher.Seal(ciphertext, nonce, plaintext[:size], additionalData)
		plaintext = plaintext[size:]
	}
	return ciphertext
}

// RequestBuffer holds the memory in which SealRequest and OpenRequest work. The zero value is ready for use.
type RequestBuffer struct {
	nonce  [nonceSize]byte
	output []byte
}

// prepareOutput returns the nonce of counter and an empty slice with at least the given capacity.
func (b *RequestBuffer) prepareOutput(counter uint64, capacity int) (nonce, output []byte) {
	binary.BigEndian.PutUint64(b.nonce[nonceSize-8:], counter)
	b.output = slices.Grow(b.output, capacity)
	return b.nonce[:], b.output
}

// OpenRequest reverses SealRequest. It does not modify ciphertext. The result is valid until the next use of buffer.
func (l SessionList) OpenRequest(buffer *RequestBuffer, counter uint64, ciphertext, additionalData []byte) ([]byte, error) {
	if len(ciphertext) < Overhead || len(ciphertext) > len(l)*SessionBytes {
		return nil, fmt.Errorf("request of %d bytes does not fit %d sessions", len(ciphertext), len(l))
	}
	nonce, plaintext := buffer.prepareOutput(counter, len(ciphertext))
	for index := 0; len(ciphertext) > 0; index++ {
		size := min(len(ciphertext), SessionBytes)
		if l[index].requestCipher == nil {
			return nil, fmt.Errorf("session %d of the request has no keys", index)
		}
		var err error
		if plaintext, err = l[index].requestCipher.Open(plaintext, nonce, ciphertext[:size], additionalData); err != nil {
			return nil, fmt.Errorf("open segment %d of the request with counter %d: %w", index, counter, err)
		}
		ciphertext = ciphertext[size:]
	}
	return plaintext, nil
}

// locateSegment returns the session and the largest plaintext size of the reply segment at r.Start. The last
// session of a reservation takes all remainingBytes, since the ID and the padding follow the reserved result.
func (l SessionList) locateSegment(r Reservation, remainingBytes int) (session *Session, size int) {
	index := min(r.Start/SessionBytes, len(l)-1)
	if end := (index + 1) * SessionBytes; end < r.End && index < len(l)-1 {
		return l[index], min(end-r.Start, remainingBytes)
	}
	return l[index], remainingBytes
}

// ReplyBuffer holds the memory in which SealReply works. The zero value is ready for use.
type ReplyBuffer struct {
	position           [positionSize]byte
	padded, ciphertext []byte
}

// SealReply pads plaintext to a size class and encrypts it deterministically. position is the log position of
// the reply. Sealing different plaintexts for one position shows only which of their segments are equal.
// The result is valid until the next use of buffer.
func (l SessionList) SealReply(buffer *ReplyBuffer, reservation Reservation, position uint64, plaintext []byte) []byte {
	binary.BigEndian.PutUint64(buffer.position[:], position)
	buffer.padded = appendPadded(buffer.padded[:0], plaintext)
	ciphertext := buffer.ciphertext[:0]
	for padded := buffer.padded; len(padded) > 0; {
		session, size := l.locateSegment(reservation, len(padded))
		start := len(ciphertext)
		ciphertext = slices.Grow(ciphertext, size+replySegmentOverhead)[:start+nonceSize]
		nonce := ciphertext[start:]
		session.nonces.deriveNonce(nonce, buffer.position[:], padded[:size])
		ciphertext = session.replyCipher.Seal(ciphertext, nonce, padded[:size], buffer.position[:])
		padded, reservation.Start = padded[size:], reservation.Start+size
	}
	buffer.ciphertext = ciphertext
	return ciphertext
}

// OpenReply reverses SealReply. It does not modify ciphertext. The caller authenticates the plaintext as a whole.
func (l SessionList) OpenReply(reservation Reservation, position uint64, ciphertext []byte) ([]byte, error) {
	padded, err := l.decryptReply(reservation, position, ciphertext)
	if err == nil {
		padded, err = removePadding(padded)
	}
	if err != nil {
		return nil, fmt.Errorf("open reply at position %d: %w", position, err)
	}
	return padded, nil
}

func (l SessionList) decryptReply(reservation Reservation, position uint64, ciphertext []byte) (padded []byte, err error) {
	buffer := binary.BigEndian.AppendUint64(make([]byte, 0, positionSize+len(ciphertext)), position)
	additionalData, padded := buffer[:positionSize:positionSize], buffer[positionSize:]
	for len(ciphertext) > 0 {
		if len(ciphertext) <= replySegmentOverhead {
			return nil, errors.New("the last segment is truncated")
		}
		session, size := l.locateSegment(reservation, len(ciphertext)-replySegmentOverhead)
		end := size + replySegmentOverhead
		if padded, err = session.replyCipher.Open(padded, ciphertext[:nonceSize], ciphertext[nonceSize:end], additionalData); err != nil {
			return nil, err
		}
		ciphertext, reservation.Start = ciphertext[end:], reservation.Start+size
	}
	return padded, nil
}
