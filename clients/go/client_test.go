package rightlink

// These need the cluster that tests/clients/test_libraries.py starts.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

var (
	ctx     = context.Background()
	noon    = time.Date(2027, 1, 1, 12, 0, 0, 1000, time.UTC)
	address = os.Getenv("RIGHTLINK_CLUSTER")
)

func connect(t *testing.T) *Client {
	if address == "" {
		t.Skip("RIGHTLINK_CLUSTER is not set")
	}
	t.Parallel()
	client := must(Connect(ctx, address, Options{Timeout: 2 * time.Minute}))
	t.Cleanup(func() { client.Close() })
	return client
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errorOf[T any](_ T, err error) error { return err }

func expect[T any](t *testing.T, found, wanted T) {
	t.Helper()
	if !reflect.DeepEqual(found, wanted) {
		t.Fatalf("found %.300v, and wanted %.300v", found, wanted)
	}
}

func expectRefusal(t *testing.T, reason, err error) (refusal *RefusedError) {
	t.Helper()
	if !errors.As(err, &refusal) || !errors.Is(err, reason) {
		t.Fatalf("found %#v, and wanted a refusal because %v", err, reason)
	}
	return refusal
}

func keysOf(records iter.Seq2[Record, error]) (keys []Key) {
	for record, err := range records {
		keys = append(keys, must(record, err).Key)
	}
	return keys
}

// fill stores a scan a second at the depot, of many pages in all.
func fill(client *Client, depot uint32) (keys []Key) {
	var records []Record
	for number := range 5000 {
		keys = append(keys, NewKey(depot, noon.Add(time.Duration(number)*time.Second), fmt.Sprint(depot, "-", number)))
		records = append(records, Record{keys[number], make([]byte, 500)})
	}
	must(0, client.PutMany(ctx, records))
	return keys
}

func signalSidecar(client *Client, signal syscall.Signal) {
	must(0, client.sidecar.Load().process.Process.Signal(signal))
}

func freezeSidecar(client *Client) {
	signalSidecar(client, syscall.SIGSTOP)
	// A signal takes effect some time after it is sent.
	must(syscall.Wait4(client.sidecar.Load().process.Process.Pid, nil, syscall.WUNTRACED, nil))
}

func TestAKeyGivesItsFieldsBackUnlessItIsText(t *testing.T) {
	key := NewKey(math.MaxUint32, noon, "1Zé")
	expect(t, key.String(), "4294967295/2027-01-01T12:00:00.000001Z/1Zé")
	expect(t, []bool{Depot(math.MaxUint32).Contains(key), Depot(17).Contains(key)}, []bool{true, false})
	expect(t, Key("fleet/van1/é/position").String(), `"fleet/van1/é/position"`)
}

func TestAKeyThatCouldNotBeMadeIsNoOpenEndOfARange(t *testing.T) {
	client, kept := connect(t), NewKey(98, noon, "kept")
	must(client.Put(ctx, kept, nil))
	for _, unmade := range []Key{NewKey(99, noon, ""), NewKey(99, time.Time{}, "1Z"), append(NewKey(99, noon, ""), 0)} {
		for _, keys := range []Range{{unmade, Key("z")}, {Depot(98).Start, unmade}} {
			expectRefusal(t, ErrInvalid, client.DeleteRange(ctx, keys))
			expectRefusal(t, ErrInvalid, errorOf(client.Count(ctx, Selection{Keys: keys})))
		}
	}
	expectRefusal(t, ErrInvalid, client.DeleteRange(ctx, Range{End: Depot(99).End}))
	must(0, client.DeleteRange(ctx, Depot(math.MaxUint32)))
	must(client.Get(ctx, kept))
}

func TestWritesHaveRevisionsAndConditions(t *testing.T) {
	client, key := connect(t), NewKey(101, noon, "claim")
	expect(t, errorOf(client.Get(ctx, key)), ErrNotFound)
	first := must(client.PutIf(ctx, key, nil, IfAbsent()))
	expect(t, must(client.Get(ctx, key)), []byte{})
	expect(t, expectRefusal(t, ErrConditionFailed, errorOf(client.PutIf(ctx, key, nil, IfAbsent()))).Key, key)
	expectRefusal(t, ErrInvalid, errorOf(client.PutIf(ctx, key, nil, Condition{})))
	expectRefusal(t, ErrInvalid, errorOf(client.Put(ctx, NewKey(101, time.Time{}, "undated"), nil)))
	second := must(client.PutIf(ctx, key, []byte("ann"), IfRevision(first)))
	expect(t, must(client.Lookup(ctx, key)), Entry{Record{key, []byte("ann")}, second})
	expectRefusal(t, ErrConditionFailed, client.DeleteIf(ctx, key, first))
	must(0, client.DeleteIf(ctx, key, second))
	expect(t, errorOf(client.Lookup(ctx, key)), ErrNotFound)
}

func TestABatchNamesOnlyTheWritesThatFailed(t *testing.T) {
	client, good, large := connect(t), NewKey(102, noon, "good"), NewKey(102, noon, "large")
	err := client.PutMany(ctx, []Record{{good, nil}, {large, make([]byte, 70_000)}})
	failures := err.(*IncompleteError).Failures
	expect(t, []any{len(failures), failures[0].Key, errors.As(err, new(*RefusedError))}, []any{1, large, false})
	expectRefusal(t, ErrInvalid, failures[0].Err)
	expect(t, must(client.GetMany(ctx, []Key{large, good})), [][]byte{nil, {}})
	must(0, client.DeleteMany(ctx, []Key{good, large}))
	expect(t, must(client.Count(ctx, Selection{Depots: []uint32{102}})), 0)
}

func TestScansExportsAndCountsAgree(t *testing.T) {
	client := connect(t)
	keys, all := fill(client, 103), client.Scan(ctx, Depot(103), ScanOptions{})
	expect(t, [][]Key{keysOf(all), keysOf(all)}, [][]Key{keys, keys})
	expect(t, keysOf(client.Scan(ctx, Depot(103), ScanOptions{Reverse: true, Limit: 2})), []Key{keys[4999], keys[4998]})
	some := Selection{Depots: []uint32{99, 103}, Since: noon.Add(3000 * time.Second), Until: noon.Add(4000 * time.Second), Consistent: true}
	expect(t, keysOf(client.Export(ctx, some)), keys[3000:4000])
	expect(t, must(client.CountByDepot(ctx, some)), []Count{{true, 103, time.Time{}, 1000}})
	expect(t, must(client.CountByHour(ctx, some))[1], Count{true, 103, noon.Truncate(time.Hour).Add(time.Hour), 400})
	expect(t, must(client.Count(ctx, Selection{Depots: []uint32{}})), 0)
	expectRefusal(t, ErrInvalid, client.DeleteRange(ctx, Range{Start: keys[10]}))
	must(0, client.DeleteRange(ctx, Range{keys[10], Depot(103).End}))
	expect(t, keysOf(all), keys[:10])
}

func TestAFilterChoosesRecords(t *testing.T) {
	client := connect(t)
	keys, some := fill(client, 111), Selection{Depots: []uint32{111}, Filter: "parcel ^= 111-499"}
	expect(t, keysOf(client.Export(ctx, some)), append(keys[499:500:500], keys[4990:]...))
	expect(t, must(client.Count(ctx, some)), 11)
	var found []Record
	for record, err := range client.Scan(ctx, Depot(111), ScanOptions{Limit: 1, Filter: some.Filter, KeysOnly: true}) {
		found = append(found, must(record, err))
	}
	expect(t, found, []Record{{keys[499], []byte{}}})
	expectRefusal(t, ErrInvalid, errorOf(client.Count(ctx, Selection{Filter: "belt = 4"})))
}

func TestAScanThatIsCancelledDoesNotPassForComplete(t *testing.T) {
	client := connect(t)
	fill(client, 104)
	for range client.Scan(ctx, Depot(104), ScanOptions{}) {
		break
	}
	cancellable, cancel := context.WithCancel(ctx)
	defer cancel()
	var last error
	for _, last = range client.Scan(cancellable, Depot(104), ScanOptions{}) {
		cancel()
	}
	expectRefusal(t, context.Canceled, last)
	sidecar := client.sidecar.Load()
	sidecar.mutex.Lock()
	defer sidecar.mutex.Unlock()
	// One may be a ping.
	expect(t, len(sidecar.waiting) <= 1, true)
}

func TestASnapshotKeepsWhatIsDeletedLater(t *testing.T) {
	client, key := connect(t), NewKey(105, noon, "kept")
	must(client.Put(ctx, key, []byte("then")))
	snapshot := must(client.OpenSnapshot(ctx, Depot(105), 10*time.Minute))
	must(0, client.Delete(ctx, key))
	then := client.At(Snapshot{ID: snapshot.ID})
	expect(t, must(then.Get(ctx, key)), []byte("then"))
	expectRefusal(t, ErrInvalid, errorOf(then.Put(ctx, key, nil)))
	expectRefusal(t, ErrInvalid, errorOf(client.At(Snapshot{}).Get(ctx, key)))
	expect(t, must(client.KeepSnapshot(ctx, snapshot, time.Minute)), true)
	must(0, client.ReleaseSnapshot(ctx, snapshot))
	expectRefusal(t, ErrSnapshotTooOld, errorOf(then.Get(ctx, key)))
	then.Close()
	expect(t, errorOf(client.Get(ctx, key)), ErrNotFound)
}

func TestAnAtomicWriteIsWholeAndStaysInItsTable(t *testing.T) {
	client, from, to := connect(t), Key("go/from"), Key("go/to")
	expectRefusal(t, ErrNoSuchTable, errorOf(client.Table(ctx, "none")))
	moves := must(client.Table(ctx, "moves"))
	move := []Step{DeleteStep(from).If(IfRevision(must(moves.Put(ctx, from, nil)))), PutStep(to, nil)}
	expect(t, must(moves.Atomic(ctx, move...)), must(moves.Lookup(ctx, to)).Revision)
	expect(t, expectRefusal(t, ErrConditionFailed, errorOf(moves.Atomic(ctx, move...))).Key, from)
	expect(t, []error{errorOf(moves.Get(ctx, from)), errorOf(client.Get(ctx, to))}, []error{ErrNotFound, ErrNotFound})
}

func TestParcelsAreFoundAtAllDepots(t *testing.T) {
	client := connect(t)
	scans := []Record{{NewKey(107, noon, "go"), []byte("first")}, {NewKey(106, noon.Add(time.Second), "go"), []byte("second")}}
	must(0, client.PutMany(ctx, scans))
	expect(t, must(client.Where(ctx, "go")), Whereabouts{Scans: scans})
	found := must(client.WhereMany(ctx, []string{"nowhere", "go"}, time.Hour))
	expect(t, []any{len(found), len(found[0].Scans), found[1].Gap, found[1].Staleness >= 0}, []any{2, 0, "", true})
}

func TestAFeedGoesOnFromItsCursor(t *testing.T) {
	client, feed := connect(t), FeedOptions{Depots: []uint32{108}}
	keys, seen := fill(client, 108), map[string]bool{}
	var last Update
	for update, err := range client.Changes(ctx, feed) {
		last = must(update, err)
		for _, entry := range update.Entries {
			seen[string(entry.Key)] = true
		}
	}
	expect(t, []any{len(seen), last.CompleteTo.IsZero(), len(last.HeldBack)}, []any{len(keys), false, 0})
	must(0, client.Delete(ctx, keys[7]))
	feed.Cursor, feed.Follow = last.Cursor, true
	for update, err := range client.Changes(ctx, feed) {
		if len(must(update, err).Deleted) > 0 {
			expect(t, []any{update.Deleted, update.Replaced[0].Contains(keys[7])}, []any{keys[7:8], true})
			break
		}
	}
}

func TestGoroutinesThatShareAClientGetTheirOwnAnswers(t *testing.T) {
	client := connect(t)
	var group sync.WaitGroup
	for caller := range 50 {
		group.Add(1)
		go func() {
			defer group.Done()
			for number := range 20 {
				key := NewKey(110, noon, fmt.Sprint(caller, "-", number))
				must(client.Put(ctx, key, key))
				if !slices.Equal(must(client.Get(ctx, key)), key) {
					t.Error(key, "has another's value")
				}
			}
		}()
	}
	group.Wait()
}

func TestAWriteThatIsGivenUpIsUnknownAndLapsesInAPausedSidecar(t *testing.T) {
	client, key := connect(t), NewKey(109, noon, "late")
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	expectRefusal(t, context.Canceled, errorOf(client.Put(cancelled, key, nil)))
	freezeSidecar(client)
	brief, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
	defer cancel()
	_, err := client.Put(brief, key, nil)
	expect(t, []bool{errors.As(err, new(*UnknownError)), errors.Is(err, context.DeadlineExceeded)}, []bool{true, true})
	signalSidecar(client, syscall.SIGCONT)
	expect(t, errorOf(client.Get(ctx, key)), ErrNotFound)
}

func TestTheClientOutlastsSignalsAndTheDeathOfItsSidecar(t *testing.T) {
	client, key := connect(t), Key("go/kept")
	moves, first := must(client.Table(ctx, "moves")), client.sidecar.Load()
	signalSidecar(client, syscall.SIGTERM)
	signalSidecar(client, syscall.SIGINT)
	must(moves.Put(ctx, key, []byte("kept")))
	signalSidecar(client, syscall.SIGKILL)
	<-first.ended
	expect(t, must(moves.Get(ctx, key)), []byte("kept"))
	// A write of the dead sidecar could still be on its way, so the new one's must wait.
	brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	expect(t, errors.Is(errorOf(moves.Put(brief, key, nil)), context.DeadlineExceeded), true)
	client.Close()
	expect(t, errors.As(errorOf(moves.Put(ctx, key, nil)), new(*RefusedError)), true)
}

func TestAFrozenSidecarIsReplaced(t *testing.T) {
	connect(t)
	client := must(Connect(ctx, address, Options{}))
	defer client.Close()
	freezeSidecar(client)
	expect(t, errors.As(errorOf(client.Put(ctx, Key("frozen"), nil)), new(*UnknownError)), true)
	expect(t, errorOf(client.Get(ctx, Key("frozen"))), ErrNotFound)
}

func TestBadSettingsAreExplained(t *testing.T) {
	connect(t)
	expectRefusal(t, ErrInvalid, errorOf(Connect(ctx, "ab@", Options{})))
	expectRefusal(t, ErrInvalid, errorOf(Connect(ctx, address, Options{TLS: "/no/such/directory"})))
	expectRefusal(t, exec.ErrNotFound, errorOf(Connect(ctx, address, Options{Program: "no-such-program"})))
	expect(t, errors.As(errorOf(Connect(ctx, address, Options{Program: "false"})), new(*RefusedError)), true)
}
