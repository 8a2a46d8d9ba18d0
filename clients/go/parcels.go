package rightlink

import (
	"context"
	"slices"
	"time"
)

// Whereabouts are a parcel's scans at all depots.
type Whereabouts struct {
	// Scans has the oldest first.
	Scans []Record
	// Gap says why some may be missing. If it is empty, none is that was acknowledged before the call, or before its staleness.
	Gap string
	// With a gap, all that was written before CompleteUntil is there, unless that is zero.
	CompleteUntil time.Time
	// If the call allowed any, no scan is missing that was acknowledged longer than Staleness before it. It is negative if that
	// is unknown.
	Staleness time.Duration
}

// Where looks a parcel up in the cluster's parcel index. It waits up to the timeout for an answer that lacks nothing, and then
// returns what it has, with a gap.
func (c *Client) Where(ctx context.Context, parcel string) (Whereabouts, error) {
	found, err := c.WhereMany(ctx, []string{parcel}, 0)
	if err != nil {
		return Whereabouts{}, err
	}
	return found[0], nil
}

// WhereMany looks up many parcels side by side, and returns their answers in the same order. Those may lack the scans of the
// last maxStaleness. Allowing some is cheaper, and needs no other range to be up.
func (c *Client) WhereMany(ctx context.Context, parcels []string, maxStaleness time.Duration) ([]Whereabouts, error) {
	request := c.request("where").duration(maxStaleness)
	for _, parcel := range parcels {
		request.text(parcel)
	}
	answer, err := c.read(ctx, request)
	if err != nil {
		return nil, err
	}
	return list(&answer, func(f *fields) Whereabouts {
		found := Whereabouts{Scans: slices.Collect(f.rows()), Gap: f.text(), CompleteUntil: f.time()}
		if millis := f.number(); millis != absentNumber {
			found.Staleness = time.Duration(millis) * time.Millisecond
		} else if found.Gap != "" {
			found.Staleness = -1
		}
		return found
	}), nil
}
