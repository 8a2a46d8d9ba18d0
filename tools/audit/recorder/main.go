// The recorder writes down what clients send to a Rightlink cluster and get back. With -judge it judges such records.
// It shares no code with Rightlink.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

// clusterID is the id with which every request names its cluster. It is empty for a trial.
var clusterID string

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func linesOf(paths []string) func(func(string)) {
	return func(each func(string)) {
		for _, path := range paths {
			file := must(os.Open(path))
			s := bufio.NewScanner(file)
			for s.Buffer(nil, 1<<26); s.Scan(); {
				each(s.Text())
			}
			must(0, s.Err())
			file.Close()
		}
	}
}

func list(s string) []string { return strings.FieldsFunc(s, func(c rune) bool { return c == ',' }) }

func main() {
	r := &recorder{}
	judging := flag.Bool("judge", false, "judge the records that are named as arguments, and print JSON")
	cluster := flag.String("cluster", "", "the machines or proxies to ask: `[ID@]ADDR,...`")
	path := flag.String("record", "", "the `file` to write")
	ways := flag.String("ways", "", "one client of each of these kinds, which record.go lists")
	pause := flag.Duration("pause", 25*time.Millisecond, "a client's mean pause between operations")
	readBack := flag.Bool("read-back", false, "only read everything, in both directions")
	oneCall := flag.Bool("one-call", false, "only send one gRPC put to the first machine, and print its status code")
	large := flag.Bool("large", false, "use keys of 1 KiB, and some values of 64 KiB")
	identity := flag.String("tls", "", "the `directory` of a certificate")
	intruders := flag.String("intruders", "", "`directories` of certificates that try everything")
	flag.StringVar(&r.label, "name", "a", "sets this recorder's values apart from those of others")
	flag.StringVar(&r.program, "program", "rightlink", "for the clients that run commands")
	flag.IntVar(&r.first, "first-depot", 1001, "the first of the depots")
	flag.IntVar(&r.depots, "depots", 12, "how many depots")
	flag.IntVar(&r.past, "past", 0, "the percentage of inserts and scans that go anywhere in the last hour")
	flag.IntVar(&r.clears, "clears", 0, "the percentage of steps that delete a range")
	flag.BoolVar(&r.stay, "stay", false, "speak only to the given addresses, and draw no map of the groups")
	flag.BoolVar(&r.sabotage, "sabotage", false, "send late copies without their ids, which the judge must notice")
	flag.Parse()

	if *judging {
		j := check(linesOf(flag.Args()))
		must(0, json.NewEncoder(os.Stdout).Encode(map[string]any{"counts": j.counts, "held": j.held, "violations": j.violations}))
		return
	}
	if *large {
		padding = strings.Repeat("\x00", maxKey-4-8-parcelWidth)
	}
	if id, hosts, found := strings.Cut(*cluster, "@"); found {
		clusterID, *cluster = id, hosts
	}
	r.machines, r.identity, r.certificate, r.intruders = list(*cluster), credentials(*identity), *identity, list(*intruders)
	if *oneCall {
		c := client{tls: r.identity, givesUp: time.Now().Add(5 * time.Second)}
		put := proto{}.str(reqPut, string(proto{}.str(1, "k").str(2, "v")))
		_, s := c.unary(r.machines[0], decode(put), 5*time.Second, false)
		fmt.Println(s.code)
		return
	}
	r.out = bufio.NewWriter(must(os.Create(*path)))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM, os.Interrupt)
	go func() { <-signals; r.stop.Store(true) }()
	complete := true
	if *readBack {
		complete = r.readBack()
	} else {
		r.run(list(*ways), *pause)
	}
	if must(0, r.out.Flush()); !complete {
		fmt.Println("could not read everything back")
		os.Exit(3)
	}
}
