package main

import (
	"strings"
	"testing"
)

// Each forged record must get exactly this verdict. Times 1 to 9 are before the outage, and 5000000 is in it.
func TestVerdicts(t *testing.T) {
	const a, ab = "put 1 2 ok 1 a x;", "put 1 2 ok 1 a x;put 1 2 ok 1 b y;"
	const lost = ab + "put 3 4 ok 1 a y;loss 5 5 ok 0 a b;"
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
		a + "get 3 4 ok 1 a -":                                        "lost or stale",
		a + "put 3 4 ok 1 a y;get 5 6 ok 1 a x":                       "lost or stale",
		a + "put 3 9 ok 1 a y;get 4 5 ok 1 a y;get 6 7 ok 1 a x":      "lost or stale",
		a + "put 3 4 ok 1 a -;get 5 6 ok 1 a x":                       "lost or stale",
		a + "put 3 4 refused 1 a -;get 5 6 ok 1 a -":                  "lost or stale",
		"put 1 2 unknown 1 a x;again 3 4 ok 1 a x;get 5 6 ok 1 a -":   "lost or stale",
		ab + "up 3 4 ok 1 a z - b y":                                  "lost or stale",
		ab + "down 3 4 ok 1 a z a a x":                                "lost or stale",
		a + "put 3 4 refused 1 a y;get 5 6 ok 1 a y":                  "refused but applied",
		a + "get 3 4 ok 1 a w":                                        "never written",
		"get 1 2 ok 1 a x;put 3 4 ok 1 a x":                           "read before written",
		ab + "up 3 4 ok 1 a z - b y a x":                              "row repeated or out of order",
		ab + "down 3 4 ok 1 a z - b y b y a x":                        "row repeated or out of order",
		ab + "up 3 4 ok 1 a z b a x b y":                              "row out of bounds",
		"up 3 4 ok 1 a z a":                                           "bad cursor",
		routes + "get 5000000 5000001 refused 1 a -":                  "",
		routes + "get 5000000 5000001 ok 1 a -":                       "served without a majority",
		routes + "get 5000000 5000001 refused 1 b -":                  "healthy range not served",

		"grpc-put 1 2 ok 1 a x;get 3 4 ok 1 a -":             "lost or stale",
		ab + "grpc-up 3 4 ok 1 a z b":                        "lost or stale",
		"grpc-put 1 2 refused 1 a x;grpc-get 3 4 ok 1 a x":   "refused but applied",
		routes + "grpc-get 5000000 5000001 refused 1 b -":    "healthy range not served",
		"as 3 4 ok 1 ann put p;barred 1 9 ok 0 ann get put":  "barred but served",
		"as 3 4 ok 1 ann put p;barred 5 9 ok 0 ann get put":  "",
		"as 3 4 refused 1 ann put p;barred 1 9 ok 0 ann put": "",

		lost + "get 6 7 ok 1 a x;put 8 9 ok 1 a z;get 10 11 ok 1 a z":   "",
		lost + "get 6 7 ok 1 a -":                                       "",
		lost + "get 6 7 ok 1 b -":                                       "lost or stale",
		lost + "get 6 7 ok 1 a w":                                       "never written",
		lost + "get 6 7 ok 1 a y;get 8 9 ok 1 a x":                      "went back twice",
		lost + "get 6 7 ok 1 a x;up 8 9 ok 1 a b -":                     "went back twice",
		lost + "put 6 7 ok 1 a z;get 8 9 ok 1 a x":                      "lost or stale",
		lost + "put 6 7 ok 1 a z;get 8 9 ok 1 a -":                      "lost or stale",
		lost + "put 6 7 ok 1 a -;get 8 9 ok 1 a y":                      "lost or stale",
		lost + "again 6 7 ok 1 a x":                                     "a retry from before a loss was acknowledged",
		a + "unserved 3 9 ok 0 a b;get 4 5 ok 1 a x":                    "a range that was serving was given up",
		"get 1 2 refused 1 a -;status 3 4 well 0":                       "",
		"get 1 2 refused 1 a -;status 3 4 well 0;get 5 6 refused 1 a -": "all is well, while lookups fail",

		"get 1 3000000 refused 1 a -;status 900000 900001 well 0;get 1200000 3000000 refused 1 a -":   "",
		"get 1 3000000 refused 1 a -;status 1100000 1100001 well 0;get 1200000 3000000 refused 1 a -": "all is well, while lookups fail",

		routes + served + swapped:                                             "",
		routes + denied + swapped:                                             "",
		routes + served + kept:                                                "served without a majority",
		routes + denied + ";" + served + swapped:                              "served without a majority",
		routes + served + ";" + denied + swapped:                              "healthy range not served",
		routes + "get 5000000 5000001 refused 1 b -" + kept:                   "healthy range not served",
		routes + served + ";by 5000000 5000001 ok 1 follower p,q,r" + swapped: "served without a majority",
	} {
		expectVerdict(t, record, want, "p", "q")
	}
}

// While every range must serve, only a recovery excuses a write that is aborted. Its last word is the time of its stamp.
func TestAbortedWrites(t *testing.T) {
	const aborted = "get 5000000 5000001 ok 1 a -;grpc-put 5000000 5000001 refused 1 a x"
	const blamed = "healthy range not served"
	for record, want := range map[string]string{
		aborted + " 2;loss 3 6 ok 0 b c":             "",
		aborted + " 5;loss 3 6 ok 0 b c":             "",
		aborted + " 7;loss 3 6 ok 0 b c":             blamed,
		aborted + " 11;loss 3 12 ok 0 b c":           blamed,
		aborted + " 2;loss 9500000 9600000 ok 0 b c": blamed,
		aborted + " 2":                               blamed,
		aborted + ";loss 3 6 ok 0 b c":               blamed,
	} {
		expectVerdict(t, record, want, "none")
	}
}

// expectVerdict judges a record whose lines end in semicolons, with one outage of the given machines.
func expectVerdict(t *testing.T, record, want string, down ...string) {
	j := check(func(each func(string)) {
		for _, line := range strings.Split(record, ";") {
			each(line)
		}
	}, []*outage{{start: 10, end: 9e6, down: down}})
	if got, _, _ := strings.Cut(strings.Join(j.violations, ""), ":"); got != want {
		t.Errorf("%s: got %q, want %q", record, got, want)
	}
}
