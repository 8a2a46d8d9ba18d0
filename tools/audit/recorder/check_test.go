package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Each forged record must get exactly this verdict. Times 1 to 9 are before the outage, and 5000000 is in it.
func TestVerdicts(t *testing.T) {
	const a, ab = "put 1 2 ok 1 a x;", "put 1 2 ok 1 a x;put 1 2 ok 1 b y;"
	const lost = ab + "put 3 4 ok 1 a y;loss 5 5 ok 0 a b;"
	const staleLookup, staleScan = "a lookup was stale", "a scan was stale or missed a key"
	const routes = "route 1 2 ok 1 a b p,q,r;route 1 2 ok 1 b c q,r,s;"
	const swapped = ";route 9000001 9000002 ok 1 a b q,r,s;route 9000001 9000002 ok 1 b c p,q,r"
	const kept = ";route 9000001 9000002 ok 1 a b p,q,r;route 9000001 9000002 ok 1 b c q,r,s"
	const served, denied = "get 5000000 5000001 ok 1 a -", "get 5000000 5000001 refused 1 a -"
	for record, want := range map[string]string{
		a + "get 3 4 ok 1 a x": "",
		a + "get 1 4 ok 1 a -": "",
		a + "put 3 4 unknown 1 a y;get 5 6 ok 1 a x;get 7 8 ok 1 a y": "",
		a + "put 3 4 ok 1 a -;get 5 6 ok 1 a -":                       "",
		ab + "up 3 4 ok 1 a z b a x;down 3 4 ok 1 a z - b y a x":      "",
		a + "get 3 4 ok 1 a -":                                        staleLookup,
		a + "put 3 4 ok 1 a y;get 5 6 ok 1 a x":                       staleLookup,
		a + "put 3 9 ok 1 a y;get 4 5 ok 1 a y;get 6 7 ok 1 a x":      staleLookup,
		a + "put 3 4 ok 1 a -;get 5 6 ok 1 a x":                       staleLookup,
		a + "put 3 4 refused 1 a -;get 5 6 ok 1 a -":                  staleLookup,
		"put 1 2 unknown 1 a x;again 3 4 ok 1 a x;get 5 6 ok 1 a -":   staleLookup,
		ab + "up 3 4 ok 1 a z - b y":                                  staleScan,
		ab + "down 3 4 ok 1 a z a a x":                                staleScan,
		a + "put 3 4 refused 1 a y;get 5 6 ok 1 a y":                  "a refused write took effect",
		a + "get 3 4 ok 1 a w":                                        "a value was read that nobody wrote",
		"get 1 2 ok 1 a x;put 3 4 ok 1 a x":                           "a value was read before it was written",
		ab + "up 3 4 ok 1 a z - b y a x":                              "a row is repeated or out of order",
		ab + "down 3 4 ok 1 a z - b y b y a x":                        "a row is repeated or out of order",
		ab + "up 3 4 ok 1 a z b a x b y":                              "a row is out of bounds",
		"up 3 4 ok 1 a z a":                                           "a cursor is out of bounds",
		routes + "get 5000000 5000001 refused 1 a -":                  "",
		routes + "get 5000000 5000001 ok 1 a -":                       "served without a majority",
		routes + "get 5000000 5000001 refused 1 b -":                  "a range with a majority was not served",

		"put/grpc 1 2 ok 1 a x;get 3 4 ok 1 a -":                 staleLookup,
		ab + "up/grpc 3 4 ok 1 a z b":                            staleScan,
		"put/grpc 1 2 refused 1 a x;get/grpc 3 4 ok 1 a x":       "a refused write took effect",
		routes + "get/grpc 5000000 5000001 refused 1 b -":        "a range with a majority was not served",
		"as 3 4 ok 1 ann put p;barred 1 9 ok 0 ann D81 get put":  "barred but served",
		"as 3 4 ok 1 ann put p;barred 5 9 ok 0 ann D81 get put":  "",
		"as 3 4 refused 1 ann put p;barred 1 9 ok 0 ann D81 put": "",

		lost + "get 6 7 ok 1 a x;put 8 9 ok 1 a z;get 10 11 ok 1 a z":   "",
		lost + "get 6 7 ok 1 a -":                                       "",
		lost + "get 6 7 ok 1 b -":                                       staleLookup,
		lost + "get 6 7 ok 1 a w":                                       "a value was read that nobody wrote",
		lost + "get 6 7 ok 1 a y;get 8 9 ok 1 a x":                      "a key went back twice after one loss",
		lost + "get 6 7 ok 1 a x;up 8 9 ok 1 a b -":                     "a key went back twice after one loss",
		lost + "put 6 7 ok 1 a z;get 8 9 ok 1 a x":                      staleLookup,
		lost + "put 6 7 ok 1 a z;get 8 9 ok 1 a -":                      staleLookup,
		lost + "put 6 7 ok 1 a -;get 8 9 ok 1 a y":                      staleLookup,
		lost + "again 6 7 ok 1 a x":                                     "a retry from before a loss was acknowledged",
		a + "unserved 3 9 ok 0 a b D54;get 4 5 ok 1 a x":                "a range that was serving was given up",
		"get 1 2 refused 1 a -;status 3 4 well 0":                       "",
		"get 1 2 refused 1 a -;status 3 4 well 0;get 5 6 refused 1 a -": "all is well, while lookups fail",

		"get 1 3000000 refused 1 a -;status 900000 900001 well 0;get 1200000 3000000 refused 1 a -":   "",
		"get 1 3000000 refused 1 a -;status 1100000 1100001 well 0;get 1200000 3000000 refused 1 a -": "all is well, while lookups fail",

		routes + served + swapped:                                             "",
		routes + denied + swapped:                                             "",
		routes + served + kept:                                                "served without a majority",
		routes + denied + ";" + served + swapped:                              "served without a majority",
		routes + served + ";" + denied + swapped:                              "a range with a majority was not served",
		routes + "get 5000000 5000001 refused 1 b -" + kept:                   "a range with a majority was not served",
		routes + served + ";by 5000000 5000001 ok 1 follower p,q,r" + swapped: "served without a majority",
	} {
		expectVerdict(t, record, want, "p", "q")
	}
}

