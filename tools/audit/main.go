// Audit records what clients send to a Rightlink cluster and get back, and judges the record. See README.md.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"sort"
	"strings"
	"syscall"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func linesOf(path string) func(func(string)) {
	return func(each func(string)) {
		file := must(os.Open(path))
		defer file.Close()
		s := bufio.NewScanner(file)
		for s.Buffer(nil, 1<<26); s.Scan(); {
			each(s.Text())
		}
		must(0, s.Err())
	}
}

func main() {
	cluster := flag.String("cluster", "", "first make the record, on these machines: `ADDR,...`")
	path := flag.String("record", "", "the record's `file`")
	duration := flag.Duration("duration", time.Hour, "read everything back after this long, or on SIGTERM")
	clients := flag.Int("clients", 128, "clients, each with a session and connections of its own")
	pause := flag.Duration("pause", 20*time.Millisecond, "a client's mean pause between operations")
	first := flag.Int("first-depot", 1001, "the first of the depots, which must be empty and used by nobody else")
	depots := flag.Int("depots", 24, "how many depots")
	sabotage := flag.Bool("sabotage", false, "send late copies without their ids, which the check must notice")
	large := flag.Bool("large", false, "use keys of 1 KiB, and some values of 64 KiB")
	identity := flag.String("tls", "", "the `directory` of an admin's certificate, if the cluster has TLS")
	intruders := flag.String("intruders", "", "`directories`, with commas between, of certificates that try everything")
	outagesPath := flag.String("outages", "", "a `file` of lines: START END ADDR,... (microseconds since 1970)")
	if flag.Parse(); *path == "" {
		flag.Usage()
		os.Exit(2)
	}

	if *large {
		padding = strings.Repeat("\x00", maxKey-4-8-parcelWidth)
	}
	if *cluster != "" {
		r := &recorder{machines: strings.Split(*cluster, ","), first: *first, depots: *depots, sabotage: *sabotage}
		r.identity, r.intruders = credentials(*identity), strings.FieldsFunc(*intruders, func(c rune) bool { return c == ',' })
		r.began, r.out = time.Now(), bufio.NewWriter(must(os.Create(*path)))
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, syscall.SIGTERM, os.Interrupt)
		time.AfterFunc(*duration, func() { signals <- os.Interrupt })
		go func() { <-signals; r.stop.Store(true) }()
		complete := r.run(*clients, *pause)
		if must(0, r.out.Flush()); !complete {
			log.Fatal("could not read everything back")
		}
		fmt.Println("read everything back, in both directions")
	}

	var outages []*outage
	if *outagesPath != "" {
		linesOf(*outagesPath)(func(line string) {
			o, down := &outage{}, ""
			must(fmt.Sscan(line, &o.start, &o.end, &down))
			o.down, outages = strings.Split(down, ","), append(outages, o)
		})
	}
	j := check(linesOf(*path), outages)
	var counts []string
	for name, n := range j.counts {
		counts = append(counts, fmt.Sprintf("%s: %d\n", name, n))
	}
	sort.Strings(counts)
	fmt.Print(strings.Join(counts, ""), strings.Join(j.violations, ""))
	if len(j.violations) > 0 {
		os.Exit(1)
	}
	fmt.Println("no violation")
}
