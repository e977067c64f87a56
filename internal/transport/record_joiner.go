package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
)

// recordJoiner is the net.Conn beneath a client's TLS connection. Package tls writes each
// record of 16 KiB separately; a recordJoiner sends the records of one write with one system call.
type recordJoiner struct {
	*net.TCPConn

	// mutex orders the writer's records and the key updates and alerts that the reader sends.
	mutex     sync.Mutex
	isJoining bool
	records   []byte
}

// Write implements net.Conn.
func (j *recordJoiner) Write(record []byte) (int, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !j.isJoining {
		return j.TCPConn.Write(record)
	}
	j.records = append(j.records, record...)
	return len(record), nil
}

// writeJoined writes plaintext to conn, which must lie above j. Call it from one goroutine at a time.
func (j *recordJoiner) writeJoined(conn *tls.Conn, plaintext []byte) error {
	for chunk := range slices.Chunk(plaintext, writeChunkBytes) {
		j.mutex.Lock()
		j.isJoining = true
		j.mutex.Unlock()
		_, err := conn.Write(chunk)
		if err := errors.Join(err, j.flushRecords()); err != nil {
			return err
		}
	}
	return nil
}

func (j *recordJoiner) flushRecords() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	_, err := j.TCPConn.Write(j.records)
	j.records, j.isJoining = j.records[:0], false
	return err
}
