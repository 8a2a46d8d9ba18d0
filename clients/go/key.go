package rightlink

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"
	"unicode/utf8"
)

const depotBytes, prefixBytes = 4, 12

// A Key is any bytes. That of a parcel scan is a depot, a time and a parcel, so such keys sort as those fields do.
type Key []byte

// unfit stands for a key that NewKey could not make. Nil would be taken for an open end of a range. This is longer than any key or
// bound may be, so even what is made from it is refused.
var unfit = bytes.Repeat([]byte("unfit key "), 200)

// NewKey returns the key of a scan, whose time counts in microseconds. If the time is before 1970 or the parcel is empty, it
// returns a key that every call refuses. For the end of a range, see [Bound].
func NewKey(depot uint32, when time.Time, parcel string) Key {
	if when.Unix() < 0 || parcel == "" {
		return bytes.Clone(unfit)
	}
	key := binary.BigEndian.AppendUint32(make(Key, 0, prefixBytes+len(parcel)), depot)
	return append(binary.BigEndian.AppendUint64(key, micros(when)), parcel...)
}

// Bound returns the bound that lies just before the depot's scans of this time and later.
func Bound(depot uint32, when time.Time) Key {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, depot), micros(when))
}

// Fields returns what [NewKey] was given. It returns false if the key is too short for a scan's, or is text.
func (k Key) Fields() (depot uint32, when time.Time, parcel string, isScan bool) {
	if len(k) <= prefixBytes || k.isText() {
		return 0, time.Time{}, "", false
	}
	return binary.BigEndian.Uint32(k), timeOf(binary.BigEndian.Uint64(k[depotBytes:])), string(k[prefixBytes:]), true
}

// isText reports whether the depot and the time are UTF-8, with no control character in the first five bytes.
func (k Key) isText() bool {
	for _, b := range k[:depotBytes+1] {
		if b < ' ' {
			return false
		}
	}
	for rest := k[:prefixBytes]; utf8.FullRune(rest); {
		character, size := utf8.DecodeRune(rest)
		if character == utf8.RuneError && size == 1 {
			return false
		}
		rest = rest[size:]
	}
	return true
}

// String shows the key to a person, as DEPOT/TIME/PARCEL or in quotes.
func (k Key) String() string {
	if depot, when, parcel, isScan := k.Fields(); isScan {
		return fmt.Sprintf("%d/%s/%s", depot, when.Format(time.RFC3339Nano), parcel)
	}
	return fmt.Sprintf("%q", []byte(k))
}

// A Range is the keys from Start up to but not including End. A nil End is the end of the table, so the zero value has all keys.
type Range struct {
	Start, End Key
}

// Depot returns the range of a depot's keys.
func Depot(depot uint32) Range {
	end := binary.BigEndian.AppendUint32(nil, depot+1)
	if depot == math.MaxUint32 {
		end = binary.BigEndian.AppendUint64(nil, math.MaxUint64)
	}
	return Range{binary.BigEndian.AppendUint32(nil, depot), end}
}

// Contains reports whether the key is in the range.
func (r Range) Contains(key Key) bool {
	return bytes.Compare(r.Start, key) <= 0 && (r.End == nil || bytes.Compare(key, r.End) < 0)
}

// micros takes a time before 1970 for the beginning of that year, and one beyond 63 bits for the last that fits.
func micros(when time.Time) uint64 {
	switch {
	case when.Unix() < 0:
		return 0
	case when.Unix() >= math.MaxInt64/1_000_000:
		return math.MaxInt64
	}
	return uint64(when.UnixMicro())
}

func timeOf(micros uint64) time.Time {
	return time.Unix(int64(micros/1_000_000), int64(micros%1_000_000*1000)).UTC()
}
