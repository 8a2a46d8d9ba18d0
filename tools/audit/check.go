package main

// The judge. Every put has a value of its own, so each read names the write that it saw, and linearizability
// can be decided exactly by Gibbons and Korach's zones. A page of a scan counts as a read of every key, present
// or not, between its bound and its cursor.

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"strconv"
	"strings"
)

const never = math.MaxInt64

type event struct {
	kind, outcome string
	start, end    int64
	attempts      int
	args          []string
	grpc          bool
}

func parse(line string) event {
	f := strings.Fields(line)
	e := event{outcome: f[3], args: f[5:]}
	e.kind, e.grpc = strings.CutPrefix(f[0], "grpc-")
	e.start, _ = strconv.ParseInt(f[1], 10, 64)
	e.end, _ = strconv.ParseInt(f[2], 10, 64)
	e.attempts, _ = strconv.Atoi(f[4])
	return e
}

func (e event) way() string {
	if e.grpc {
		return "grpc "
	}
	return ""
}

// zone is a write with the reads that saw it. If firstEnd < lastStart, the key held that value all the
// time between them. If not, it held it at some moment between them.
type zone struct {
	value, outcome            string
	sent, firstEnd, lastStart int64
	seen                      bool
}

type register struct {
	unborn zone  // absent, before any write
	full   int64 // when a put was first acknowledged
	writes []*zone
	// After an accepted loss, the value that the key was first seen to have gone back to.
	salvaged string
}

type judge struct {
	registers  map[string]*register
	writes     map[[2]string]*zone
	keys       []string
	sent       map[string]int64 // when each key was first sent; until then it is plainly absent
	born       []int64          // the same, in the order of keys
	bars       []event
	claims     claims
	counts     map[string]int
	violations []string
}

func (j *judge) fail(kind string, details ...any) {
	if j.counts["VIOLATION "+kind]++; j.counts["VIOLATION "+kind] <= 10 {
		j.violations = append(j.violations, kind+": "+fmt.Sprintln(details...))
	}
}

func (j *judge) write(e event) {
	key := e.args[0]
	if j.registers[key] == nil {
		j.keys = append(j.keys, key)
		j.register(key)
	}
	if first, known := j.sent[key]; !known || e.start < first {
		j.sent[key] = e.start
	}
	// A write that was open while a loss was accepted may have been made on either side of it.
	last := j.claims.epoch(key, e.end)
	for epoch := j.claims.epoch(key, e.start); epoch < last; epoch++ {
		if e.outcome != refused {
			j.writeTo(inEpoch(key, epoch), e, unknown)
		}
	}
	j.writeTo(inEpoch(key, last), e, e.outcome)
}

func (j *judge) register(name string) *register {
	if j.registers[name] == nil {
		j.registers[name] = &register{full: never}
	}
	return j.registers[name]
}

func (j *judge) writeTo(key string, e event, outcome string) {
	r, z := j.register(key), &zone{e.args[1], outcome, e.start, never, e.start, false}
	if outcome == ok {
		z.firstEnd = e.end
		if z.value != nothing {
			r.full = min(r.full, e.end)
		}
	}
	if j.writes[[2]string{key, z.value}] != nil {
		j.fail("bad record", "written twice", e)
	}
	j.writes[[2]string{key, z.value}], r.writes = z, append(r.writes, z)
}

func (j *judge) read(key, value string, e event) {
	j.counts["reads of one key, by get or scan"]++
	if epoch := j.claims.epoch(key, e.end); epoch != j.claims.epoch(key, e.start) {
		j.counts["reads that spanned an accepted loss, not judged"]++
		return
	} else if epoch > 0 && j.registers[key] != nil {
		if j.readSalvage(key, epoch, value, e) {
			return
		}
		key = inEpoch(key, epoch)
	}
	r, z := j.registers[key], j.writes[[2]string{key, value}]
	if value == nothing {
		if r == nil {
			return
		} else if z == nil || z.outcome == refused || e.end < z.sent {
			z = &r.unborn
		} else if e.start <= r.full {
			j.counts["reads that spanned both a key's insert and its delete, not judged"]++
			return
		}
	}
	switch {
	case z == nil:
		j.fail("never written", key, value, e.kind, e.start)
	case z.outcome == refused:
		j.fail("refused but applied", key, value, e.kind, e.start)
	case e.end < z.sent:
		j.fail("read before written", key, value, e.kind, e.start)
	default:
		z.seen, z.firstEnd, z.lastStart = true, min(z.firstEnd, e.end), max(z.lastStart, e.start)
	}
}