// While every range must serve, only a recent recovery excuses a write that is refused for an outdated stamp, and only if
// the stamp is from before its end. The write's last word is the time at which its stamp was fetched.
func TestOutdatedWrites(t *testing.T) {
	const refusal = "serve 65000000 99000000 ok 0 B7 well;put/grpc 70000000 70000001 refused 1 a x"
	const recovery, blamed = ";recovery 60000000 61000000 ok 0", "not served: well"
	for record, want := range map[string]string{
		refusal + " outdated 59000000" + recovery:                      "",
		refusal + " outdated 60500000" + recovery:                      "",
		refusal + " outdated 62000000" + recovery:                      blamed,
		refusal + " outdated 66000000;recovery 60000000 67000000 ok 0": blamed,
		refusal + " outdated 2;recovery 3 6 ok 0":                      blamed,
		refusal + " outdated 59000000;recovery 80000000 81000000 ok 0": blamed,
		refusal + " outdated 59000000":                                 blamed,
		refusal + recovery:                                             blamed,
	} {
		expectVerdict(t, record, want, "none")
	}
}

// While every range must serve, a put may be refused only if a retention has already let its key go, promptly, and for that reason.
func TestExpiredPuts(t *testing.T) {
	const dated = 1_700_000_000_000_000
	record := func(depot, age, wait int) string {
		return fmt.Sprintf("retention 0 %[1]d ok 0 00000001 00000002 15000000;serve 0 %[1]d ok 0 B7 well;put %d %d refused 1 %08x%016x70 x expired",
			2*dated, dated+age, dated+age+wait, depot, dated)
	}
	expectVerdict(t, record(1, 16e6, 1), "", "none")
	unexplained := strings.TrimSuffix(record(1, 16e6, 1), " expired")
	for _, blamed := range []string{unexplained, record(1, 14e6, 1), record(2, 16e6, 1), record(1, 16e6, 6e6)} {
		expectVerdict(t, blamed, "not served: well", "none")
	}
}

// expectVerdict judges a record whose lines end in semicolons, with one outage of the given machines.
// A request that names no way is the native client's.
func expectVerdict(t *testing.T, record, want string, down ...string) {
	j := check(func(each func(string)) {
		each("outage 10 9000000 ok 0 B7 " + strings.Join(down, ","))
		for _, line := range strings.Split(record, ";") {
			if kind, rest, _ := strings.Cut(line, " "); slices.Contains([]string{"put", "get", "up", "down"}, kind) {
				line = kind + "/native " + rest
			}
			each(line)
		}
	})
	var kinds []string
	for _, v := range j.violations {
		kinds = append(kinds, v.Kind)
	}
	if got := strings.Join(kinds, "; "); got != want {
		t.Errorf("%s: got %q, want %q", record, got, want)
	}
}
