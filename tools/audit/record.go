package main

// The load, and its record. Each line is
//
//	KIND START END OUTCOME ATTEMPTS ARGUMENTS...
//
// where KIND begins with "grpc-" if it went that way, and
// with times in microseconds since 1970 by one monotonic clock, keys in hex, and "-" for nothing:
//
//	put, again  KEY VALUE   (a delete is a put of "-"; "again" is a late copy of an earlier put)
//	put         KEY VALUE STAMPED   (one that was answered ABORTED, with the time at which its stamp was fetched)
//	get         KEY VALUE
//	up, down    FROM TO CURSOR [KEY VALUE]...   (one page of a scan)
//	route       FROM TO REPLICA,...
//	by          ROLE REPLICA,...   (who served the operation that began at START)
//
// Whoever injects the faults may add the lines that claims.go describes.

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand"
	"net"
	"path/filepath"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const nothing = "-"

type recorder struct {
	machines      []string
	first, depots int
	sabotage      bool
	identity      *tls.Config
	intruders     []string // directories of certificates
	began         time.Time
	stop          atomic.Bool

	mu   sync.Mutex
	out  *bufio.Writer
	keys []string    // every fresh key, from just before its first attempt
	maps [][]message // each surveyor's last whole set of routes
}

func (r *recorder) now() int64 { return r.began.UnixMicro() + time.Since(r.began).Microseconds() }

func (r *recorder) key(depot int, micros int64, parcel string) string {
	b := append(binary.BigEndian.AppendUint32(nil, uint32(r.first+depot)), padding...)
	return string(binary.BigEndian.AppendUint64(b, uint64(micros))) + lengthen(parcel)
}

func show(key string) string { return hex.EncodeToString([]byte(abridge(key))) }

type lateCopy struct {
	due        time.Time
	key, value string
	body       proto
}

type worker struct {
	*recorder
	client
	name            int
	session, number uint64
	lag             uint64 // how far settled_below trails
	mine            []string
	late            []lateCopy
}

func (r *recorder) worker(name int) *worker {
	w := &worker{recorder: r, name: name, session: rand.Uint64(), lag: uint64(name % 2 * 200)}
	w.client = client{machines: r.machines, conns: map[string]net.Conn{}, patience: 1500 * time.Millisecond, tls: r.identity}
	if w.grpc = name/4%2 == 1; w.grpc {
		w.patience = fullPatience
	}
	if name%4 == 3 {
		w.patience = 4 * time.Millisecond // so that attempts overlap even on a good day
	}
	return w
}

// note records something that has just ended.
func (w *worker) note(kind string, start int64, outcome string, attempts int, arguments ...string) {
	end := w.now()
	if w.grpc {
		kind = "grpc-" + kind
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	fmt.Fprintln(w.out, kind, start, end, outcome, attempts, strings.Join(arguments, " "))
}

// do sends one request and records it, with the arguments that describe gives.
func (w *worker) do(kind string, body proto, repeatable bool, describe func(message) []string) string {
	start := w.now()
	reply, outcome, attempts := w.call(body, repeatable)
	w.note(kind, start, outcome, attempts, describe(reply)...)
	if w.servedBy != nil && kind != "route" && kind != "again" {
		w.note("by", start, outcome, attempts, w.servedBy...)
	}
	return outcome
}

// aim sends half of all reads to a follower of the group that was last seen to hold the key, or what is just below it.
func (w *worker) aim(key string, below bool) {
	if rand.Intn(2) == 0 || len(key) < 4 {
		return
	}
	w.mu.Lock()
	routes := w.maps[min((int(binary.BigEndian.Uint32([]byte(key)))-w.first)/4, len(w.maps)-1)]
	w.mu.Unlock()
	past := sort.Search(len(routes), func(i int) bool {
		from := routes[i].sub(1).str(1)
		return from > key || below && from == key
	})
	if past > 0 {
		w.spread = routes[past-1]
	}
}

func (w *worker) writeID() proto {
	w.number++
	id := proto{}.fixed(1, w.session).num(2, w.number).num(3, w.stamp).num(4, w.number-min(w.lag, w.number-1))
	return proto{}.str(reqWriteID, string(id))
}

func (w *worker) write(key string, remove bool) string {
	id, value, op := w.writeID(), nothing, proto{}.str(reqDelete, key)
	if !remove {
		value = fmt.Sprintf("%d.%d", w.name, w.number)
		op = proto{}.str(reqPut, string(proto{}.str(1, key).str(2, inflate(value))))
	}
	if rand.Intn(10) == 0 {
		id = nil
	}
	stamped := w.stamped.UnixMicro()
	outcome := w.do("put", append(id, op...), id != nil, func(message) []string {
		if w.stamped.IsZero() {
			return []string{show(key), value, fmt.Sprint(stamped)}
		}
		return []string{show(key), value}
	})
	if id != nil && outcome != refused && rand.Intn(8) == 0 {
		// To the store this is an attempt that the network held up for as long as half a minute.
		due := time.Now().Add(time.Duration(rand.Intn(30000)>>rand.Intn(8)) * time.Millisecond)
		if w.sabotage {
			id = nil
		}
		w.late = append(w.late, lateCopy{due, key, value, append(id, op...)})
	}
	return outcome
}

func (w *worker) sendLateCopy() {
	for i, c := range w.late {
		if time.Now().After(c.due) {
			w.late = append(w.late[:i], w.late[i+1:]...)
			w.do("again", c.body, false, func(message) []string { return []string{show(c.key), c.value} })
			w.get(c.key)
			return
		}
	}
}

func (w *worker) get(key string) string {
	w.aim(key, false)
	return w.do("get", proto{}.str(reqGet, key), true, func(m message) []string {
		if v := m.sub(resValue); v.has(1) {
			return []string{show(key), deflate(v.str(1))}
		}
		return []string{show(key), nothing}
	})
}

// scan reads at most this many pages, asking again for any that fails, and says whether it reached the end.
func (w *worker) scan(from, to string, reverse bool, rows, pages int) bool {
	for ; pages > 0; pages-- {
		kind, scan, bound := "up", proto{}.str(1, from).str(2, to).num(4, uint64(rows)), &from
		if reverse {
			kind, scan, bound = "down", scan.num(3, 1), &to
		}
		var page message
		w.aim(*bound, reverse)
		outcome := w.do(kind, proto{}.str(reqScan, string(scan)), true, func(m message) []string {
			page = m.sub(resPage)
			words := []string{show(from), show(to), nothing}
			if page.has(2) {
				words[2] = show(page.str(2))
			}
			for b := []byte(page.str(1)); len(b) > 0; {
				k := 6 + int(binary.LittleEndian.Uint16(b))
				v := k + int(binary.LittleEndian.Uint32(b[2:]))
				words, b = append(words, show(string(b[6:k])), deflate(string(b[k:v]))), b[v:]
			}
			return words
		})
		if outcome == ok && !page.has(2) {
			return true
		} else if outcome == ok {
			*bound = page.str(2)
		}
	}
	return false
}

// known picks a key that some worker has written or is writing: mostly one of the very latest.
func (w *worker) known() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.keys[len(w.keys)-1-rand.Intn(min(len(w.keys), []int{8, 200, 5000, 1 << 30}[rand.Intn(4)]))]
}

