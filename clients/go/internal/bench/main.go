// Command bench is the Go library's part in tools/measure/libraries, which describes its work.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rightlink.example/rightlink"
)

const depots, batch, putters, callers, valueBytes, firstMicros = 200, 1000, 4, 32, 100, 1_798_761_600_000_000

func record(number int) rightlink.Record {
	value := make([]byte, valueBytes)
	binary.BigEndian.PutUint64(value, uint64(number))
	key := rightlink.NewKey(uint32(1+number%depots), time.UnixMicro(firstMicros+int64(number)), "1Z"+strconv.Itoa(number))
	return rightlink.Record{Key: key, Value: value}
}

// rate has so many workers share the steps, and returns how many they made a second.
func rate(workers, steps int, step func(number int) error) float64 {
	var group sync.WaitGroup
	var taken atomic.Int64
	began := time.Now()
	for range workers {
		group.Add(1)
		go func() {
			defer group.Done()
			for number := int(taken.Add(1)) - 1; number < steps; number = int(taken.Add(1)) - 1 {
				if err := step(number); err != nil {
					log.Fatal(err)
				}
			}
		}()
	}
	group.Wait()
	return float64(steps) / time.Since(began).Seconds()
}

func main() {
	ctx := context.Background()
	records, err := strconv.Atoi(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	client, err := rightlink.Connect(ctx, os.Args[1], rightlink.Options{})
	if err != nil {
		log.Fatal(err)
	}
	puts := batch * rate(putters, records/batch, func(number int) error {
		some := make([]rightlink.Record, batch)
		for place := range some {
			some[place] = record(number*batch + place)
		}
		return client.PutMany(ctx, some)
	})
	lookups := rate(callers, records/4, func(int) error {
		expected := record(rand.IntN(records))
		value, err := client.Get(ctx, expected.Key)
		if err == nil && !bytes.Equal(value, expected.Value) {
			err = fmt.Errorf("%s has a wrong value", expected.Key)
		}
		return err
	})
	fmt.Printf("%.0f %.0f\n", puts, lookups)
}