// covered gives the range for which a page answers.
func covered(e event) (from, to string) {
	if cursor := e.args[2]; cursor != nothing && e.kind == "up" {
		return e.args[0], cursor
	} else if cursor != nothing {
		return cursor, e.args[1]
	}
	return e.args[0], e.args[1]
}

func (j *judge) page(e event) {
	from, to := covered(e)
	if from < e.args[0] || to > e.args[1] || from >= to && e.args[2] != nothing {
		j.fail("bad cursor", e)
	}
	rows := map[string]bool{}
	for i := 3; i < len(e.args); i += 2 {
		key := e.args[i]
		if key < from || key >= to {
			j.fail("row out of bounds", key, e.kind, e.start)
		}
		if i > 3 && (rows[key] || (e.args[i-2] < key) != (e.kind == "up")) {
			j.fail("row repeated or out of order", key, e.kind, e.start)
		}
		rows[key] = true
		j.read(key, e.args[i+1], e)
	}
	for i, end := sort.SearchStrings(j.keys, from), sort.SearchStrings(j.keys, to); i < end; i++ {
		if j.born[i] <= e.end && !rows[j.keys[i]] {
			j.read(j.keys[i], nothing, e)
		}
	}
}

func (j *judge) linearize(key string, r *register) {
	var held, touched []*zone
	for _, z := range append(r.writes, &r.unborn) {
		if z.outcome == unknown && z.seen {
			j.counts["unknown writes that were seen"]++
		}
		if z.firstEnd < z.lastStart {
			held = append(held, z)
		} else if z != &r.unborn && z.outcome != refused {
			touched = append(touched, z)
		}
	}
	sort.Slice(held, func(a, b int) bool { return held[a].firstEnd < held[b].firstEnd })
	for i := 1; i < len(held); i++ {
		if held[i].firstEnd < held[i-1].lastStart {
			j.fail("lost or stale", key, *held[i-1], *held[i])
		}
	}
	for _, z := range touched {
		i := sort.Search(len(held), func(i int) bool { return held[i].firstEnd >= z.lastStart }) - 1
		if i >= 0 && z.firstEnd < held[i].lastStart {
			j.fail("lost or stale", key, *held[i], *z)
		}
	}
}

// outage is a time throughout which these machines were down, and all others well.
type outage struct {
	start, end    int64
	down          []string
	before, after []event // the routes found just before it, and just after
	operations    []event
}

// grace is allowed for the machines to go down and for elections.
const grace = 2e6

func (o *outage) hasMajority(list string) bool {
	replicas := strings.Split(list, ",")
	size := len(replicas)
	return 2*len(slices.DeleteFunc(replicas, func(a string) bool { return slices.Contains(o.down, a) })) > size
}

func (o *outage) note(e event) {
	if e.kind == "route" && e.outcome == ok && len(e.args) == 3 {
		if o.start-grace < e.end && e.end < o.start {
			o.before = append(o.before, e)
		} else if o.end < e.end && e.end < o.end+2*grace {
			o.after = append(o.after, e)
		}
	} else if slices.Contains([]string{"put", "get", "up", "down", "by"}, e.kind) && o.start+grace <= e.start && e.end <= o.end {
		o.operations = append(o.operations, e)
	}
}