func (w *worker) step() {
	depot := rand.Intn(1 + rand.Intn(w.depots))
	// A contended key lasts ten seconds, and lies among the fresh keys, where leaves split and move.
	hot := w.key(depot%4, w.now()/10e6*10e6, "hot")
	if time.Since(w.stamped) > time.Minute {
		w.call(proto{}.str(reqLocate, hot), true)
		return
	}
	if w.sendLateCopy(); w.stamped.IsZero() {
		return
	}
	switch n := rand.Intn(100); {
	case n < 28 || len(w.mine) == 0:
		key := w.key(depot, w.now()-rand.Int63n(50000), fmt.Sprint(w.name, ".", w.number))
		w.mu.Lock()
		w.keys = append(w.keys, key)
		w.mu.Unlock()
		if w.write(key, false) == ok {
			w.mine = append(w.mine, key)
		}
	case n < 36: // Overwrite or delete. The checker needs each key to be deleted at most once.
		i := len(w.mine) - 1 - rand.Intn(min(len(w.mine), 10<<rand.Intn(8)))
		if w.write(w.mine[i], n < 31); n < 31 {
			w.mine = append(w.mine[:i], w.mine[i+1:]...)
		}
	case n < 46:
		w.write(hot, false)
	case n < 60:
		w.get(hot)
	case n < 85:
		w.get(w.known())
	case n < 93:
		w.browse(w.known(), w.key(w.depots, 0, ""), false)
	case n < 96:
		w.browse(w.key(0, 0, ""), w.known(), true)
	default:
		w.browse(w.key(depot, 0, ""), w.key(depot+1, 0, ""), true)
	}
}

func (w *worker) browse(from, to string, reverse bool) {
	if !w.grpc {
		w.scan(from, to, reverse, 1+rand.Intn(20), 1+rand.Intn(3))
	} else if rand.Intn(50) == 0 {
		w.stream(from, to, reverse, 1+rand.Intn(4000)) // long enough to cross groups
	} else {
		w.stream(from, to, reverse, 1+rand.Intn(40))
	}
}

// survey records which machines hold each range, so that the checker knows whom an outage should hit.
func (w *worker) survey(first, end int) {
	var routes []message
	outcome := refused
	for from, more := w.key(first, 0, ""), true; more && !w.stop.Load(); {
		outcome = w.do("route", proto{}.str(reqLocate, from), true, func(m message) []string {
			route := m.sub(resRoute)
			routes = append(routes, route)
			at, to := from, route.sub(1).str(2)
			if to == "" && route.has(1) && !m.has(resFailure) {
				to = w.key(end, 0, "")
			}
			from, more = to, at < to && to < w.key(end, 0, "")
			return []string{show(at), show(max(at, to)), strings.Join(route.strs[4], ",")}
		})
	}
	if outcome == ok && !w.stop.Load() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.maps[first/4] = routes
	}
}

func (r *recorder) run(clients int, pause time.Duration) (readBack bool) {
	var all sync.WaitGroup
	r.maps = make([][]message, (r.depots+3)/4)
	repeat := func(step func(), pause time.Duration) {
		defer all.Done()
		for !r.stop.Load() {
			step()
			time.Sleep(time.Duration(rand.Int63n(2*int64(pause) + 1)))
		}
	}
	for first := 0; first < r.depots; first += 4 {
		w := r.worker(0)
		all.Add(1)
		go repeat(func() { w.survey(first, min(first+4, r.depots)) }, 100*time.Millisecond)
	}
	all.Add(clients)
	for i := 1; i <= clients; i++ {
		go repeat(r.worker(i).step, pause)
	}
	for i, dir := range r.intruders {
		w := r.worker(clients + 1 + i)
		w.tls, w.grpc = credentials(dir), false
		all.Add(1)
		go repeat(func() { w.intrude(filepath.Base(dir)) }, pause)
	}
	all.Wait()
	w, from, to := r.worker(0), r.key(0, 0, ""), r.key(r.depots, 0, "")
	if clients > 0 {
		r.worker(4).stream(from, to, false, 0)
	}
	return w.scan(from, to, false, 0, 1e5) && w.scan(from, to, true, 0, 1e5)
}
