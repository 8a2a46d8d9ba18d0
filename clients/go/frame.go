package rightlink

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"
)

// The encoding is described in crates/sidecar/src/frame.rs.
const (
	lengthBytes, numberBytes   = 4, 8
	absentLength, absentNumber = math.MaxUint32, math.MaxUint64
	maxFrameBytes              = 1 << 30
)

// A message is a request that is being written.
type message struct {
	frame      []byte
	deadlineAt int
	// Why it must not be sent.
	problem string
}

func newMessage(name string) *message {
	return (&message{frame: make([]byte, lengthBytes+numberBytes, 256)}).text(name)
}

func (m *message) clone() *message {
	return &message{slices.Clone(m.frame), m.deadlineAt, m.problem}
}

func (m *message) leaveRoomForDeadline() *message {
	m.deadlineAt = len(m.frame)
	return m.number(0)
}

func (m *message) setDeadline(deadline time.Time) {
	binary.LittleEndian.PutUint64(m.frame[m.deadlineAt:], micros(deadline))
}

func (m *message) finish(id uint64) []byte {
	binary.LittleEndian.PutUint32(m.frame, uint32(len(m.frame)-lengthBytes))
	binary.LittleEndian.PutUint64(m.frame[lengthBytes:], id)
	return m.frame
}

// require keeps the message from being sent unless the condition holds.
func (m *message) require(holds bool, problem string) *message {
	if !holds {
		m.problem = problem
	}
	return m
}

func (m *message) number(number uint64) *message {
	m.frame = binary.LittleEndian.AppendUint64(m.frame, number)
	return m
}

func (m *message) flag(isSet bool) *message {
	if isSet {
		return m.number(1)
	}
	return m.number(0)
}

func (m *message) duration(span time.Duration) *message {
	return m.require(span >= 0, "a duration is negative").number(uint64((span + time.Microsecond - 1).Microseconds()))
}

// optionalTime takes the zero time for none.
func (m *message) optionalTime(when time.Time) *message {
	if when.IsZero() {
		return m.number(absentNumber)
	}
	return m.number(micros(when))
}

func (m *message) length(length uint32) *message {
	m.frame = binary.LittleEndian.AppendUint32(m.frame, length)
	return m
}

func (m *message) bytes(bytes []byte) *message {
	m.frame = append(m.length(uint32(len(bytes))).frame, bytes...)
	return m
}

func (m *message) text(text string) *message {
	m.frame = append(m.length(uint32(len(text))).frame, text...)
	return m
}

// optionalBytes takes nil for none.
func (m *message) optionalBytes(bytes []byte) *message {
	if bytes == nil {
		return m.length(absentLength)
	}
	return m.bytes(bytes)
}

// optionalText takes the empty string for none.
func (m *message) optionalText(text string) *message {
	if text == "" {
		return m.length(absentLength)
	}
	return m.text(text)
}

func (m *message) key(key Key) *message {
	return m.require(key != nil, "a key is nil").requireFit(key).bytes(key)
}

func (m *message) keyRange(keys Range) *message {
	return m.requireFit(keys.Start).requireFit(keys.End).bytes(keys.Start).optionalBytes(keys.End)
}

func (m *message) requireFit(key Key) *message {
	return m.require(!slices.Equal(key, unfit), "NewKey was given a time before 1970 or no parcel. The end of a range is made by Bound")
}

// The fields are what is left to read of a reply.
type fields []byte

// take leaves no spare capacity, so that appending to one value cannot overwrite the next.
func (f *fields) take(length int) []byte {
	taken := (*f)[:length:length]
	*f = (*f)[length:]
	return taken
}

func (f *fields) number() uint64 {
	return binary.LittleEndian.Uint64(f.take(numberBytes))
}

// time returns the zero time if the field is absent.
func (f *fields) time() time.Time {
	if micros := f.number(); micros != absentNumber {
		return timeOf(micros)
	}
	return time.Time{}
}

// bytes returns nil if the field is absent.
func (f *fields) bytes() []byte {
	if length := binary.LittleEndian.Uint32(f.take(lengthBytes)); length != absentLength {
		return f.take(int(length))
	}
	return nil
}

func (f *fields) text() string {
	return string(f.bytes())
}

func (f *fields) key() Key {
	return f.bytes()
}

func (f *fields) keyRange() Range {
	return Range{f.key(), f.key()}
}

func (f *fields) rows() iter.Seq[Record] {
	packed := fields(f.bytes())
	return func(yield func(Record) bool) {
		for len(packed) > 0 {
			keyBytes, valueBytes := binary.LittleEndian.Uint16(packed.take(2)), binary.LittleEndian.Uint32(packed.take(4))
			if !yield(Record{packed.take(int(keyBytes)), packed.take(int(valueBytes))}) {
				return
			}
		}
	}
}

func list[T any](f *fields, read func(*fields) T) []T {
	items := make([]T, f.number())
	for place := range items {
		items[place] = read(f)
	}
	return items
}
