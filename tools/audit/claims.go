package main

// What the operator's commands said, and how it is held against the record. These lines carry it:
//
//	loss      START END ok 0 FROM TO   a recovery that ran in this time named this range as one that may have lost writes
//	unserved  START END ok 0 FROM TO   a command said that this range was not being served
//	status    START END well|unwell 0  whether `status` said "All is well"
//
// Each loss begins a new *epoch* for the keys in its range. A key begins an epoch with any one value that it had
// before, or with none, and must be linearizable from there on. All other keys are allowed nothing.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

type claims struct {
	losses, unserved, statuses []event
	failedLookups              []event
}

func (c *claims) note(line string) {
	switch kind, _, _ := strings.Cut(line, " "); kind {
	case "loss":
		c.losses = append(c.losses, parse(line))
	case "unserved":
		c.unserved = append(c.unserved, parse(line))
	case "status":
		c.statuses = append(c.statuses, parse(line))
	}
}

func (e event) names(key string) bool { return e.args[0] <= key && key < e.args[1] }

// epoch counts the losses that had named this key by then.
func (c *claims) epoch(key string, at int64) (n int) {
	for i := range c.losses {
		if loss := &c.losses[i]; loss.start <= at && loss.names(key) {
			n++
		}
	}
	return n
}

// hasOutdatedStamp says whether e is a write that was rightly answered ABORTED: a recovery had begun by then, and the
// write's stamp was fetched before that recovery was over, and before the time from which every range had to serve.
func (c *claims) hasOutdatedStamp(e event, servingSince int64) bool {
	if e.kind != "put" || len(e.args) < 3 {
		return false
	}
	stamped := must(strconv.ParseInt(e.args[2], 10, 64))
	return slices.ContainsFunc(c.losses, func(loss event) bool { return loss.start <= e.end && stamped < min(loss.end, servingSince) })
}

// inEpoch names the register that holds one epoch of a key's history.
func inEpoch(key string, epoch int) string {
	if epoch == 0 {
		return key
	}
	return fmt.Sprint(key, "@", epoch)
}

// readSalvage judges a read if it saw what the key began its epoch with, and says whether it did.
func (j *judge) readSalvage(key string, epoch int, value string, e event) bool {
	r := j.register(inEpoch(key, epoch))
	if z := j.writes[[2]string{inEpoch(key, epoch), value}]; z != nil && (value != nothing || z.outcome != refused && z.sent <= e.end) {
		return false
	}
	had := value == nothing
	for earlier := range epoch {
		z := j.writes[[2]string{inEpoch(key, earlier), value}]
		had = had || z != nil && z.outcome != refused
	}
	if !had {
		return false
	}
	if r.salvaged == "" {
		r.salvaged = value
		j.counts["keys read after an accepted loss"]++
	} else if r.salvaged != value {
		j.fail("went back twice", key, r.salvaged, value, e.kind, e.start)
	}
	r.unborn.lastStart = max(r.unborn.lastStart, e.start)
	return true
}

func (j *judge) compareWithClaims(e event) {
	if e.kind == "get" && e.outcome != ok {
		j.claims.failedLookups = append(j.claims.failedLookups, e)
	} else if (e.kind == "get" || e.kind == "put") && e.outcome == ok {
		for _, u := range j.claims.unserved {
			if u.start <= e.start && e.end <= u.end && u.names(e.args[0]) {
				j.fail("a range that was serving was given up", e, u)
			}
		}
	}
}

// judgeStatuses finds each "All is well" that came while lookups failed, both just before it and just after.
// A lookup counts as failing from its end, or once it has waited for a second.
func (j *judge) judgeStatuses() {
	for _, s := range j.claims.statuses {
		before := slices.ContainsFunc(j.claims.failedLookups, func(e event) bool { return min(e.end, e.start+1e6) < s.start && e.end > s.start-1.5e6 })
		after := slices.ContainsFunc(j.claims.failedLookups, func(e event) bool { return e.start > s.end && e.start < s.end+2e6 })
		if before && after {
			if j.counts["status while lookups failed: "+s.outcome]++; s.outcome == "well" {
				j.fail("all is well, while lookups fail", s.start, s.end)
			}
		}
	}
}
