package files

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
)

// FrameHeaderBytes is the size of what precedes a frame's payload: the payload's length and its
// checksum, each in 4 little-endian bytes.
const FrameHeaderBytes = 8

// checksumMask keeps a run of zero bytes from being a valid empty frame.
const checksumMask = 0x9e3779b9

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the masked CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) ^ checksumMask }

// AppendFrame appends a frame with payload, which must be shorter than 4 GiB, to buffer.
func AppendFrame(buffer, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, make([]byte, FrameHeaderBytes)...), payload...)
	SealFrame(buffer[start:])
	return buffer
}

// SealFrame fills in the first FrameHeaderBytes of frame. The rest of frame is the payload.
func SealFrame(frame []byte) {
	payload := frame[FrameHeaderBytes:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], ComputeChecksum(payload))
}

// WriteZeroFrame appends to file a frame whose payload is payloadBytes zeros. Only its header takes disk space.
func WriteZeroFrame(file File, payloadBytes uint32) error {
	frame := make([]byte, FrameHeaderBytes+int(payloadBytes))
	SealFrame(frame)
	if err := file.Append(frame[:FrameHeaderBytes]); err != nil {
		return err
	}
	return file.AppendZeros(int64(payloadBytes))
}

// ReadFrame reads the frame at offset, which has exactly the size of buffer, and returns its payload.
func ReadFrame(file File, buffer []byte, offset int64) (payload []byte, err error) {
	if err := file.ReadAt(buffer, offset); err != nil {
		return nil, err
	}
	return DecodeFrame(file, buffer, offset)
}

// DecodeFrame returns the payload of frame, which was read from file at offset.
func DecodeFrame(file File, frame []byte, offset int64) (payload []byte, err error) {
	if len(frame) >= FrameHeaderBytes {
		length, checksum := binary.LittleEndian.Uint32(frame), binary.LittleEndian.Uint32(frame[4:])
		if payload = frame[FrameHeaderBytes:]; int(length) == len(payload) && checksum == ComputeChecksum(payload) {
			return payload, nil
		}
	}
	return nil, NewCorruptionError(file.GetName(), "no valid frame at offset %d", offset)
}

// ScanFrames visits the frames from offset until visit returns false, the file ends or a frame is
// invalid. It returns the end of the last frame visited. Only the caller knows how much of the file
// was synced, and so whether an invalid frame is a torn write or damage. payload is valid during visit.
func ScanFrames(file File, offset int64, visit func(offset int64, payload []byte) bool) (end int64, err error) {
	buffer := make([]byte, FrameHeaderBytes)
	for size, isContinued := file.GetSize(), true; isContinued && offset+FrameHeaderBytes <= size; {
		if err := file.ReadAt(buffer[:FrameHeaderBytes], offset); err != nil {
			return offset, err
		}
		frameBytes := FrameHeaderBytes + int64(binary.LittleEndian.Uint32(buffer))
		if offset+frameBytes > size {
			break
		}
		buffer = slices.Grow(buffer[:0], int(frameBytes))[:frameBytes]
		payload, err := ReadFrame(file, buffer, offset)
		if errors.Is(err, ErrCorrupt) {
			break
		}
		if err != nil {
			return offset, err
		}
		isContinued = visit(offset, payload)
		offset += frameBytes
	}
	return offset, nil
}

// VerifyFrames checks the frames from offset until one reaches minEnd, and returns the end of that one.
func VerifyFrames(file File, offset, minEnd int64) (end int64, err error) {
	if offset >= minEnd {
		return offset, nil
	}
	end, err = ScanFrames(file, offset, func(offset int64, payload []byte) bool {
		return offset+int64(FrameHeaderBytes+len(payload)) < minEnd
	})
	if err == nil && end < minEnd {
		err = NewCorruptionError(file.GetName(), "no valid frame at offset %d", end)
	}
	return end, err
}

// salvageReadBytes is how much of a segment an unreadable sector costs.
const salvageReadBytes = 16 << 10

// ReadDamagedRange ignores read errors. The frames in an unreadable part fail their checksums.
func ReadDamagedRange(file File, offset, length int64) []byte {
	content := make([]byte, length)
	for part := range slices.Chunk(content, salvageReadBytes) {
		_ = file.ReadAt(part, offset)
		offset += salvageReadBytes
	}
	return content
}
