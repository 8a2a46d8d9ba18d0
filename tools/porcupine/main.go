// Command porcupine gives a second opinion on the histories that rightlink-history exports.
//
//	go run . FILE_OR_DIRECTORY
//
// It prints each file's name with Ok, Illegal or Unknown (out of time), and exits 1 unless all are Ok.
// It shares no code with the Rust checker: it works out for itself which keys a scan or a clear covers.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const patiencePerKey = time.Minute

// A line of a history. Keys are in hexadecimal, and an empty value means that the key was absent.
type line struct {
	Op, Status, Key, Value, From string
	To, Cursor                   *string
	Reverse                      bool
	Rows                         [][2]string
	Invoked, Completed           int64
}

// A step on one key.
type step struct {
	read, write bool
	value       string
}

var model = porcupine.Model{
	Init: func() any { return "" },
	Step: func(value, input, _ any) (bool, any) {
		s := input.(step)
		return s.write || s.value == value, s.value
	},
}

type registers map[string][]porcupine.Operation

func (r registers) add(key string, s step, from, until int64) {
	r[key] = append(r[key], porcupine.Operation{Input: s, Call: from, Return: until})
}

// between returns those of the sorted keys that lie in [from, to).
func between(keys []string, from string, to *string) []string {
	start, _ := slices.BinarySearch(keys, from)
	if to == nil {
		return keys[start:]
	}
	end, _ := slices.BinarySearch(keys[start:], *to)
	return keys[start : start+end]
}

func (r registers) addScan(l line, keys []string) {
	returned := map[string]bool{}
	for _, row := range l.Rows {
		returned[row[0]] = true
		r.add(row[0], step{read: true, value: row[1]}, l.Invoked, l.Completed)
	}
	for _, key := range between(keys, l.From, l.To) {
		covered := l.Cursor == nil || l.Reverse == (key >= *l.Cursor)
		if covered && !returned[key] {
			r.add(key, step{read: true}, l.Invoked, l.Completed)
		}
	}
}

func (r registers) addClear(l line, keys []string) {
	for _, key := range between(keys, l.From, l.To) {
		if l.Cursor == nil || key < *l.Cursor {
			r.add(key, step{write: true}, l.Invoked, l.Completed)
		}
	}
}

func split(lines []line) registers {
	var keys []string
	for _, l := range lines {
		if l.Op == "put" {
			keys = append(keys, l.Key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)

	r := registers{}
	for _, l := range lines {
		if l.Status == "refused" {
			continue
		}
		if l.Status == "unknown" {
			l.Completed = math.MaxInt64
		}
		switch l.Op {
		case "put", "delete":
			r.add(l.Key, step{write: true, value: l.Value}, l.Invoked, l.Completed)
		case "get":
			r.add(l.Key, step{read: true, value: l.Value}, l.Invoked, l.Completed)
		case "scan":
			r.addScan(l, keys)
		case "clear":
			r.addClear(l, keys)
		default:
			log.Fatalf("cannot check an operation of the kind %q", l.Op)
		}
	}
	return r
}

func check(history io.Reader) porcupine.CheckResult {
	var lines []line
	for decoder := json.NewDecoder(history); decoder.More(); {
		var l line
		if err := decoder.Decode(&l); err != nil {
			log.Fatal(err)
		}
		lines = append(lines, l)
	}
	verdict := porcupine.Ok
	for _, operations := range split(lines) {
		switch porcupine.CheckOperationsTimeout(model, operations, patiencePerKey) {
		case porcupine.Illegal:
			return porcupine.Illegal
		case porcupine.Unknown:
			verdict = porcupine.Unknown
		}
	}
	return verdict
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: porcupine FILE_OR_DIRECTORY")
	}
	exitCode := 0
	err := filepath.WalkDir(os.Args[1], func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		verdict := check(file)
		fmt.Println(entry.Name(), verdict)
		if verdict != porcupine.Ok {
			exitCode = 1
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}