// during judges an outage by the last map before it. But a slice can move between that map and the outage. So if the
// first map after it has the slice on the other side, it may be served or refused: one of the two, throughout. And
// whatever the maps say, no answer may come from a group that has no majority.
func (j *judge) during(o *outage) {
	slices.Reverse(o.before)
	if !slices.ContainsFunc(o.operations, func(e event) bool { return e.outcome == ok }) && o.down[0] == "none" {
		j.fail("nothing served", o.start, o.end)
	}
	moved := map[[2]int]bool{} // by its two routes, whether a slice is being served
	for _, e := range o.operations {
		if e.kind == "by" {
			if j.counts["in outages, answers whose group was checked"]++; !o.hasMajority(e.args[1]) {
				j.fail("served without a majority", e)
			}
			continue
		}
		// A write with no id gives up at its first "Perhaps", such as a connection that had been dead a while.
		gaveUp := e.kind == "put" && e.outcome == unknown && e.end-e.start < 4e6
		if o.down[0] == "none" { // Every range must serve, so no map is needed.
			if j.claims.hasOutdatedStamp(e, o.start) {
				j.counts["while every range had to serve: a stamp from before a recovery"]++
			} else if j.counts["while every range had to serve: "+e.outcome]++; e.outcome != ok && !gaveUp {
				j.fail("healthy range not served", e.kind, e.outcome, e.start, e.end, e.args[0])
			}
			continue
		}
		// A reverse scan aims just below its upper bound.
		holds := func(r event) bool { return r.args[0] <= e.args[0] && e.args[0] < r.args[1] }
		if e.kind == "down" {
			holds = func(r event) bool { return r.args[0] < e.args[1] && e.args[1] <= r.args[1] }
		}
		was, is := slices.IndexFunc(o.before, holds), slices.IndexFunc(o.after, holds)
		if was < 0 {
			j.counts["in outages, holder not known"]++
			continue
		}
		healthy := o.hasMajority(o.before[was].args[2])
		if slice := [2]int{was, is}; is >= 0 && o.hasMajority(o.after[is].args[2]) != healthy && !gaveUp {
			if _, known := moved[slice]; !known {
				moved[slice] = e.outcome == ok
			}
			if moved[slice] != healthy {
				j.counts["in outages, judged by the later map: "+e.outcome]++
			}
			healthy = moved[slice]
		}
		j.counts[fmt.Sprintf("in outages, %smajority %v: %s", e.way(), healthy, e.outcome)]++
		if healthy && e.outcome != ok && !gaveUp {
			j.fail("healthy range not served", e, o.before[was])
		} else if !healthy && e.outcome == ok {
			j.fail("served without a majority", e.kind, e.start, e.args[:2], o.before[was])
		}
	}
}

// check goes through the record three times: for the claims, for the writes, and then for the reads.
func check(lines func(func(string)), outages []*outage) *judge {
	j := &judge{registers: map[string]*register{}, writes: map[[2]string]*zone{}, counts: map[string]int{}}
	j.sent = map[string]int64{}
	lines(j.claims.note)
	lines(func(line string) {
		if kind, _, _ := strings.Cut(line, " "); kind == "put" || kind == "grpc-put" {
			j.write(parse(line))
		} else if kind == "barred" {
			j.bars = append(j.bars, parse(line))
		}
	})
	sort.Strings(j.keys)
	for _, key := range j.keys {
		j.born = append(j.born, j.sent[key])
	}
	j.counts["keys"] = len(j.keys)
	lines(func(line string) {
		e := parse(line)
		j.counts[e.way()+e.kind+" "+e.outcome]++
		if e.attempts > 1 && (e.kind == "put" || e.grpc && (e.kind == "up" || e.kind == "down")) {
			j.counts[e.way()+e.kind+" "+e.outcome+", after several attempts"]++
		}
		for _, o := range outages {
			o.note(e)
		}
		j.compareWithClaims(e)
		if e.kind == "by" {
			j.counts["by "+e.args[0]]++
		} else if e.kind == "as" {
			j.trespass(e)
		}
		if e.outcome == ok && e.kind == "get" {
			j.read(e.args[0], e.args[1], e)
		} else if e.outcome == ok && (e.kind == "up" || e.kind == "down") {
			j.page(e)
		} else if e.outcome == ok && e.kind == "again" {
			// This is an acknowledgment, even if the first attempts got none.
			if z := j.writes[[2]string{inEpoch(e.args[0], j.claims.epoch(e.args[0], e.end)), e.args[1]}]; z != nil {
				z.firstEnd = min(z.firstEnd, e.end)
			} else {
				j.fail("a retry from before a loss was acknowledged", e)
			}
		}
	})
	for _, o := range outages {
		j.during(o)
	}
	j.judgeStatuses()
	for key, r := range j.registers {
		j.linearize(key, r)
	}
	return j
}
